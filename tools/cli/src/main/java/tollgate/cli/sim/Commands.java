package tollgate.cli.sim;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that run the simulator. */
public final class Commands {
  public static final List<Entry> ALL = List.of(new Entry("sim", SimCommand.class));

  private Commands() {}
}
