package tollgate.prover.flow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects to code that a caller's input can make fault while it holds state or a stack. A fault
 * costs no tokens that were not prepaid, but it may drop the state or send someone's stack home.
 *
 * <p>State is a message taken from a private name that outlives the call. It is held until an
 * activation sends on that name again, and whatever that activation sets off before then holds it
 * too. A caller's own message is not state: if its contract faults, it just bounces.
 */
public final class CallerFaults {
  /**
   * What a place in the code answers for.
   *
   * @param held the routes of the state, or of the stacks, in hand
   * @param earlier those of them that an earlier activation took, which a fault does not put back
   * @param returned those that this activation sends on, whichever way it goes from here
   * @param local the names made since the call began
   */
  private record Place(
      Set<Route> held, Set<Route> earlier, Set<Route> returned, Set<Value> local, boolean isTried) {
    static final Place EMPTY = new Place(Set.of(), Set.of(), Set.of(), Set.of(), false);

    Place inner(Set<Route> taken, Set<Route> handed) {
      Set<Route> before = stillHeld();
      before.addAll(handed);
      Set<Route> all = new LinkedHashSet<>(taken);
      all.addAll(before);
      return new Place(all, before, Set.of(), local, false);
    }

    Place with(Set<Route> sent, Set<Value> names, boolean tried) {
      return new Place(held, earlier, sent, names, tried);
    }

    Set<Route> stillHeld() {
      Set<Route> rest = new LinkedHashSet<>(held);
      rest.removeAll(returned);
      return rest;
    }
  }

  private final Flow flow;
  private final Routes routes;
  private final Hazards hazards;

  /** What the senders on each route may be holding. */
  private final Map<Route, Set<Route>> handedOn = new HashMap<>();

  /** The routes of state that has tokens in it. */
  private final Set<Route> holdingTokens = new HashSet<>();

  private boolean hasGrown;

  /** Outside every contract, where a new name outlives all calls. */
  private boolean isAtRoot = true;

  private CallerFaults(Flow flow, Routes routes, Function<Route, Shape> shapes) {
    this.flow = flow;
    this.routes = routes;
    this.hazards = new Hazards(flow, routes, shapes);
  }

  public static void check(Flow flow, Routes routes, Function<Route, Shape> shapes) {
    CallerFaults faults = new CallerFaults(flow, routes, shapes);
    faults.hasGrown = !flow.published.isEmpty();
    while (faults.hasGrown) {
      faults.hasGrown = false;
      faults.walk(flow.draft.body(), Place.EMPTY);
    }
  }

  private void walk(Proc proc, Place place) {
    if (!place.held().isEmpty() && !place.isTried()) {
      hazards.of(proc).ifPresent(hazard -> object(hazard, place.held().iterator().next()));
      place.earlier().stream()
          .filter(holdingTokens::contains)
          .findFirst()
          .ifPresent(state -> hazards.ofSize(proc).ifPresent(hazard -> object(hazard, state)));
    }
    switch (proc) {
      case Proc.Par par -> {
        Set<Route> returned = new HashSet<>(place.returned());
        addSent(par, returned);
        Place beside = place.with(returned, place.local(), place.isTried());
        par.parts().forEach(part -> walk(part, beside));
      }
      case Proc.New fresh -> {
        Set<Value> local = new HashSet<>(place.local());
        local.add(new Value.Name(fresh.slot()));
        walk(fresh.body(), place.with(place.returned(), local, place.isTried()));
      }
      case Proc.Send send -> hasGrown |= handedOn(routes.of(send)).addAll(place.stillHeld());
      case Proc.Receive receive -> receive(receive, place);
      case Proc.Fund fund -> {
        walk(fund.body().proc(), place.inner(Set.of(), Set.of()));
        walk(fund.otherwise(), place);
      }
      case Proc.Try attempt -> {
        walk(attempt.attempt(), place.with(place.returned(), place.local(), true));
        walk(attempt.otherwise(), place);
      }
      default -> Terms.children(proc).forEach(child -> walk(child, place));
    }
  }

  private void addSent(Proc proc, Set<Route> sent) {
    if (proc instanceof Proc.Send send) {
      sent.add(routes.of(send));
    } else if (proc instanceof Proc.Par || proc instanceof Proc.New) {
      Terms.children(proc).forEach(child -> addSent(child, sent));
    }
  }

  private Set<Route> handedOn(Route route) {
    return handedOn.computeIfAbsent(route, _ -> new LinkedHashSet<>());
  }

  private void receive(Proc.Receive receive, Place place) {
    Set<Route> taken = new LinkedHashSet<>();
    Set<Route> handed = new LinkedHashSet<>();
    for (Proc.Bind bind : receive.binds()) {
      Route route = routes.of(bind);
      boolean isPrivate = route.channels.stream().noneMatch(flow.published::contains);
      boolean isCall = receive.persistent() && receive.binds().size() == 1;
      boolean isOwnReply = !isAtRoot && place.local().containsAll(route.channels);
      boolean isState = !isCall && !isOwnReply && !bind.peek() && !route.sends.isEmpty();
      if (isPrivate && (isState || route.sorts.contains(Sort.Basic.STACK))) {
        taken.add(route);
      }
      if (isPrivate && isState && route.sorts.contains(Sort.Basic.STACK)) {
        hasGrown |= holdingTokens.add(route);
      }
      handed.addAll(isState ? Set.of() : handedOn(route));
    }
    boolean wasAtRoot = isAtRoot;
    isAtRoot &= !receive.persistent();
    walk(receive.body().proc(), (receive.persistent() ? Place.EMPTY : place).inner(taken, handed));
    isAtRoot = wasAtRoot;
    if (receive.deadline() != null) {
      walk(receive.deadline().otherwise(), place.inner(Set.of(), Set.of()));
    }
  }

  private static void object(Hazards.Hazard hazard, Route held) {
    throw new Objection(
        "caller-can-fault",
        hazard.at(),
        "a caller can make this fault while it holds what it took from `%s`: %s"
            .formatted(held.name(), hazard.how()),
        "State the field's sort (`@x: Nat`), so that a bad value faults in its sender; or do this"
            + " before taking the state, or under `try { ... } else { ... }`. To accept the risk,"
            + " prove with --allow-faults.");
  }
}
