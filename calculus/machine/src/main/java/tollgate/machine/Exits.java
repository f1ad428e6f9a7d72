package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.kernel.Proc;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.State;
import tollgate.machine.value.Author;

/**
 * Finds the programs that a fault has left with no way to {@code retire()}. An exit is a receive
 * with {@code retire()} in it. A fault can use one up, or lose the only message that could wake it.
 */
final class Exits {
  /**
   * A program that faulted in this cut.
   *
   * @param cause the deployment that set the fault off
   */
  record Faulted(Author author, Hash cause) {}

  private final State state;
  private final Map<Long, Faulted> faulted = new TreeMap<>();
  private final Map<Long, Author> lost = new TreeMap<>();

  Exits(State state) {
    this.state = state;
  }

  void noteFault(Author author, Hash cause) {
    faulted.put(author.serial(), new Faulted(author, cause));
  }

  /** Notes a receive that is gone without having run to its end. */
  void noteLost(Continuation continuation) {
    noteLost(continuation.receive(), continuation.author());
  }

  void noteLost(Proc.Receive receive, Author author) {
    if (author.code().flow().site(receive).mayRetire()) {
      lost.put(author.serial(), author);
    }
  }

  /** Those that faulted and have lost their last exit since this was last asked. */
  List<Faulted> takeStranded() {
    List<Faulted> stranded = new ArrayList<>();
    for (Author author : lost.values()) {
      Faulted fault = faulted.get(author.serial());
      if (fault != null
          && !state.space().hasExit(author.serial())
          && !state.agenda().hasWork(author.serial())
          && !author.code().flow().quotesRetirement()) {
        stranded.add(fault);
      }
    }
    lost.clear();
    return stranded;
  }
}
