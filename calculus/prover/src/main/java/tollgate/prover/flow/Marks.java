package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;

/**
 * Objects to a {@code try} that can skip the mark of a payment: its call pays whichever branch
 * runs, the two leave different state, here or in another program, and that difference has a say in
 * a payment. A log has none. A retirement has a say in all.
 */
final class Marks {
  private static final String ADVICE =
      "Pay and record in one activation, by a join, with the payment inside the `try`. Keep a log that may be skipped in a field of its own, which no test before a payment reads. Put `retire()`, or a call that records the payment elsewhere, outside the `try`, with values that cannot make it fault. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Payouts payouts;
  private final Publishers publishers;
  private final IdentityHashMap<Proc, Boolean> credits = new IdentityHashMap<>();

  Marks(
      Flow flow,
      Routes routes,
      Custody custody,
      Triggers triggers,
      Payouts payouts,
      Publishers publishers) {
    this.publishers = publishers;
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
    if (skipsARetirement(choice, tried)
        || Stream.of(skipped.tests(), receivesOfOneOnly(tried, instead), questions(tried, instead))
            .flatMap(it -> it)
            .flatMap(test -> sequels.of(test).stream())
            .anyMatch(it -> it instanceof Proc.Retire || pays(it))) {
      throw new Objection(
          "caller-can-fault",
          choice.at(),
          "a caller can have this `try` skip a change to the state, while the call's payment stands, and be paid again: a payment depends on that state",
          ADVICE);
    }
  }

  private boolean skipsARetirement(Proc.Try choice, List<Proc> tried) {
    return tried.stream().anyMatch(Proc.Retire.class::isInstance)
        && !sequels.isSure(choice.otherwise(), Proc.Retire.class::isInstance);
  }

  /** The calls to a program that only the attempt tells something, and what its answers decide. */
  private Stream<Proc> questions(List<Proc> tried, List<Proc> instead) {
    List<Proc.Send> told =
        sendsIn(tried).stream()
            .filter(it -> callsOut(it) && twinsOf(it, instead).isEmpty())
            .toList();
    return flow.sends.stream()
        .filter(it -> callsOut(it) && told.stream().anyMatch(mark -> mayLearnOf(mark, it)))
        .flatMap(it -> Stream.concat(Stream.of(it), decidedByTheAnswerTo(it)));
  }

  /** On an import or an open name. */
  private boolean callsOut(Proc.Send send) {
    return importOf(send) != null || flow.trust.isFixed(send.channel());
  }

  private @Nullable Integer importOf(Proc.Send send) {
    return flow.values(send.channel()).stream()
        .flatMap(it -> it instanceof Value.Name(int name) ? Stream.of(name) : Stream.empty())
        .filter(flow::isImport)
        .findFirst()
        .orElse(null);
  }

  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean mayLearnOf(Proc.Send mark, Proc.Send question) {
    Integer told = importOf(mark);
    Integer asked = importOf(question);
    return mark != question
        && (told == null
            || asked == null
            || publishers.mayBe(told, one -> publishers.mayBe(asked, one::mayShareState)));
  }

  private Stream<Proc> decidedByTheAnswerTo(Proc.Send question) {
    List<Route> answers =
        flow.within(question.arguments()).stream().flatMap(it -> routes.on(it).stream()).toList();
    Influence answered = new Influence(flow, routes, custody);
    answers.forEach(it -> IntStream.range(0, it.arity()).forEach(i -> answered.add(it, i)));
    return Stream.concat(answers.stream().flatMap(it -> it.receives().stream()), answered.tests());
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

  /** Whether a send differs from its twins in a field that its receiver tests before a payout. */
  private boolean tellsOtherwise(Proc.Send send, List<Proc.Send> twins) {
    Influence told = new Influence(flow, routes, custody);
    changedBy(send)
        .filter(i -> twins.stream().noneMatch(it -> agree(send, it, i)))
        .forEach(i -> told.addAsStored(routes.of(send), i));
    return told.tests().anyMatch(it -> sequels.of(it).stream().anyMatch(this::paysOut));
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
    Expr sent = send.arguments().get(field);
    // A literal that some receive asks for is a phase, and may be a change.
    return routes.of(send).binds().stream()
        .filter(it -> !(it.patterns().get(field) instanceof Pattern.Literal))
        .anyMatch(it -> custody.isAsTaken(sent, it, field));
  }

  private boolean paysOut(Proc proc) {
    return payouts.givesAway(proc) || payouts.asksForOne(proc);
  }

  private boolean pays(Proc proc) {
    return paysOut(proc)
        || (payouts.isARecord(proc)
            && credits.computeIfAbsent(proc, _ -> isACredit((Proc.Send) proc)));
  }

  /** Whether it makes a new entry of the program's tokens, or writes what decides a payment. */
  private boolean isACredit(Proc.Send send) {
    Influence written = new Influence(flow, routes, custody);
    changedBy(send).forEach(i -> written.add(routes.of(send), i));
    return (!custody.at(send).held().contains(routes.of(send)) && payouts.movesOthers(send))
        || written.tests().flatMap(it -> sequels.of(it).stream()).anyMatch(payouts::givesAway);
  }
}
