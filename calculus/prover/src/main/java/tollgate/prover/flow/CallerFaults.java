package tollgate.prover.flow;

import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import tollgate.kernel.ChannelType;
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
 * <p>A fault puts back the messages of its own activation. Where that is all that is in hand, only
 * the {@link Hazards} of a caller's own values count. Where more is <b>at stake</b> in a program
 * that handles tokens, so do sizes and every one of the {@link Doubts}.
 */
public final class CallerFaults {
  private static final String ADVICE =
      "State the field's sort (`@x: Nat`), so that a bad value faults in its sender; or do this before taking the state, or under `try { ... } else { ... }`. For a count, a length, a key or a value in the state, a test with `if` will do. To accept the risk, prove with --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Hazards hazards;
  private final Doubts doubts;
  private final boolean handlesTokens;
  private final IdentityHashMap<Proc, Optional<String>> captured = new IdentityHashMap<>();

  private CallerFaults(Flow flow, Routes routes, Hazards hazards) {
    this.flow = flow;
    this.routes = routes;
    this.custody = new Custody(flow, routes);
    this.triggers = new Triggers(flow, routes, _ -> false);
    this.hazards = hazards;
    this.doubts = new Doubts(flow, routes, hazards, triggers);
    this.handlesTokens = routes.handleTokens();
  }

  /** Checks a program, given the shape of each route and the type of each import's variable. */
  public static void check(
      Flow flow, Routes routes, Function<Route, Shape> shapes, IntFunction<ChannelType> imports) {
    Entries entries = new Entries(flow, routes, shapes, imports);
    if (entries.exist()) {
      CallerFaults faults =
          new CallerFaults(flow, routes, new Hazards(flow, routes, shapes, entries));
      flow.procs.stream()
          .filter(it -> !flow.isTried(it) && !Terms.isUnreachable(it))
          .forEach(faults::check);
    }
  }

  private void check(Proc proc) {
    Custody.Place place = custody.at(proc);
    place.held().stream().findFirst().ifPresent(it -> object(hazards.of(proc), taken(it)));
    if (!handlesTokens) {
      return;
    }
    Set<Route> lost = isOnlyChance(proc) ? place.held() : place.earlier();
    Optional<Route> tokens =
        lost.stream().filter(it -> custody.isState(it) && holdsTokens(it)).findFirst();
    Optional<String> stake =
        tokens
            .or(() -> lost.stream().findFirst())
            .map(CallerFaults::taken)
            .or(() -> othersStack(proc));
    stake.ifPresent(
        what -> {
          object(hazards.of(proc), what);
          object(hazards.ofSize(proc, tokens.isPresent(), doubts::addsWithCalls), what);
          object(doubts.of(proc), what);
        });
  }

  private boolean holdsTokens(Route route) {
    return route.sorts.contains(Sort.Basic.STACK)
        || route.sends.stream()
            .flatMap(it -> flow.within(it.arguments()).stream())
            .anyMatch(flow::isBox);
  }

  /**
   * Whether no call can set it off again once a fault has put the state back. A timer rings once.
   */
  private boolean isOnlyChance(Proc proc) {
    for (Proc.Receive taker : flow.nesting().takers(proc)) {
      List<Route> taken = taker.binds().stream().map(routes::of).toList();
      if (taker.persistent()) {
        return triggers.outsideCalls(taker).isEmpty()
            && triggers.privateCalls(taker).stream()
                .flatMap(it -> routes.of(it).sends.stream())
                .noneMatch(it -> it.timeMs() == null && triggers.isForOthers(it));
      }
      if (taken.stream()
          .anyMatch(
              it ->
                  !it.sends.isEmpty()
                      && it.sends.stream().allMatch(send -> send.timeMs() != null))) {
        return true;
      }
    }
    return true;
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

  private static void object(Optional<Hazards.Hazard> hazard, String held) {
    if (hazard.isPresent()) {
      throw new Objection(
          "caller-can-fault",
          hazard.get().at(),
          "a caller can make this fault while it holds %s: %s".formatted(held, hazard.get().how()),
          ADVICE);
    }
  }
}
