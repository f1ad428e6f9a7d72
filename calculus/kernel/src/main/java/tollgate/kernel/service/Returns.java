package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Program;

/** Finds where a {@code return} does more than stop. */
public final class Returns {
  private Returns() {}

  /**
   * The terms where it would skip the rest of a method, and other code could tell: a caller that
   * goes on, or an {@code on end} that reads the state.
   */
  public static Set<Term> seen(Program program, boolean endSeesState) {
    Service service = Objects.requireNonNull(program.service());
    List<Routine> routines = new ArrayList<>(service.methods());
    routines.add(Objects.requireNonNull(program.direct()).entry());
    Set<Term> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    BitSet resumed = new BitSet();
    // A routine calls only those before it.
    for (int i = routines.size() - 1; i >= 0; i--) {
      Term body = routines.get(i).body();
      Set<Term> last = Collections.newSetFromMap(new IdentityHashMap<>());
      addLast(body, last);
      for (Term term : Subterms.of(body)) {
        if (term instanceof Term.Call call && (resumed.get(i) || !last.contains(term))) {
          resumed.set(call.method());
        }
        if ((endSeesState || resumed.get(i)) && !last.contains(term)) {
          seen.add(term);
        }
      }
    }
    return seen;
  }

  /** Adds the terms that nothing follows. */
  private static void addLast(Term term, Set<Term> last) {
    last.add(term);
    if (term instanceof Term.If it) {
      addLast(it.then(), last);
      addLast(it.otherwise(), last);
    } else if (term instanceof Term.Block it) {
      it.terms().reversed().stream()
          .filter(x -> !x.equals(Term.UNIT))
          .findFirst()
          .ifPresent(x -> addLast(x, last));
    }
  }
}
