package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * Objects to a send or a run at a price that a stranger sets, outside {@code try}, in a program
 * that pays anywhere else. If the offer is too low, that part is left out and the payment stands.
 * No dry run can rule this out, since the price may change after it. The {@code try} must hold the
 * payment too: any of a program that draws on a purse, and otherwise those of the same call.
 */
final class Offers {
  private static final String ADVICE =
      "Put it and the payment under one `try`: `for (till: Name<200> <- ret) { try { till!(order) | deposit(pay, shop) } else { ... } }`. Several orders need one `try` round them all, or each its payment inside its message. Or import the name. To accept the risk, add --allow-faults.";

  private final Subject subject;
  private final Flow flow;
  private final Entries entries;
  private final OwnItems ownItems;
  private @Nullable KeptValues kept;
  private @Nullable PlantedNames planted;

  private Offers(Subject subject) {
    this.subject = subject;
    this.flow = subject.flow;
    this.ownItems = new OwnItems(flow, subject.routes);
    this.entries = new Entries(flow, subject.routes, subject.shapes, subject.imports);
  }

  static void check(Subject subject) {
    Offers offers = new Offers(subject);
    List<Proc> uses =
        subject.flow.procs.stream()
            .filter(it -> offers.isUnpriced(it) || offers.isPlanted(it))
            .toList();
    if (!uses.isEmpty()) {
      offers.check(uses);
    }
  }

  private boolean isUnpriced(Proc proc) {
    boolean isSource = subject.stage == Subject.Stage.SOURCE;
    return proc instanceof Proc.Send send
        ? (isStrangers(send.channel())
                || isComputed(send.channel())
                || isUnregistered(send)
                || (isSource && isEarlierCallers(send.channel(), proc)))
            && !ownItems.isOne(send.channel(), send)
        : proc instanceof Proc.Eval eval
            && (isStrangers(eval.code()) || (isSource && isEarlierCallers(eval.code(), proc)));
  }

  /**
   * Built code may hold its users' money, so of the names that earlier callers may have left, it is
   * refused only for one that anyone can surely leave, and that can cost a later caller's payment.
   */
  private boolean isPlanted(Proc proc) {
    Expr used =
        proc instanceof Proc.Send send
            ? send.channel()
            : proc instanceof Proc.Eval it ? it.code() : null;
    if (used == null || subject.stage == Subject.Stage.SOURCE || !isEarlierCallers(used, proc)) {
      return false;
    }
    if (planted == null) {
      planted = new PlantedNames(flow, subject.routes);
    }
    return planted.isOne(new Origins.Site(used, proc));
  }

  /** A stack in the message itself goes home if the message is left out. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private void check(List<Proc> uses) {
    Set<Proc> running = flow.running(true);
    Triggers triggers = new Triggers(flow, subject.routes, _ -> false);
    Custody custody = new Custody(flow, subject.routes);
    Payouts payouts = new Payouts(flow, subject.routes, custody, triggers, subject.publishers);
    List<Proc> all = running.stream().filter(it -> payouts.isOne(it) || handsOver(it)).toList();
    for (Proc use : uses.stream().filter(running::contains).toList()) {
      List<Proc> payments =
          isUnpriced(use)
              ? all
              : all.stream()
                  .filter(it -> !payouts.paysFromState(it) && areOfOneCall(it, use, triggers))
                  .toList();
      if (flow.isTried(use)
          ? payments.stream()
              // One recipient of what a contract kept must not be able to stop the others' payouts.
              .filter(it -> !(payments.contains(use) && payouts.paysFromState(it)))
              .filter(it -> !asksForItsName(it, use))
              .anyMatch(it -> outlives(it, use, uses, payments, triggers))
          : payments.stream().anyMatch(it -> it != use)) {
        throw new Objection(
            "toll-unknown",
            use instanceof Proc.Send send ? send.at() : ((Proc.Eval) use).at(),
            "another deployment sets the price of this %s. If the offer is too low it is left out, and the program still pays"
                .formatted(use instanceof Proc.Send ? "send" : "code"),
            ADVICE);
      }
    }
  }

  /**
   * A {@code try} takes back only what is in it. Where two each hold an order and a payment,
   * nothing tells which payment is for which order, unless it travels in its order. That may well
   * be sound, so only a new source is refused for it: built code may hold its users' money.
   */
  private boolean outlives(
      Proc payment, Proc use, List<Proc> uses, List<Proc> payments, Triggers triggers) {
    Proc.Try guard = guardOf(use);
    boolean areOfOneCall = areOfOneCall(payment, use, triggers);
    boolean areBothPaired =
        payments.stream().anyMatch(it -> contains(guard.attempt(), it))
            && flow.isTried(payment)
            && uses.stream()
                .anyMatch(it -> flow.isTried(it) && contains(guardOf(it).attempt(), payment))
            && (subject.stage != Subject.Stage.SOURCE
                || !areOfOneCall
                || uses.contains(payment)
                || areAlternatives(payment, use));
    return !contains(guard, payment)
        && !areBothPaired
        && (!flow.draft().draws().isEmpty() || areOfOneCall);
  }

  /** Whether they stand in different branches of one choice. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean areAlternatives(Proc one, Proc other) {
    List<Nesting.Step> others = flow.nesting().around(other);
    return flow.nesting().around(one).stream()
        .filter(
            it ->
                it.around() instanceof Proc.If
                    || it.around() instanceof Proc.Match
                    || it.around() instanceof Proc.Split)
        .anyMatch(
            it ->
                others.stream()
                    .anyMatch(way -> way.around() == it.around() && way.branch() != it.branch()));
  }

  /** A call with no tokens, whose answer names the recipient, cannot be under the same try. */
  private boolean asksForItsName(Proc call, Proc use) {
    if (!(call instanceof Proc.Send asking)
        || subject.routes.of(asking).sorts.contains(Sort.Basic.STACK)) {
      return false;
    }
    Set<Value> passed = flow.within(asking.arguments());
    Expr name = use instanceof Proc.Send send ? send.channel() : ((Proc.Eval) use).code();
    return flow.nesting().takers(use).stream()
        .flatMap(it -> it.binds().stream())
        .filter(it -> !Collections.disjoint(flow.values(it.channel()), passed))
        .anyMatch(answer -> flow.nesting().mentions(name, it -> Terms.fieldOf(it, answer) >= 0));
  }

  private Proc.Try guardOf(Proc tried) {
    return flow.nesting().around(tried).stream()
        .filter(it -> it.around() instanceof Proc.Try && it.branch() == 0)
        .map(it -> (Proc.Try) it.around())
        .findFirst()
        .orElseThrow();
  }

  private boolean areOfOneCall(Proc one, Proc other, Triggers triggers) {
    return !Collections.disjoint(startsOf(one, triggers), startsOf(other, triggers));
  }

  /** The contracts whose calls lead to a process, and the program's body if its own run does. */
  private Set<Proc> startsOf(Proc proc, Triggers triggers) {
    Set<Proc> starts = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Proc> due = new ArrayDeque<>(List.of(proc)); !due.isEmpty(); ) {
      Optional<Proc.Receive> contract =
          flow.nesting().takers(due.remove()).stream().filter(Proc.Receive::persistent).findFirst();
      if (contract.isEmpty()) {
        starts.add(flow.draft().body());
      } else if (starts.add(contract.get())) {
        contract.get().binds().stream()
            .map(subject.routes::of)
            .filter(triggers::isCall)
            .forEach(it -> due.addAll(it.sends));
      }
    }
    return starts;
  }

  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private static boolean contains(Proc whole, Proc part) {
    return whole == part || Terms.children(whole).stream().anyMatch(it -> contains(it, part));
  }

  /** Whether it may be an open name that is known only in the run, so no ledger can price it. */
  private boolean isComputed(Expr channel) {
    return flow.values(channel).stream()
        .anyMatch(
            value ->
                switch (value) {
                  case Value.Computed _ -> true;
                  case Value.Foreign _ -> !Store.mayBeAnyName(value);
                  case Value.Collection _ ->
                      flow.within(List.of(channel)).stream()
                          .noneMatch(Value.Name.class::isInstance);
                  default -> false;
                });
  }

  /** Whether it sends a stack to others, or calls an import that may pay from an account. */
  private boolean handsOver(Proc proc) {
    return proc instanceof Proc.Send send
        && flow.values(send.channel()).stream()
            .anyMatch(
                it ->
                    it instanceof Value.Name(int name)
                        ? flow.isImport(name)
                            && subject.publishers.is(name, other -> other.handlesTokens)
                        : subject.routes.of(send).sorts.contains(Sort.Basic.STACK));
  }

  /** Whether it is on a name under a literal URI, for which no ledger has given a type. */
  private boolean isUnregistered(Proc.Send send) {
    return subject.stage == Subject.Stage.SOURCE
        && subject.routes.of(send).given() == null
        && flow.values(send.channel()).stream().anyMatch(Value.Registered.class::isInstance);
  }

  /** A caller answers for an untyped name only in the call that brought it. */
  private boolean isEarlierCallers(Expr used, Proc user) {
    if (flow.values(used).stream()
        .noneMatch(
            it ->
                Flow.isFromCaller(it)
                    && Store.mayBeAnyName(it)
                    && entries.sortOf(it) instanceof Sort.Basic)) {
      return false;
    }
    if (kept == null) {
      Triggers triggers = new Triggers(flow, subject.routes, _ -> false);
      kept =
          new KeptValues(
              flow, subject.routes, triggers, (one, other) -> areOfOneCall(one, other, triggers));
    }
    return kept.mayBeOne(used, user);
  }

  private boolean isStrangers(Expr used) {
    return flow.values(used).stream().anyMatch(this::isStrangers);
  }

  /** A caller answers for what it brings to a published name, and a field's sort for its value. */
  private boolean isStrangers(Value value) {
    if (!(value instanceof Value.Foreign)) {
      return value.equals(new Value.Registered(null));
    }
    if (!Store.mayBeAnyName(value)
        || Flow.isFromCaller(value)
        || flow.successions().keeperOf(value) != null
        || !(entries.sortOf(value) instanceof Sort.Basic)) {
      return false;
    }
    // A part of a collection does not say which receive took the whole.
    Flow.Listener taker = flow.listenerOf(value);
    return taker == null ? flow.listeners.stream().anyMatch(this::isExposed) : isExposed(taker);
  }

  /** Whether it may get more than the imports' own names and code, which their programs price. */
  private boolean isExposed(Flow.Listener taker) {
    return !takesCalls(taker)
        && flow.successions().callerOf(taker.receive()) == null
        && flow.values(taker.bind().channel()).stream()
            .anyMatch(
                name ->
                    !(name instanceof Value.Name)
                        ? flow.successions().keeperOf(name) == null
                        : !flow.published.contains(name)
                            && (flow.trust.givenToAnyone().contains(name) || isPassedOn(name)));
  }

  /**
   * Whether it is a standing contract, or an object's method, in a program with no money of its
   * own. Whoever calls it chooses the name to be answered on.
   */
  private boolean takesCalls(Flow.Listener taker) {
    return taker.receive().persistent()
        && flow.draft().draws().isEmpty()
        && (flow.nesting().takers(taker.receive()).isEmpty()
            || flow.values(taker.bind().channel()).stream().allMatch(Value.Name.class::isInstance));
  }

  private boolean isPassedOn(Value name) {
    return flow.sends().stream()
        .filter(it -> flow.within(it.arguments()).contains(name))
        .flatMap(it -> flow.values(it.channel()).stream())
        .anyMatch(
            asked ->
                asked instanceof Value.Name(int variable)
                    ? flow.isImport(variable)
                        && subject.publishers.mayBe(variable, it -> it.passesOn)
                    : asked instanceof Value.Registered);
  }
}
