package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects to a {@code try} that can skip the mark of a payment: its call pays whichever branch
 * runs, the two leave different state, and that difference has a say in a payment. A log has none.
 */
final class Marks {
  private static final String ADVICE =
      "Pay and record in one activation, by a join, with the payment inside the `try`. Keep a log that may be skipped in a field of its own, which no test before a payment reads. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Payouts payouts;
  private final IdentityHashMap<Proc, Boolean> credits = new IdentityHashMap<>();

  Marks(Flow flow, Routes routes, Custody custody, Triggers triggers, Payouts payouts) {
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.payouts = payouts;
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
  }

  void check(Proc.Try choice) {
    List<Proc> tried = sequels.of(choice.attempt());
    List<Proc> instead = sequels.of(choice.otherwise());
    if (!paysBeside(choice, tried, instead) && !paysInBoth(choice, tried)) {
      return;
    }
    Influence skipped = new Influence(flow, routes, custody);
    for (Proc.Send send : sendsIn(tried)) {
      List<Proc.Send> twins = twinsOf(send, instead);
      changedBy(send)
          .filter(i -> twins.stream().noneMatch(it -> agree(send, it, i)))
          .forEach(i -> skipped.add(routes.of(send), i));
    }
    Stream.concat(skipped.tests(), receivesOfOneOnly(tried, instead))
        .filter(test -> sequels.of(test).stream().anyMatch(this::pays))
        .findFirst()
        .ifPresent(
            _ -> {
              throw new Objection(
                  "caller-can-fault",
                  choice.at(),
                  "a caller can have this `try` skip a change to the state, while the call's payment stands, and be paid again: a payment depends on that state",
                  ADVICE);
            });
  }

  /** Those of the entries that one branch sends, and the other does not. */
  private Stream<Proc> receivesOfOneOnly(List<Proc> tried, List<Proc> instead) {
    return Stream.concat(
            sendsIn(tried).stream().filter(it -> twinsOf(it, instead).isEmpty()),
            sendsIn(instead).stream().filter(it -> twinsOf(it, tried).isEmpty()))
        .filter(payouts::isARecord)
        .map(routes::of)
        .flatMap(
            route ->
                // An entry with tokens pays only those, and once. That it is missing may pay more.
                route.receives().stream()
                    .filter(
                        it -> it.deadline() != null || !route.sorts.contains(Sort.Basic.STACK)));
  }

  private static List<Proc.Send> sendsIn(List<Proc> procs) {
    return procs.stream().filter(Proc.Send.class::isInstance).map(Proc.Send.class::cast).toList();
  }

  private List<Proc.Send> twinsOf(Proc.Send send, List<Proc> procs) {
    return sendsIn(procs).stream().filter(it -> routes.of(it) == routes.of(send)).toList();
  }

  private boolean agree(Proc.Send one, Proc.Send other, int field) {
    return isAlike(one.arguments().get(field), other.arguments().get(field));
  }

  /** A payment that only a branch can set off is that branch's. */
  private boolean paysBeside(Proc.Try choice, List<Proc> tried, List<Proc> instead) {
    Set<Proc> inside = Collections.newSetFromMap(new IdentityHashMap<>());
    inside.addAll(tried);
    inside.addAll(instead);
    Predicate<Route> isItsSignal =
        it -> !custody.outlastsACall(it) && !it.sends.isEmpty() && inside.containsAll(it.sends);
    Predicate<Proc> awaitsIt =
        it ->
            it instanceof Proc.Receive wait
                && wait.deadline() == null
                && wait.binds().stream().map(routes::of).anyMatch(isItsSignal);
    return sequels.beside(choice, awaitsIt).stream().anyMatch(this::pays);
  }

  /** The {@code else} may pay the same party, unless it tells a private contract otherwise. */
  private boolean paysInBoth(Proc.Try choice, List<Proc> tried) {
    return sequels
        .of(
            List.of(choice.otherwise()),
            it -> it instanceof Proc.Send send && tellsOtherwise(send, twinsOf(send, tried)))
        .stream()
        .filter(it -> payouts.isOne(it) && payouts.givesAway(it))
        .anyMatch(one -> tried.stream().anyMatch(it -> haveOnePayee(one, it)));
  }

  /** Whether a send differs from its twins in a field that its receiver tests. */
  private boolean tellsOtherwise(Proc.Send send, List<Proc.Send> twins) {
    Influence told = new Influence(flow, routes, custody);
    changedBy(send)
        .filter(i -> twins.stream().noneMatch(it -> agree(send, it, i)))
        .forEach(i -> told.addAsStored(routes.of(send), i));
    return told.tests().anyMatch(it -> sequels.of(it).stream().anyMatch(this::pays));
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

  /** The fields that are no stack, and are not put back as they were taken. */
  private IntStream changedBy(Proc.Send send) {
    Route route = routes.of(send);
    return IntStream.range(0, route.arity())
        .filter(i -> route.sort(i) != Sort.Basic.STACK && !isPutBack(send, i));
  }

  private boolean isPutBack(Proc.Send send, int field) {
    Expr sent = flow.nesting().resolve(send.arguments().get(field));
    return routes.of(send).binds().stream()
        .anyMatch(
            it ->
                Terms.fieldOf(sent, it) == field
                    || (Terms.matched(it.patterns().get(field)) instanceof Expr.Var key
                        && flow.nesting().isSame(key, sent)));
  }

  private boolean pays(Proc proc) {
    return payouts.givesAway(proc)
        || payouts.asksForOne(proc)
        || (payouts.isARecord(proc)
            && credits.computeIfAbsent(proc, _ -> isACredit((Proc.Send) proc)));
  }

  /** Whether it makes a new entry of the program's tokens, or writes what a split will give. */
  private boolean isACredit(Proc.Send send) {
    Influence written = new Influence(flow, routes, custody);
    changedBy(send).forEach(i -> written.add(routes.of(send), i));
    return (!custody.at(send).held().contains(routes.of(send)) && payouts.movesOthers(send))
        || written.tests().anyMatch(it -> it instanceof Proc.Split && payouts.givesAway(it));
  }
}
