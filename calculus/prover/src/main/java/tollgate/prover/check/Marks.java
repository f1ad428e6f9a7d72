package tollgate.prover.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * Objects to a {@code try} that can skip the mark of a payment: its call pays whichever branch
 * runs, and the two do not send the same. Any message is taken for a mark, but for a reply to the
 * caller and a log.
 */
final class Marks {
  private static final String ADVICE =
      "Pay and record in one activation, by a join, with the payment inside the `try`. Or put the record outside the `try`, with values that cannot make it fault. What may be skipped is an `emit`, a reply to the caller, or a log in a private field that the program only adds to or emits. A service's call takes effect whole: see docs/services.md. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Payouts payouts;
  private final Choices choices;

  Marks(
      Flow flow,
      Routes routes,
      Custody custody,
      Triggers triggers,
      Payouts payouts,
      Choices choices) {
    this.choices = choices;
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.payouts = payouts;
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
  }

  void check(Proc proc) {
    if (proc instanceof Proc.Try choice && !isANotice(choice.attempt())) {
      check(choice, choice.at(), "`try`");
    } else if (proc instanceof Proc.Fund slot
        // A slot on a draw runs only once.
        && flow.draft().draws().stream().noneMatch(it -> it.variable() == slot.stack())) {
      check(slot, slot.at(), "funding slot");
    }
  }

  private void check(Proc choice, int at, String what) {
    Proc attempt = Terms.children(choice).getFirst();
    Proc otherwise = Terms.children(choice).getLast();
    if ((doesMore(attempt, otherwise) || doesMore(otherwise, attempt))
        && (paysBeside(choice) || paysInBoth(attempt, otherwise))) {
      throw new Objection(
          "caller-can-fault",
          at,
          "a caller can have this %s skip a message or `retire()` while the call's payment stands, and so be paid again"
              .formatted(what),
          ADVICE);
    }
  }

  /** A lone send of stacks and fixed values can be failed only by the program that gets it. */
  private boolean isANotice(Proc attempt) {
    if (attempt instanceof Proc.Par par && par.parts().size() == 1) {
      return isANotice(par.parts().getFirst());
    }
    return attempt instanceof Proc.Send send
        && !choices.bearOn(send.channel(), send)
        && Proc.operandsOf(send).stream().skip(1).allMatch(this::isFixedOrAStack);
  }

  private boolean isFixedOrAStack(Expr value) {
    return flow.trust.isFixed(value)
        || (value instanceof Expr.Var(int variable) && routes.isStack(variable))
        || (value instanceof Expr.Apply empty && empty.op() == Op.STACK_EMPTY);
  }

  private boolean doesMore(Proc branch, Proc other) {
    List<Proc> all = new ArrayList<>();
    Terms.forEachProc(branch, all::add);
    return all.stream()
        .anyMatch(
            proc ->
                switch (proc) {
                  case Proc.Send send ->
                      mayMark(send) && !sequels.isSure(other, it -> agree(send, it));
                  case Proc.Retire _ -> !sequels.isSure(other, Proc.Retire.class::isInstance);
                  case Proc.Receive wait -> !wait.binds().stream().allMatch(Proc.Bind::peek);
                  case Proc.Eval _ -> true;
                  default -> false;
                });
  }

  private boolean mayMark(Proc.Send send) {
    Route route = routes.of(send);
    if (route.listeners.isEmpty()) {
      return !routes.isClosed(route) && !choices.choosesMoreThanAKey(send.channel(), send);
    }
    // Tokens that are only put by pay no more than themselves.
    return !routes.isClosed(route)
        || !route.sorts.equals(List.of(Sort.Basic.STACK))
        || !custody.at(send).held().contains(route);
  }

  private boolean agree(Proc.Send one, Proc proc) {
    Route route = routes.of(one);
    return proc instanceof Proc.Send other
        && routes.of(other) == route
        && IntStream.range(0, route.arity())
            .allMatch(
                i ->
                    decidesNothing(route, i)
                        || isAlike(one.arguments().get(i), other.arguments().get(i)));
  }

  private boolean decidesNothing(Route route, int field) {
    return route.sort(field) == Sort.Basic.STACK || isALog(route, field, new HashSet<>());
  }

  /** Whether a private field is read only to be emitted, or to be put in such a field again. */
  private boolean isALog(Route route, int field, Set<Pattern> seen) {
    return routes.isClosed(route)
        && route.binds().stream().allMatch(it -> isALog(it.patterns().get(field), seen));
  }

  private boolean isALog(Pattern pattern, Set<Pattern> seen) {
    if (!(pattern instanceof Pattern.Bind(int variable)) || !seen.add(pattern)) {
      return Terms.matchesAll(pattern);
    }
    return flow.procs.stream()
        .filter(it -> Terms.uses(it).contains(variable))
        .allMatch(it -> onlyLogs(it, new Expr.Var(variable), seen));
  }

  private boolean onlyLogs(Proc proc, Expr log, Set<Pattern> seen) {
    Predicate<Expr> reads = it -> flow.nesting().mentions(it, log::equals);
    return switch (proc) {
      case Proc.Emit _ -> true;
      case Proc.Match let -> Terms.patterns(let).stream().allMatch(it -> isALog(it, seen));
      case Proc.Send send ->
          send.timeMs() == null
              && !reads.test(send.channel())
              && IntStream.range(0, send.arguments().size())
                  .filter(i -> reads.test(send.arguments().get(i)))
                  .allMatch(i -> isALog(routes.of(send), i, seen));
      default -> false;
    };
  }

  /** A payment that only a branch can set off is that branch's. */
  private boolean paysBeside(Proc choice) {
    Set<Proc> inside = Collections.newSetFromMap(new IdentityHashMap<>());
    inside.addAll(sequels.of(choice));
    Predicate<Route> isItsSignal =
        it -> !custody.outlastsACall(it) && !it.sends.isEmpty() && inside.containsAll(it.sends);
    Predicate<Proc> awaitsIt =
        it ->
            it instanceof Proc.Receive wait
                && wait.deadline() == null
                && wait.binds().stream().map(routes::of).anyMatch(isItsSignal);
    List<Proc> beside = sequels.beside(choice, awaitsIt);
    return beside.stream().anyMatch(it -> payouts.givesAway(it) || payouts.asksForOne(it))
        || (beside.stream().anyMatch(this::mayCredit)
            && flow.procs.stream().anyMatch(payouts::givesAway));
  }

  private boolean paysInBoth(Proc attempt, Proc otherwise) {
    List<Proc> tried = sequels.of(attempt);
    return sequels.of(otherwise).stream()
        .filter(it -> payouts.isOne(it) && payouts.givesAway(it))
        .anyMatch(one -> tried.stream().anyMatch(it -> haveOnePayee(one, it)));
  }

  private boolean haveOnePayee(Proc one, Proc other) {
    return (one instanceof Proc.Deposit first && other instanceof Proc.Deposit second)
        ? isAlike(first.address(), second.address()) && payouts.givesAway(other)
        : one.getClass() == other.getClass()
            && areAlike(Proc.operandsOf(one), Proc.operandsOf(other));
  }

  /** In one activation the time and the caller are the same too. */
  private boolean isAlike(Expr one, Expr other) {
    return flow.nesting().isSame(one, other)
        || (one instanceof Expr.Apply a
            && other instanceof Expr.Apply b
            && a.op() == b.op()
            && areAlike(a.operands(), b.operands()));
  }

  private boolean areAlike(List<Expr> some, List<Expr> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size()).allMatch(i -> isAlike(some.get(i), others.get(i)));
  }

  /** Whether it changes the state, or makes a new entry of the program's tokens. */
  private boolean mayCredit(Proc proc) {
    if (!(proc instanceof Proc.Send send) || !payouts.isARecord(send)) {
      return false;
    }
    Route route = routes.of(send);
    return (!custody.at(send).held().contains(route) && payouts.movesOthers(send))
        || IntStream.range(0, route.arity())
            .anyMatch(i -> !isPutBack(send, i) && !decidesNothing(route, i));
  }

  private boolean isPutBack(Proc.Send send, int field) {
    Expr sent = send.arguments().get(field);
    // A literal that some receive asks for is a phase, and may be a change.
    return routes.of(send).binds().stream()
        .filter(it -> !(it.patterns().get(field) instanceof Pattern.Literal))
        .anyMatch(it -> custody.isAsTaken(sent, it, field));
  }
}
