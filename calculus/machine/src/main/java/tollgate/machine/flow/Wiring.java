package tollgate.machine.flow;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A program's bodies, but for its root, and what they send. It is kept only while it is traced.
 *
 * @param unknown stands for any name. Running a quote counts as a send on it
 */
record Wiring(List<Site> bodies, List<Send> sends, Variable unknown) {
  /**
   * A send that does not print.
   *
   * @param key its first field
   * @param isCertain whether it stands under no branch of its body
   */
  record Send(Site sender, Variable channel, @Nullable Variable key, int at, boolean isCertain) {}

  Wiring() {
    this(new ArrayList<>(), new ArrayList<>(), new Variable(null));
  }
}
