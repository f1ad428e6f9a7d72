package tollgate.prover.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * Objects to code that a caller's input can make fault while it holds state or a stack. A fault
 * costs no tokens that were not prepaid, but it may drop the state or send someone's stack home.
 *
 * <p>A fault puts back the messages of its own activation. Where that is all that is in hand, the
 * {@link Hazards} of a caller's own values count. Where more is among the {@link Stakes} in a
 * program that handles tokens, so do those of any other deployment's values, the {@link Dealings},
 * the {@link Sizes} and the {@link Doubts}. Those three also count where state with tokens goes
 * back or has yet to be taken, if the state or the time alone causes the fault, or if a payout must
 * add to it: the fault would come again on every call.
 */
final class CallerFaults {
  private static final String ADVICE =
      "State the field's sort (`@x: Nat`), so that a bad value faults in its sender, or `match` it with a type (`n /\\ Int`); or do this before taking the state, or under `try { ... } else { ... }`. A test with `if` will do for a key, a sign, or a divisor that no caller sent. A product needs a literal or a parameter for one side. Emit a stack's `count` in its place.";

  private static final String LOCK_ADVICE =
      "The fault would come again on every call, also before the state is taken. Name the value with `let` and test it, as in `if (0 <= i and i < xs.length())`, `if (m.contains(key))` or `if (b <= a)`, and let the other branch reach the tokens too. Or use `getOrElse`, or `try { ... } else { ... }`. A product needs a literal or a parameter for one side. Emit a stack's `count` in its place.";

  private static final String JOIN_ADVICE =
      "What this call pays or writes in another activation would stand, also with a `try` here. Do both in one, by a join, `for (@all <- seen & @p <- pot)`, or by calling the payer from the body that writes. ";

  private static final String SIGN_ADVICE =
      "It is worked out from an argument that is too low. Correct the argument, or test the value with `if`.";

  private final Flow flow;
  private final Choices choices;
  private final Chances chances;
  private final Stakes stakes;
  private final Hazards callers;
  private final Hazards others;
  private final Hazards answers;
  private final Dealings dealings;
  private final Doubts doubts;
  private final Sizes sizes;
  private final Marks marks;
  private final boolean handlesTokens;
  private final boolean asksOthersToPay;

  private CallerFaults(
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      Entries entries,
      Publishers publishers) {
    Triggers triggers = new Triggers(flow, routes, _ -> false);
    Origins origins = new Origins(flow, routes);
    Custody custody = new Custody(flow, routes);
    this.flow = flow;
    this.choices = new Choices(flow, routes, triggers, custody);
    this.chances = new Chances(flow, routes, shapes, triggers, choices);
    Payouts payouts = new Payouts(flow, routes, custody, triggers, publishers);
    this.stakes = new Stakes(flow, routes, triggers, chances, custody, payouts);
    this.callers = new Hazards(flow, routes, shapes, entries);
    this.others = new Hazards(flow, routes, shapes, entries, entries::isOthers);
    this.answers = new Hazards(flow, routes, shapes, entries, entries::isStrangers);
    this.dealings = new Dealings(flow, routes, entries, origins, publishers);
    this.doubts = new Doubts(flow, routes, others, origins);
    this.sizes = new Sizes(flow, entries, others, origins, triggers);
    this.marks = new Marks(flow, routes, custody, triggers, payouts, choices);
    this.handlesTokens = routes.handleTokens();
    this.asksOthersToPay = payouts.areAskedFor();
  }

  /** Checks a program, given the shape of each route and the type of each import's variable. */
  static void check(
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      IntFunction<ChannelType> imports,
      Publishers publishers) {
    Entries entries = new Entries(flow, routes, shapes, imports);
    if (entries.exist()
        || (routes.handleTokens() && entries.hasAnswers() && Chances.hasLaterWork(flow, routes))) {
      CallerFaults faults = new CallerFaults(flow, routes, shapes, entries, publishers);
      exposed(flow).forEach(faults::check);
      flow.procs.forEach(faults.marks::check);
    } else if (routes.handleTokens() && Chances.hasLaterWork(flow, routes)) {
      exposed(flow)
          .forEach(new CallerFaults(flow, routes, shapes, entries, publishers)::checkAlone);
    }
  }

  private static Stream<Proc> exposed(Flow flow) {
    return flow.procs.stream().filter(it -> !flow.isTried(it) && !Terms.isUnreachable(it));
  }

  /**
   * With no caller the time still varies. Every number has its {@link Ranges}, which judge sizes.
   */
  private void checkAlone(Proc proc) {
    stakes
        .stakeAt(proc)
        .ifPresent(
            what ->
                object(doubts.of(proc).filter(it -> !Doubts.isOverflow(it)), what, LOCK_ADVICE));
  }

  /** Checks the arithmetic and the weights in a program whose flow knows its arguments. */
  static void checkArguments(
      Flow flow, Routes routes, Function<Route, Shape> shapes, Entries entries, Ranges ranges) {
    if (routes.handleTokens()
        && (entries.exist() || flow.procs.stream().anyMatch(CallerFaults::computes))) {
      CallerFaults faults = new CallerFaults(flow, routes, shapes, entries, Publishers.JUDGED);
      for (Proc proc : flow.procs) {
        if (!flow.isTried(proc)) {
          if (computes(proc)) {
            faults.checkArithmetic(proc, ranges);
          }
          if (entries.exist()) {
            faults.checkWeights(proc);
          }
        }
      }
    }
  }

  /** Objects where the proof took an argument's sign on trust, and the argument belies it. */
  static void checkSigns(Flow flow, Routes routes, Entries entries, Predicate<Proc> mayRun) {
    Origins origins = new Origins(flow, routes);
    Hazards others = new Hazards(flow, routes, Route::builtShape, entries, entries::isOthers);
    Doubts trusting =
        new Doubts(flow, routes, others, origins, Numbers.trusting(flow, origins, false));
    Doubts knowing =
        new Doubts(flow, routes, others, origins, Numbers.trusting(flow, origins, true));
    for (Proc proc : exposed(flow).toList()) {
      List<Hazards.Hazard> belied =
          new ArrayList<>(knowing.of(proc).filter(it -> !Doubts.isOverflow(it)).toList());
      if (!belied.isEmpty()) {
        belied.removeAll(trusting.of(proc).toList());
      }
      if (!belied.isEmpty() && mayRun.test(proc)) {
        CallerFaults faults =
            new CallerFaults(flow, routes, Route::builtShape, entries, Publishers.JUDGED);
        faults.stakes.stakeAt(proc).ifPresent(what -> object(belied.stream(), what, SIGN_ADVICE));
        faults.checkForLocks(proc, belied::stream, SIGN_ADVICE);
      }
    }
  }

  private void checkWeights(Proc proc) {
    stakes.stakeAt(proc).ifPresent(it -> object(sizes.tooHeavy(proc), it, Sizes.ADVICE));
    checkForLocks(proc, () -> sizes.tooHeavy(proc), Sizes.ADVICE);
  }

  private static boolean computes(Proc proc) {
    return Terms.parts(proc).stream()
        .anyMatch(it -> it instanceof Expr.Apply apply && Doubts.ARITHMETIC.contains(apply.op()));
  }

  private void checkArithmetic(Proc proc, Ranges ranges) {
    stakes
        .stakeAt(proc)
        .ifPresent(
            what -> {
              object(ranges.productsIn(proc), what, Ranges.PRODUCT_ADVICE);
              object(ranges.sumsIn(proc), what, Ranges.SUM_ADVICE);
            });
    stakes
        .barredAt(proc)
        .ifPresent(
            what -> {
              object(
                  ranges.productsIn(proc).filter(it -> !choices.couldPayLess(it.cause(), proc)),
                  what,
                  Ranges.PRODUCT_ADVICE);
              object(
                  ranges
                      .sumsIn(proc)
                      .filter(
                          it -> !choices.onlyPaysIn(proc) && !wouldBeDeclined(it.cause(), proc)),
                  what,
                  Ranges.SUM_ADVICE);
            });
  }

  /**
   * Whether a sum is a split's amount, whose {@code else} only puts the state back. No stack covers
   * a sum that overflows, and the fault does the same as that {@code else}.
   */
  private boolean wouldBeDeclined(Expr sum, Proc proc) {
    return proc instanceof Proc.Split split
        && split.amount().equals(sum)
        && split.tooFew() instanceof Proc.Send back
        && flow.nesting().takers(back).stream()
            .limit(1)
            .flatMap(it -> it.binds().stream())
            .filter(
                it ->
                    it.channel().equals(back.channel())
                        && it.patterns().size() == back.arguments().size())
            .anyMatch(
                taken ->
                    IntStream.range(0, back.arguments().size())
                        .allMatch(
                            i -> {
                              Expr sent = back.arguments().get(i);
                              return Terms.fieldOf(
                                      sent.equals(new Expr.Var(split.slot()))
                                          ? split.stack()
                                          : sent,
                                      taken)
                                  == i;
                            }));
  }

  private void check(Proc proc) {
    stakes.heldAt(proc).ifPresent(what -> object(callers.of(proc).stream(), what, ADVICE));
    if (!handlesTokens && !(asksOthersToPay && stakes.followsAPayment(proc))) {
      return;
    }
    stakes
        .heldAt(proc)
        .ifPresent(what -> object(dealings.ofItems(proc), what, Dealings.ITEMS_ADVICE));
    stakes
        .stakeAt(proc)
        .ifPresent(
            what -> {
              String first = stakes.followsAPayment(proc) ? JOIN_ADVICE : "";
              object(dealings.of(proc), what, first + Dealings.ADVICE);
              object(
                  others.of(proc).stream().filter(it -> !dealings.picksATrustedName(it, proc)),
                  what,
                  first + ADVICE);
              object(
                  sizes.of(proc, stakes.losesStateWithTokens(proc)).stream(),
                  what,
                  first + Sizes.ADVICE);
              object(doubts.of(proc), what, first + ADVICE);
            });
    // A caller whose own return channel fails it can call again with another.
    if (!(proc instanceof Proc.Send send) || chances.comesAgain(send.channel(), proc)) {
      checkForLocks(proc, () -> dealings.of(proc), Dealings.ADVICE);
    }
    checkForLocks(proc, () -> sizes.of(proc, false).stream(), Sizes.ADVICE);
    checkForLocks(proc, () -> doubts.of(proc).filter(it -> !isLeftToRanges(it, proc)), LOCK_ADVICE);
    checkForLocks(
        proc,
        () -> answers.of(proc).stream().filter(it -> !dealings.picksATrustedName(it, proc)),
        ADVICE);
  }

  /** A party's share may be multiplied by the time, if the {@link Ranges} find that it fits. */
  private boolean isLeftToRanges(Hazards.Hazard doubt, Proc proc) {
    return doubt.cause() instanceof Expr.Apply product
        && product.op() == Op.MULTIPLY
        && product.at() == doubt.at()
        && choices.bearOn(product, proc);
  }

  private void checkForLocks(Proc proc, Supplier<Stream<Hazards.Hazard>> hazards, String advice) {
    stakes
        .barredAt(proc)
        .ifPresent(
            what ->
                object(
                    hazards.get().filter(it -> chances.comesAgain(it.cause(), proc)),
                    what,
                    advice));
  }

  private static void object(Stream<Hazards.Hazard> found, String held, String advice) {
    Optional<Hazards.Hazard> hazard = found.findFirst();
    if (hazard.isPresent()) {
      throw new Objection(
          "caller-can-fault",
          hazard.get().at(),
          "a caller can make this fault while it holds %s: %s".formatted(held, hazard.get().how()),
          advice + " To accept the risk, add --allow-faults.");
    }
  }
}
