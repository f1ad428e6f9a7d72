package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects to code that a caller's input can make fault while it holds state or a stack. A fault
 * costs no tokens that were not prepaid, but it may drop the state or send someone's stack home.
 *
 * <p>A fault puts back the messages of its own activation. Where that is all that is in hand, the
 * {@link Hazards} of a caller's own values count. Where more is <b>at stake</b> in a program that
 * handles tokens, so do those of any other deployment's values, the {@link Sizes} and the {@link
 * Doubts}. Those two also count where state with tokens goes back, if the state alone causes the
 * fault, or if a payout must add to it: the fault would come again on every call.
 */
public final class CallerFaults {
  private static final String ADVICE =
      "State the field's sort (`@x: Nat`), so that a bad value faults in its sender, or `match` it with a type (`n /\\ Int`); or do this before taking the state, or under `try { ... } else { ... }`. For a number or a key, a test with `if` will do, and for the size of a text a test such as `note.length() <= 1000`. Emit a long list by itself, and a stack's `count` in its place. Keep what callers add to in one message for each entry, or in events. To accept the risk, prove with --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Chances chances;
  private final Hazards callers;
  private final Hazards others;
  private final Doubts doubts;
  private final Sizes sizes;
  private final boolean handlesTokens;
  private final IdentityHashMap<Proc, Optional<String>> captured = new IdentityHashMap<>();

  private CallerFaults(Flow flow, Routes routes, Function<Route, Shape> shapes, Entries entries) {
    this.flow = flow;
    this.routes = routes;
    this.custody = new Custody(flow, routes);
    this.triggers = new Triggers(flow, routes, _ -> false);
    this.chances = new Chances(flow, routes, shapes, triggers);
    this.callers = new Hazards(flow, routes, shapes, entries);
    this.others = new Hazards(flow, routes, shapes, entries, entries::isOthers);
    this.doubts = new Doubts(flow, routes, others, triggers);
    this.sizes = new Sizes(flow, routes, entries, others, doubts::addsWithCalls);
    this.handlesTokens = routes.handleTokens();
  }

  /** Checks a program, given the shape of each route and the type of each import's variable. */
  public static void check(
      Flow flow, Routes routes, Function<Route, Shape> shapes, IntFunction<ChannelType> imports) {
    Entries entries = new Entries(flow, routes, shapes, imports);
    if (entries.exist()
        || (routes.handleTokens() && entries.hasAnswers() && Chances.hasLaterWork(flow, routes))) {
      CallerFaults faults = new CallerFaults(flow, routes, shapes, entries);
      flow.procs.stream()
          .filter(it -> !flow.isTried(it) && !Terms.isUnreachable(it))
          .forEach(faults::check);
    }
  }

  /** Checks the products in a program whose flow knows its arguments. */
  static void checkProducts(
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      Entries entries,
      LongSupplier supply) {
    if (entries.exist() && routes.handleTokens() && flow.uses(Op.MULTIPLY)) {
      CallerFaults faults = new CallerFaults(flow, routes, shapes, entries);
      Products products = new Products(flow, routes, supply);
      for (Proc proc : flow.procs) {
        if (!flow.isTried(proc)) {
          faults.stakeAt(proc).ifPresent(what -> object(products.of(proc), what));
          faults.checkForLocks(proc, () -> products.of(proc));
        }
      }
    }
  }

  private void check(Proc proc) {
    Set<Route> held = custody.at(proc).held();
    held.stream().findFirst().ifPresent(it -> object(callers.of(proc).stream(), taken(it)));
    if (!handlesTokens) {
      return;
    }
    stakeAt(proc)
        .ifPresent(
            what -> {
              object(others.of(proc).stream().filter(it -> !picksAnAnsweredName(it, proc)), what);
              object(sizes.of(proc, withTokens(lostAt(proc)).isPresent()).stream(), what);
              object(doubts.of(proc), what);
            });
    checkForLocks(proc, () -> Stream.concat(sizes.of(proc, false).stream(), doubts.of(proc)));
  }

  /** A program that hands back the name to send on is trusted with that, also inside a value. */
  private boolean picksAnAnsweredName(Hazards.Hazard hazard, Proc proc) {
    List<Expr> name = new ArrayList<>();
    if (proc instanceof Proc.Send send) {
      Terms.forEachPart(send.channel(), name::add);
    }
    return name.stream()
            .anyMatch(
                it ->
                    Part.isRead(it)
                        && ((Expr.Apply) it).operands().getFirst().equals(hazard.cause()))
        && !callers.isCallers(hazard.cause());
  }

  /** An upgrade's body locks nothing for ever, since its publisher can replace it. */
  private void checkForLocks(Proc proc, Supplier<Stream<Hazards.Hazard>> hazards) {
    withTokens(custody.at(proc).held())
        .filter(
            _ ->
                flow.nesting().takers(proc).stream()
                    .allMatch(it -> flow.successions().callerOf(it) == null))
        .ifPresent(
            state ->
                object(
                    hazards.get().filter(it -> chances.comesAgain(it.cause(), proc)),
                    taken(state)));
  }

  /** What a fault would lose. */
  private Optional<String> stakeAt(Proc proc) {
    Set<Route> lost = lostAt(proc);
    return withTokens(lost)
        .map(CallerFaults::taken)
        .or(() -> othersStack(proc))
        .or(() -> lost.stream().findFirst().map(CallerFaults::taken));
  }

  private Set<Route> lostAt(Proc proc) {
    Custody.Place place = custody.at(proc);
    if (chances.isOnlyChance(proc)) {
      return place.held();
    }
    Set<Route> lost = new LinkedHashSet<>(place.earlier());
    for (Route route : place.held()) {
      if (custody.isState(route)
          ? !chances.goesBack(route, proc)
          : bringsOthersTokens(route, new HashSet<>())) {
        lost.add(route);
      }
    }
    return lost;
  }

  /** Whether a private call may carry tokens that are not its caller's own. They would bounce. */
  private boolean bringsOthersTokens(Route call, Set<Route> seen) {
    return seen.add(call)
        && call.sends.stream()
            .anyMatch(
                send ->
                    othersStack(send).isPresent()
                        || withTokens(custody.at(send).held()).isPresent()
                        || custody.at(send).held().stream()
                            .anyMatch(it -> !custody.isState(it) && bringsOthersTokens(it, seen)));
  }

  private Optional<Route> withTokens(Set<Route> held) {
    return held.stream().filter(it -> custody.isState(it) && holdsTokens(it)).findFirst();
  }

  private boolean holdsTokens(Route route) {
    return route.sorts.contains(Sort.Basic.STACK)
        || route.sends.stream()
            .flatMap(it -> flow.within(it.arguments()).stream())
            .anyMatch(flow::isBox);
  }

  /** A stack that the activation captured, unless it can only be the present caller's own. */
  private Optional<String> othersStack(Proc proc) {
    return flow.nesting().around(proc).stream()
        .filter(it -> it.quote() == null && it.around() instanceof Proc.Receive)
        .findFirst()
        .flatMap(
            it ->
                captured.computeIfAbsent(
                    Terms.children(it.around()).get(it.branch()),
                    body -> othersStack((Proc.Receive) it.around(), body)));
  }

  private Optional<String> othersStack(Proc.Receive receive, Proc body) {
    Set<Integer> stacks = new LinkedHashSet<>();
    Terms.forEachUse(body, stacks::add);
    stacks.removeIf(it -> !routes.isStack(it));
    Terms.forEachProc(receive, inner -> stacks.removeAll(Terms.bound(inner)));
    boolean hasPassedACall = triggers.takesOthersMessages(receive);
    for (Nesting.Step step : flow.nesting().around(receive)) {
      Proc.Receive taker = step.taker();
      if (taker != null && !hasPassedACall && triggers.takesOthersMessages(taker)) {
        // What is bound from this call on is its caller's. What is bound before is another's.
        Terms.forEachProc(taker, inner -> stacks.removeAll(Terms.bound(inner)));
        break;
      }
    }
    return stacks.stream().findFirst().map(it -> "`" + flow.draft.variables().name(it) + "`");
  }

  private static String taken(Route route) {
    return "what it took from `" + route.name() + "`";
  }

  private static void object(Stream<Hazards.Hazard> found, String held) {
    Optional<Hazards.Hazard> hazard = found.findFirst();
    if (hazard.isPresent()) {
      throw new Objection(
          "caller-can-fault",
          hazard.get().at(),
          "a caller can make this fault while it holds %s: %s".formatted(held, hazard.get().how()),
          ADVICE);
    }
  }
}
