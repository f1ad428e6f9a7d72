package tollgate.machine;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Place;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/**
 * Finds what a finished run parked on new names that never escaped it. A name escapes if a term
 * that others can reach holds it, and then so does all that waits on it.
 *
 * <p>It marks and then sweeps, a term at a time, and can stop after any. It looks only at the run's
 * own terms, and skips every node of a value that is older than the run. What others take in the
 * meantime they note as {@link Term.Exposed}, which it has yet to come to.
 */
final class Reach {
  private static final int TERM_TICKS = 16;
  private static final int NAME_TICKS = 32;

  private final Run run;
  private final Meter meter;
  private long publicAfter;
  private Place after;
  private Rope escaped;
  private Rope unvisited;

  Reach(Run run, Task.Cleanup from, Meter meter) {
    this.run = run;
    this.meter = meter;
    this.publicAfter = from.publicAfter();
    this.after = from.after();
    this.escaped = from.escaped();
    this.unvisited = from.unvisited();
  }

  Task.Cleanup position() {
    return new Task.Cleanup(publicAfter, after, escaped, unvisited);
  }

  /** Follows one more reachable term or name. Returns false if there is none. */
  boolean markNext() {
    Map.Entry<Place, Term> next = after.key() == Run.PUBLIC ? null : run.termAfter(after);
    if (next != null && next.getKey().key() == after.key()) {
      after = next.getKey();
      follow(next.getValue());
    } else if (!unvisited.isEmpty()) {
      after = new Place(((Value.Int) unvisited.get(0)).value(), 0);
      unvisited = unvisited.splice(0, 1);
    } else {
      next = run.termAfter(new Place(Run.PUBLIC, publicAfter));
      if (next == null || next.getKey().key() != Run.PUBLIC) {
        after = Task.Cleanup.START.after();
        return false;
      }
      publicAfter = next.getKey().serial();
      follow(next.getValue());
    }
    return true;
  }

  /** Once marking has ended: the next of the run's terms, or null after the last. */
  @Nullable Term sweepNext() {
    meter.count(TERM_TICKS);
    Map.Entry<Place, Term> next = run.termAfter(after);
    after = next == null ? after : next.getKey();
    return next == null ? null : next.getValue();
  }

  /** Whether the term that the sweep has come to is to be dropped. */
  boolean isGarbage(Term term) {
    if (after.key() == Run.PUBLIC) {
      return term instanceof Term.Exposed;
    }
    for (Port port : term.ports()) {
      if (port.anchor() != null && find(port.anchor()) >= 0) {
        return false;
      }
    }
    return true;
  }

  private void follow(Term term) {
    meter.count(TERM_TICKS);
    visit(term.values());
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        visit(port.anchor());
      }
    }
  }

  private void visit(Rope rope) {
    if (rope.newestRun() < run.serial()) {
      return;
    }
    if (rope instanceof Rope.Branch branch) {
      visit(branch.left());
      visit(branch.right());
    } else {
      meter.count(rope.size());
      for (int i = 0; i < rope.size(); i++) {
        visit(rope.get(i));
      }
    }
  }

  private void visit(Value value) {
    switch (value) {
      case Name name when name.run() == run.serial() -> escape(name);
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
    meter.count(TERM_TICKS);
    int found = find(name);
    if (found < 0) {
      meter.count(NAME_TICKS);
      Value index = new Value.Int(Run.keyOf(name));
      escaped = escaped.splice(-found - 1, 0, index);
      unvisited = unvisited.splice(unvisited.size(), 0, index);
    }
  }

  private int find(Name name) {
    return escaped.search(index -> Long.compare(((Value.Int) index).value(), Run.keyOf(name)));
  }
}
