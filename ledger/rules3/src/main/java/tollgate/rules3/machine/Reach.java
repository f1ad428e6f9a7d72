package tollgate.rules3.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Value;
import tollgate.rules3.machine.state.Continuation;
import tollgate.rules3.machine.state.Message;
import tollgate.rules3.machine.state.Port;
import tollgate.rules3.machine.state.Run;
import tollgate.rules3.machine.state.Term;

/**
 * Finds what a finished run parked on new names that never escaped it. A name escapes if a term
 * that others can reach holds it, and then so does all that waits on it.
 *
 * <p>It looks only at the run's own terms, and skips every node of a value that is older than the
 * run, so its work is bounded by what the run built.
 */
final class Reach {
  private final long run;
  private final TreeMap<Long, Term> garbage = new TreeMap<>();
  private final Map<Long, List<Term>> waitingByName = new HashMap<>();
  private final ArrayDeque<Term> reached = new ArrayDeque<>();
  private final Set<Rope> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));

  private Reach(long run) {
    this.run = run;
  }

  /** The terms to drop, oldest first. Notes of what was exposed are among them. */
  static Collection<Term> garbageOf(Run run) {
    if (run.terms().isEmpty()
        || run.terms().stream()
            .noneMatch(t -> t instanceof Term.Exposed || isPrivate(t, run.serial()))) {
      return List.of();
    }
    Reach reach = new Reach(run.serial());
    run.terms().forEach(reach::sort);
    while (!reach.waitingByName.isEmpty() && !reach.reached.isEmpty()) {
      reach.follow(reach.reached.poll());
    }
    return reach.garbage.values();
  }

  private void sort(Term term) {
    if (!isPrivate(term, run)) {
      reached.add(term);
      if (term instanceof Term.Exposed) {
        garbage.put(term.serial(), term);
      }
      return;
    }
    garbage.put(term.serial(), term);
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        waitingByName.computeIfAbsent(port.anchor().index(), _ -> new ArrayList<>()).add(term);
      }
    }
  }

  /** Whether only someone who knows one of the run's names can wake a term. */
  private static boolean isPrivate(Term term, long run) {
    if (!(term instanceof Message) && !(term instanceof Continuation c && !c.hasDeadline())) {
      return false;
    }
    for (Port port : term.ports()) {
      if (port.anchor() == null || port.anchor().run() != run) {
        return false;
      }
    }
    return true;
  }

  private void follow(Term term) {
    visit(term.values());
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        visit(port.anchor());
      }
    }
  }

  private void visit(Rope rope) {
    if (rope.newestRun() < run || (rope.bytes() > Shared.INLINE_BYTES_MAX && !seen.add(rope))) {
      return;
    }
    if (rope instanceof Rope.Branch branch) {
      visit(branch.left());
      visit(branch.right());
    } else {
      for (int i = 0; i < rope.size(); i++) {
        visit(rope.get(i));
      }
    }
  }

  private void visit(Value value) {
    switch (value) {
      case Name name when name.run() == run -> escape(name);
      case Bundle bundle -> visit(bundle.inside());
      case Value.Items list -> visit(list.items());
      case Value.MapOf map -> {
        visit(map.keys());
        visit(map.values());
      }
      case Quoted process ->
          visit(process.closure() == null ? process.parts() : process.captures());
      case Quoted.Opaque code -> visit(code.captures());
      default -> {}
    }
  }

  private void escape(Name name) {
    List<Term> waiting = waitingByName.remove(name.index());
    for (Term term : waiting == null ? List.<Term>of() : waiting) {
      if (garbage.remove(term.serial()) != null) {
        reached.add(term);
      }
    }
  }
}
