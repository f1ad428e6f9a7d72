package tollgate.machine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.machine.flow.Outlets.Reach;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.value.Code;

/**
 * One search for deadlines behind some open names: in the programs that listen there now, and in
 * those that they pass calls on to. No one has paid for it, so what it cannot finish counts as
 * found.
 */
final class OpenWays {
  static final int VISITS_MAX = 256;

  private final State state;
  private final Declarations declarations;
  private final long loadTicksMax;
  private final Deque<Declarations.Declared> due = new ArrayDeque<>();
  private final Set<Hash> programs = new HashSet<>();
  private int visits;

  OpenWays(State state, Declarations declarations, long loadTicksMax) {
    this.declarations = declarations;
    this.state = state;
    this.loadTicksMax = loadTicksMax;
  }

  boolean leadToDeadlines(List<Declarations.Declared> opens) {
    for (due.addAll(opens); !due.isEmpty(); ) {
      for (Port.Id port : due.remove().ports()) {
        if (givesUp() || state.space().channel(port).anyWaiting(this::leadsToDeadlines)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean leadsToDeadlines(Continuation listener) {
    Code code = listener.author().code();
    Reach reach = code.profile().outlets().later();
    if (reach == Reach.DECLARED && programs.add(code.programHash())) {
      due.addAll(declarations.of(code.program()));
    }
    return givesUp()
        || reach == Reach.ANY
        || code.profile().hasDeadlines()
        || code.flow().sharesNames()
        || Ways.importsLeadToDeadlines(listener.author());
  }

  private boolean givesUp() {
    return ++visits > VISITS_MAX || state.ticks() > loadTicksMax;
  }
}
