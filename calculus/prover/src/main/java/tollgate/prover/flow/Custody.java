package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;

/**
 * The state that each process has in hand.
 *
 * <p>State is a message taken from a private name that outlives the call. It is held until an
 * activation sends on that name again, and whatever that activation sets off before then holds it
 * too. A caller's own message is not state: if its contract faults, it just bounces.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Custody {
  /**
   * What a place in the code answers for.
   *
   * @param held the routes of the state, or of the stacks, in hand
   * @param earlier those of them that an earlier activation took, which a fault does not put back
   * @param returned those that this activation sends on, whichever way it goes from here
   * @param local the names made since the call began
   */
  public record Place(Set<Route> held, Set<Route> earlier, Set<Route> returned, Set<Value> local) {
    static final Place EMPTY = new Place(Set.of(), Set.of(), Set.of(), Set.of());

    Place inner(Set<Route> taken, Set<Route> handed) {
      Set<Route> before = stillHeld();
      before.addAll(handed);
      Set<Route> all = new LinkedHashSet<>(taken);
      all.addAll(before);
      return new Place(all, before, Set.of(), local);
    }

    public Set<Route> stillHeld() {
      Set<Route> rest = new LinkedHashSet<>(held);
      rest.removeAll(returned);
      return rest;
    }
  }

  private final Flow flow;
  private final Routes routes;
  private final IdentityHashMap<Proc, Place> places = new IdentityHashMap<>();

  /** What the senders on each route, and the code that runs each quote, may be holding. */
  private final IdentityHashMap<Object, Set<Route>> handedOn = new IdentityHashMap<>();

  /** The routes whose messages outlive a call. */
  private final Set<Route> state = new HashSet<>();

  private boolean hasGrown = true;

  /** Outside every contract, where a new name outlives all calls. */
  private boolean isAtRoot = true;

  public Custody(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    while (hasGrown) {
      hasGrown = false;
      walk(flow.draft.body(), Place.EMPTY);
    }
  }

  public Place at(Proc proc) {
    return places.getOrDefault(proc, Place.EMPTY);
  }

  public boolean isState(Route route) {
    return state.contains(route);
  }

  /** Whether each receive is on a name of its own call's. One helper may answer on several. */
  public boolean isAnswer(Route route) {
    return route.listeners.stream()
        .allMatch(
            it ->
                at(it.receive()).local().containsAll(flow.values(it.bind().channel()))
                    && flow.nesting().takers(it.receive()).stream()
                        .anyMatch(Proc.Receive::persistent));
  }

  /** State does, and so does what is only peeked at. */
  public boolean outlastsACall(Route route) {
    return isState(route) || route.binds().stream().anyMatch(Proc.Bind::peek);
  }

  private void walk(Proc proc, Place place) {
    places.put(proc, place);
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Quote quote) {
        walk(
            quote.body().proc(),
            new Place(Set.of(), Set.of(), Set.of(), place.local())
                .inner(Set.of(), handedOn(quote)));
      }
    }
    switch (proc) {
      case Proc.Par par -> {
        Set<Route> returned = new HashSet<>(place.returned());
        sentBy(par).forEach(it -> returned.add(routes.of(it)));
        Place beside = new Place(place.held(), place.earlier(), returned, place.local());
        par.parts().forEach(part -> walk(part, beside));
      }
      case Proc.New fresh -> {
        Set<Value> local = new HashSet<>(place.local());
        local.add(new Value.Name(fresh.slot()));
        walk(fresh.body(), new Place(place.held(), place.earlier(), place.returned(), local));
      }
      case Proc.Send send -> {
        Set<Route> handed = place.stillHeld();
        // A built program has no Par around a lone send, to count it as put back.
        if (isState(routes.of(send)) && !isAnotherEntry(send)) {
          handed.remove(routes.of(send));
        }
        hasGrown |= handedOn(routes.of(send)).addAll(handed);
      }
      case Proc.Eval eval ->
          flow.quotes(eval.code())
              .forEach(it -> hasGrown |= handedOn(it).addAll(place.stillHeld()));
      case Proc.Receive receive -> receive(receive, place);
      case Proc.Fund fund -> {
        walk(fund.body().proc(), place.inner(Set.of(), Set.of()));
        walk(fund.otherwise(), place);
      }
      default -> Terms.children(proc).forEach(child -> walk(child, place));
    }
  }

  /** What a process sends whichever way it goes, but for entries beside the one in hand. */
  public List<Proc.Send> sentBy(Proc proc) {
    if (proc instanceof Proc.Par || proc instanceof Proc.New) {
      return Terms.children(proc).stream().flatMap(it -> sentBy(it).stream()).toList();
    }
    return proc instanceof Proc.Send send && !isAnotherEntry(send) ? List.of(send) : List.of();
  }

  /** Whether each entry in hand was taken by its key, and this message has another. */
  private boolean isAnotherEntry(Proc.Send send) {
    boolean holdsAny = false;
    for (Proc.Receive taker : flow.nesting().takers(send)) {
      for (Proc.Bind bind : taker.binds()) {
        if (!bind.peek() && routes.of(bind) == routes.of(send)) {
          // A literal that changes is a phase, unless the body goes on to take a second message.
          boolean takesMore =
              routes.of(send).receives().stream()
                  .anyMatch(
                      it -> flow.nesting().takers(it).stream().anyMatch(outer -> outer == taker));
          if (!differ(bind.patterns(), send.arguments(), takesMore)) {
            return false;
          }
          holdsAny = true;
        }
      }
    }
    return holdsAny;
  }

  /** Whether a value is what a bind took in a field. */
  public boolean isAsTaken(Expr sent, Proc.Bind taken, int field) {
    Expr key = Terms.matched(taken.patterns().get(field));
    return Terms.fieldOf(flow.nesting().resolve(sent), taken) == field
        || (key != null && flow.nesting().isSame(key, sent));
  }

  public boolean differ(List<Pattern> keys, List<Expr> sent, boolean countsLiterals) {
    return IntStream.range(0, Math.min(keys.size(), sent.size()))
        .anyMatch(i -> differs(keys.get(i), sent.get(i), countsLiterals));
  }

  private boolean differs(Pattern key, Expr sent, boolean countsLiterals) {
    return switch (key) {
      case Pattern.Same same -> !flow.nesting().isSame(new Expr.Var(same.slot()), sent);
      case Pattern.Literal(Data value) ->
          countsLiterals && !flow.nesting().isSame(new Expr.Const(value), sent);
      case Pattern.And(Pattern left, Pattern right) ->
          differs(left, sent, countsLiterals) || differs(right, sent, countsLiterals);
      case Pattern.Compound compound ->
          flow.nesting().resolve(sent) instanceof Expr.Apply made
              && made.op().name().equals(compound.form().name())
              && differ(compound.items(), made.operands(), countsLiterals);
      default -> false;
    };
  }

  /**
   * Whether a call has sent a message of its own on a route, to take the older of that and any
   * other. What a fault or a declined debit puts back would come behind the one that is left.
   */
  public boolean hasAStandIn(Proc.Receive receive, Route route) {
    return !standInsFor(receive, route).isEmpty();
  }

  public List<Proc.Send> standInsFor(Proc.Receive receive, Route route) {
    List<Proc.Send> found = new ArrayList<>();
    List<Nesting.Step> around = flow.nesting().around(receive);
    for (Nesting.Step step : around) {
      if (step.taker() != null && step.taker().persistent()) {
        break;
      }
      if (step.around() instanceof Proc.Par par && !flow.nesting().takers(par).isEmpty()) {
        boolean isInHand = at(par).held().contains(route);
        Terms.forEachInActivation(
            par,
            it -> {
              if (it instanceof Proc.Send send
                  && routes.of(send) == route
                  && !isAnAlternative(send, around)
                  && (!isInHand || isAnotherEntry(send))) {
                found.add(send);
              }
            });
      }
    }
    return found;
  }

  /** Whether a send is in another branch of a choice on the way to some process. */
  private boolean isAnAlternative(Proc.Send send, List<Nesting.Step> way) {
    return flow.nesting().around(send).stream()
        .filter(it -> !(it.around() instanceof Proc.Par))
        .anyMatch(
            it ->
                way.stream()
                    .anyMatch(own -> own.around() == it.around() && own.branch() != it.branch()));
  }

  private Set<Route> handedOn(Object routeOrQuote) {
    return handedOn.computeIfAbsent(routeOrQuote, _ -> new LinkedHashSet<>());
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
      boolean bringsStack = route.sorts.contains(Sort.Basic.STACK) && !route.sends.isEmpty();
      if (isPrivate && (isState || bringsStack)) {
        taken.add(route);
      }
      if (isPrivate && isState) {
        state.add(route);
      }
      boolean isJoinsCall =
          receive.persistent()
              && route.sends.stream()
                  .noneMatch(
                      it -> flow.nesting().takers(it).stream().anyMatch(taker -> taker == receive));
      handed.addAll(isState && !isJoinsCall ? Set.of() : handedOn(route));
      if (isPrivate && isState && hasAStandIn(receive, route)) {
        handed.add(route);
      }
    }
    boolean wasAtRoot = isAtRoot;
    isAtRoot &= !receive.persistent();
    walk(receive.body().proc(), (receive.persistent() ? Place.EMPTY : place).inner(taken, handed));
    isAtRoot = wasAtRoot;
    if (receive.deadline() != null) {
      walk(receive.deadline().otherwise(), place.inner(Set.of(), Set.of()));
    }
  }
}
