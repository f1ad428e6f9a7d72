package tollgate.machine.state;

import java.util.function.BiConsumer;
import tollgate.machine.state.References.Rights;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** Finds the fresh names that a term holds or waits on. It skips every node that has none. */
public final class Names {
  private static final int NODE_TICKS = 2;

  private final long oldestRun;
  private final BiConsumer<Name, Rights> action;
  private long nodes;

  private Names(long oldestRun, BiConsumer<Name, Rights> action) {
    this.oldestRun = oldestRun;
    this.action = action;
  }

  /** Reports the names of runs from a serial on, some more than once, and returns its ticks. */
  public static long forEach(Term term, long oldestRun, BiConsumer<Name, Rights> action) {
    Names names = new Names(oldestRun, action);
    names.visit(term);
    return NODE_TICKS * names.nodes;
  }

  private void visit(Term term) {
    switch (term) {
      case Task task -> visit(task.work());
      case Term.Published published -> report(published.name(), Rights.SEND);
      default -> visit(term.values());
    }
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        report(port.anchor(), Rights.BOTH);
      }
    }
  }

  private void visit(Task.Work work) {
    switch (work) {
      case Task.Start start -> visit(start.frame());
      case Task.Firing firing -> {
        visit(firing.continuation());
        firing.messages().forEach(this::visit);
      }
      case Task.Delivery delivery -> delivery.terms().forEach(this::visit);
      default -> {}
    }
  }

  private void visit(Rope rope) {
    if (rope.newestRun() < oldestRun) {
      return;
    }
    if (rope instanceof Rope.Branch branch) {
      visit(branch.left());
      visit(branch.right());
    } else {
      nodes += rope.size();
      for (int i = 0; i < rope.size(); i++) {
        visit(rope.get(i));
      }
    }
  }

  private void visit(Value value) {
    switch (value) {
      case Name name -> report(name, Rights.BOTH);
      case Bundle bundle when bundle.inside() instanceof Name name ->
          report(name, Rights.of(bundle));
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

  private void report(Name name, Rights rights) {
    if (name.run() >= oldestRun) {
      action.accept(name, rights);
    }
  }
}
