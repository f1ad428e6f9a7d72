package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects where {@code caller()} would be the deployer although anyone set the code off, so that a
 * test for the deployer would pass: after a send on the program's own published name, and in a loop
 * that the root started.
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
    callers.checkLoops();
  }

  /**
   * In a private contract that only the root and its own turns call, {@code caller()} is always the
   * deployer. That misleads inside a {@code for} that takes others' messages.
   */
  private void checkLoops() {
    Set<Proc> forOthers = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Flow.Listener listener : flow.listeners) {
      if (!routes.isClosed(routes.of(listener.bind()))
          && (listener.receive().persistent() || isPublished(listener.bind().channel()))) {
        reach(listener.receive(), _ -> true).forEach(forOthers::add);
      }
    }
    for (Flow.Listener loop : flow.listeners) {
      Route calls = routes.of(loop.bind());
      Expr caller = Balances.callerOf(loop.receive());
      if (caller instanceof Expr.Var(int variable)
          && loop.receive().persistent()
          && routes.isClosed(calls)
          && loop.receive().binds().size() == 1
          && !forOthers.contains(loop.receive().body().proc())) {
        Terms.forEachProc(loop.receive().body().proc(), it -> checkWait(it, variable, forOthers));
      }
    }
  }

  private void checkWait(Proc proc, int caller, Set<Proc> forOthers) {
    if (proc instanceof Proc.Receive wait
        && wait.binds().stream()
            .map(routes::of)
            .anyMatch(
                it -> !routes.isClosed(it) || it.sends.stream().anyMatch(forOthers::contains))) {
      Terms.forEachUse(
          wait.body().proc(),
          used -> {
            if (used == caller) {
              throw new Objection(
                  "caller-lost",
                  wait.at(),
                  "`caller()` in this `for` is that of the contract around it, which is always the deployer, whoever sent the message",
                  "Take the messages with a contract in place of the `for`, or on a published name. If you mean the deployer, write `deployer()`.");
            }
          });
    }
  }

  private void follow(Flow.Listener entry) {
    Set<Proc> ownBody = Collections.newSetFromMap(new IdentityHashMap<>());
    Terms.forEachProc(entry.receive().body().proc(), ownBody::add);
    for (Proc proc : reach(entry.receive(), it -> !testsItsCaller(it))) {
      if (proc instanceof Proc.Send send && isPublished(send.channel())) {
        // A contract that calls itself keeps its caller.
        boolean isRecursion =
            ownBody.contains(send) && send.channel().equals(entry.bind().channel());
        if (!isRecursion && routes.of(send).receives().stream().anyMatch(LostCallers::asks)) {
          throw objection(send);
        }
      }
    }
  }

  /** The code that a call runs, through those private contracts that pass a test. */
  private List<Proc> reach(Proc.Receive entry, Predicate<Proc.Receive> isFollowed) {
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Proc> reached = new ArrayList<>();
    for (Deque<Proc> due = new ArrayDeque<>(List.of(entry.body().proc())); !due.isEmpty(); ) {
      Proc proc = due.remove();
      if (!seen.add(proc)) {
        continue;
      }
      reached.add(proc);
      due.addAll(Terms.children(proc));
      if (proc instanceof Proc.Send send && !isPublished(send.channel())) {
        routes.of(send).receives().stream()
            .filter(it -> it.persistent() && it.binds().size() == 1 && isFollowed.test(it))
            .forEach(it -> due.add(it.body().proc()));
      }
    }
    return reached;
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
