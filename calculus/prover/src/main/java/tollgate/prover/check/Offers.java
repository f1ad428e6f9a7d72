package tollgate.prover.check;

import java.util.List;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * Objects to a send or a run at a price that a stranger sets, outside {@code try}, in a program
 * that pays anywhere else. If the offer is too low, that part is left out and the payment stands.
 * No dry run can rule this out, since the price may change after it. In a program that draws on a
 * purse, the {@code try} must hold the payment too.
 */
final class Offers {
  private static final String ADVICE =
      "Put it and the payment under one `try`: `for (till: Name<200> <- ret) { try { till!(order) | deposit(pay, shop) } else { ... } }`. Or import the name. To accept the risk, add --allow-faults.";

  private final Subject subject;
  private final Flow flow;
  private final Entries entries;

  private Offers(Subject subject) {
    this.subject = subject;
    this.flow = subject.flow;
    this.entries = new Entries(flow, subject.routes, subject.shapes, subject.imports);
  }

  static void check(Subject subject) {
    Offers offers = new Offers(subject);
    for (Proc proc : subject.flow.procs) {
      if (proc instanceof Proc.Send send
          && (offers.isStrangers(send.channel())
              || offers.isComputed(send.channel())
              || offers.isUnregistered(send))) {
        offers.check(send, send.at(), "send");
      } else if (proc instanceof Proc.Eval eval && offers.isStrangers(eval.code())) {
        offers.check(eval, eval.at(), "code");
      }
    }
  }

  /** A stack in the message itself goes home if the message is left out. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private void check(Proc use, int at, String what) {
    if (flow.isTried(use) && flow.draft().draws().isEmpty()) {
      return;
    }
    Set<Proc> running = flow.running(true);
    Payouts payouts =
        new Payouts(
            flow,
            subject.routes,
            new Custody(flow, subject.routes),
            new Triggers(flow, subject.routes, _ -> false),
            subject.publishers);
    List<Proc> payments =
        running.stream().filter(it -> payouts.isOne(it) || handsOver(it)).toList();
    if (running.contains(use)
        && (flow.isTried(use)
            ? outliveItsTry(payments, use)
            : payments.stream().anyMatch(it -> it != use))) {
      throw new Objection(
          "toll-unknown",
          at,
          "another deployment sets the price of this %s. If the offer is too low it is left out, and the program still pays"
              .formatted(what),
          ADVICE);
    }
  }

  /** A {@code try} takes back only what is in it. Each of several may have its own payment. */
  private boolean outliveItsTry(List<Proc> payments, Proc use) {
    Proc.Try nearest =
        flow.nesting().around(use).stream()
            .map(Nesting.Step::around)
            .filter(it -> it instanceof Proc.Try each && contains(each.attempt(), use))
            .map(Proc.Try.class::cast)
            .findFirst()
            .orElseThrow();
    boolean hasItsOwn = payments.stream().anyMatch(it -> contains(nearest.attempt(), it));
    return payments.stream()
        .anyMatch(it -> !contains(nearest, it) && !(hasItsOwn && flow.isTried(it)));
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
