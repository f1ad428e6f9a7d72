package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;

/**
 * Finds the bodies and sends that could lead to a message which a receive tests for with {@code
 * until now()}: by sending it, by parking a body that could, or by waking one. It errs towards yes,
 * since all names that are out of sight count as one.
 */
final class Suppliers {
  private record Send(Site sender, Variable channel, int at) {}

  private record Test(Site receive, Site otherwise) {}

  private final Variable outOfSight = new Variable(null);
  private final List<Send> sends = new ArrayList<>();
  private final List<Test> tests = new ArrayList<>();

  void noteSend(Site sender, Variable channel, int at) {
    boolean isPrinted =
        channel.definition instanceof Expr.Apply(_, Op op, _)
            && (op == Op.STDOUT || op == Op.STDERR);
    if (!isPrinted) {
      sends.add(new Send(sender, channel, at));
    }
  }

  /** Any quote may be the one that it runs. */
  void noteEval(Site runner, int at) {
    sends.add(new Send(runner, outOfSight, at));
  }

  void noteTest(Site receive, Site otherwise) {
    tests.add(new Test(receive, otherwise));
  }

  /** Call it once the whole program has been walked. */
  void mark(Flow flow) {
    Set<Variable> tested = new HashSet<>();
    tests.forEach(test -> tested.addAll(test.receive.channels));
    for (Test test : tests) {
      test.receive.holdsEntry =
          !Collections.disjoint(tested, test.receive.owed)
              || !Collections.disjoint(tested, test.otherwise.owed);
    }
    if (flow.sharesNames()) {
      tested.add(outOfSight); // Another version may test them.
    }
    if (!tested.isEmpty()) {
      markLeadingTo(new ArrayDeque<>(tested), flow);
    }
  }

  private void markLeadingTo(Deque<Variable> due, Flow flow) {
    Map<Variable, List<Send>> unmarked = new HashMap<>();
    for (Send send : sends) {
      unmarked.computeIfAbsent(asSeen(send.channel), _ -> new ArrayList<>()).add(send);
    }
    while (!due.isEmpty()) {
      List<Send> found = unmarked.remove(asSeen(due.remove()));
      for (Send send : found == null ? List.<Send>of() : found) {
        flow.supplyingAt.add(send.at);
        markAround(send.sender, due);
      }
    }
  }

  /** Marks a body and those around it, and adds the names that wake them. */
  private void markAround(Site body, Deque<Variable> due) {
    for (Site site = body; !site.isRoot() && !site.maySupply; site = site.enclosing()) {
      site.maySupply = true;
      due.addAll(site.isQuote ? List.of(outOfSight) : site.channels);
    }
  }

  private Variable asSeen(Variable name) {
    return (name.lock != null || name.isPublished) && !name.isPassedOn() ? name : outOfSight;
  }
}
