package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects where anyone can make a program call a published name of its own that asks who is
 * calling. That send speaks for the deployer, so a test that the deployer is calling would pass.
 */
public final class LostCallers {
  private static final Set<Op> TESTS = Set.of(Op.EQUAL, Op.NOT_EQUAL, Op.CONTAINS);

  private final Flow flow;
  private final Routes routes;

  private LostCallers(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
  }

  public static void check(Flow flow, Routes routes) {
    LostCallers callers = new LostCallers(flow, routes);
    for (Flow.Listener listener : flow.listeners) {
      if (callers.isPublished(listener.bind().channel()) && !testsItsCaller(listener.receive())) {
        callers.follow(listener);
      }
    }
  }

  /** Follows a call through the private contracts that it sets off. */
  private void follow(Flow.Listener entry) {
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Proc> due = new ArrayDeque<>(List.of(entry.receive().body().proc()));
    Set<Proc> ownBody = Collections.newSetFromMap(new IdentityHashMap<>());
    Terms.forEachProc(due.getFirst(), ownBody::add);
    while (!due.isEmpty()) {
      Proc proc = due.remove();
      if (!seen.add(proc)) {
        continue;
      }
      due.addAll(Terms.children(proc));
      if (proc instanceof Proc.Send send && !isPublished(send.channel())) {
        routes.of(send).receives().stream()
            .filter(it -> it.persistent() && it.binds().size() == 1 && !testsItsCaller(it))
            .forEach(due::add);
      } else if (proc instanceof Proc.Send send) {
        // A contract that calls itself keeps its caller.
        boolean isRecursion =
            ownBody.contains(send) && send.channel().equals(entry.bind().channel());
        if (!isRecursion && routes.of(send).receives().stream().anyMatch(LostCallers::asks)) {
          throw objection(send);
        }
      }
    }
  }

  private boolean isPublished(Expr channel) {
    return flow.values(channel).stream().anyMatch(flow.published::contains);
  }

  private static boolean asks(Proc.Receive receive) {
    return Boxes.asksForCaller(receive.body().proc());
  }

  /** A body that compares its caller with someone has decided whom it acts for. */
  private static boolean testsItsCaller(Proc.Receive receive) {
    Set<Expr> callers = new HashSet<>();
    Set<Expr> tested = new HashSet<>();
    Terms.forEachProc(
        receive.body().proc(),
        proc -> {
          if (proc instanceof Proc.Match(_, Expr.Var matched, _)) {
            tested.add(matched);
          } else if (proc instanceof Proc.Match(_, Expr.Apply read, _) && read.op() == Op.CALLER) {
            Terms.bound(proc).forEach(variable -> callers.add(new Expr.Var(variable)));
          }
          for (Expr operand : Terms.operands(proc)) {
            Terms.forEachPart(
                operand,
                part -> {
                  if (part instanceof Expr.Apply test && TESTS.contains(test.op())) {
                    test.operands().stream()
                        .filter(Expr.Var.class::isInstance)
                        .forEach(tested::add);
                  }
                });
          }
        });
    return !Collections.disjoint(callers, tested);
  }

  private Objection objection(Proc.Send send) {
    return new Objection(
        "caller-lost",
        send.at(),
        "anyone can set this send off, and `%s` would take it for a call by the deployer"
            .formatted(routes.of(send).name()),
        "Move the work to a contract on a name that is not published, and call that from both. `caller()` in it is whoever called the published one.");
  }
}
