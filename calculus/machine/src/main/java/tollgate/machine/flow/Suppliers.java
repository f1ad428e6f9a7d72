package tollgate.machine.flow;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tollgate.machine.flow.Wiring.Send;

/**
 * Finds the bodies and sends that could lead to a message which a receive {@linkplain
 * Site#testsEntry tests for}: by sending it, by parking a body that could, or by waking one. It
 * errs towards yes, since all names that are out of sight count as one. It takes linear time.
 */
final class Suppliers {
  private final Wiring wiring;
  private final Deque<Variable> due = new ArrayDeque<>();

  private Suppliers(Wiring wiring) {
    this.wiring = wiring;
  }

  static void mark(Wiring wiring, Flow flow) {
    new Suppliers(wiring).markIn(flow);
  }

  private void markIn(Flow flow) {
    wiring.bodies().stream()
        .filter(it -> it.testsEntry() || it.takesEmptyEntry)
        .forEach(test -> due.addAll(test.channels));
    if (flow.sharesNames()) {
      due.add(wiring.unknown()); // Another version may test them.
    }
    if (due.isEmpty()) {
      return;
    }
    Map<Variable, List<Send>> unmarked =
        wiring.sends().stream()
            .collect(groupingBy(send -> asSeen(send.channel()), HashMap::new, Collectors.toList()));
    while (!due.isEmpty()) {
      List<Send> found = unmarked.remove(asSeen(due.remove()));
      for (Send send : found == null ? List.<Send>of() : found) {
        flow.supplyingAt.add(send.at());
        markAround(send.sender());
      }
    }
  }

  /** Marks a body and those around it, and adds the names that wake them. */
  private void markAround(Site body) {
    for (Site site = body; !site.isRoot() && !site.maySupply; site = site.enclosing()) {
      site.maySupply = true;
      due.addAll(site.isQuote ? List.of(wiring.unknown()) : site.channels);
    }
  }

  private Variable asSeen(Variable name) {
    return (name.lock != null || name.isPublished) && !name.isPassedOn() ? name : wiring.unknown();
  }
}
