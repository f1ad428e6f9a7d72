package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Origins.Site;

/**
 * Objects to an {@code else} that takes its message not to exist, and so adds it or pays, if it may
 * run in a gap: while a call has that message in hand, or has yet to add it.
 *
 * <p>The machine holds the {@code else} of {@code until now()} for a call that is at work, but not
 * for one that waits. It holds a later deadline only for the first body of a receive whose own
 * {@code else} at once sends on its name. A gap does no harm if both sides hold one turn.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Gaps {
  private static final String TIMEOUT_ADVICE =
      "A timeout does not show that a message is missing. Write `until now()`, or keep the timeout and ask again with `until now()` in its `else`. To accept the risk, add --allow-faults.";

  private static final String WAIT_ADVICE =
      "Put the message back, or add it, before this wait, and take it again afterwards: a field can mark it as busy. A call that needs two entries takes a turn first, as all that use them must, and learns that one is missing as examples/large/registry.rho does. To accept the risk, add --allow-faults.";

  /** A body that has taken a message, or an {@code else} that has found none. */
  private record Holder(Flow.Listener listener, boolean hasTaken, List<Proc> owing) {}

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Payouts payouts;
  private final Choices choices;
  private final Origins origins;

  Gaps(Flow flow, Routes routes, Custody custody, Triggers triggers, Publishers publishers) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.payouts = new Payouts(flow, routes, custody, triggers, publishers);
    this.choices = new Choices(flow, routes, triggers, custody);
    this.origins = new Origins(flow, routes);
  }

  /** Checks one bind of a receive that has a deadline. */
  void check(Flow.Listener asker) {
    Route route = routes.of(asker.bind());
    List<Proc> otherwise =
        sequels.of(Terms.children(asker.receive()).subList(1, 2), it -> asksAgain(it, asker));
    boolean adds = otherwise.stream().anyMatch(it -> adds(it, asker));
    if (!custody.outlastsACall(route) || !(adds || otherwise.stream().anyMatch(this::pays))) {
      return;
    }
    List<Holder> holders = holdersOf(route);
    List<Holder> lenders =
        holders.stream().filter(it -> it.hasTaken() && leadsTo(it.owing(), asker)).toList();
    // A message that is used up by whoever finds it stands for nothing that lasts.
    if (lenders.isEmpty() && route.binds().stream().noneMatch(Proc.Bind::peek)) {
      return;
    }
    if (Absences.isALookUp(flow, asker.receive())) {
      holders.forEach(it -> checkWaits(it, asker));
    } else if ((adds ? holders : lenders).stream().anyMatch(it -> outlasts(it, asker, adds))
        || (adds && (asker.receive().binds().size() > 1 || !routes.isClosed(route)))) {
      throw new Objection(
          "caller-can-fault",
          asker.receive().at(),
          "this `else` %s, but its time may run out while another call has the message of `%s` in hand, or has yet to add it"
              .formatted(adds ? "adds what its `for` waits for" : "pays", route.name()),
          TIMEOUT_ADVICE);
    }
  }

  private List<Holder> holdersOf(Route route) {
    List<Holder> holders = new ArrayList<>();
    for (Flow.Listener it : route.listeners) {
      List<Proc> branches = Terms.children(it.receive());
      for (int i = it.bind().peek() ? 1 : 0; i < branches.size(); i++) {
        List<Proc> owing =
            sequels.of(
                branches.subList(i, i + 1), next -> asksAgain(next, it) || returns(next, route));
        holders.add(
            new Holder(it, i == 0, owing.stream().filter(each -> !asksAgain(each, it)).toList()));
      }
    }
    return holders;
  }

  /** What follows a process, up to where the holder takes the message anew. */
  private List<Proc> restOf(Holder holder, Proc proc) {
    return sequels.of(List.of(proc), it -> asksAgain(it, holder.listener()));
  }

  /** Whether a holder may keep the message past a later deadline. */
  private boolean outlasts(Holder holder, Flow.Listener asker, boolean countsItsFirstBody) {
    Route route = routes.of(asker.bind());
    boolean isAwaited = fillsAtOnce(asker) && fillsAtOnce(holder.listener());
    for (Proc proc : holder.owing()) {
      Custody.Place place = custody.at(proc);
      boolean isAGap =
          returns(proc, route)
              ? countsItsFirstBody && !isAwaited && !sharesATurn(place.held(), asker)
              : (proc instanceof Proc.Receive
                      || proc instanceof Proc.Send
                      || proc instanceof Proc.Eval)
                  && !sharesATurn(place.stillHeld(), asker);
      if (isAGap && leadsTo(restOf(holder, proc), asker)) {
        return true;
      }
    }
    return false;
  }

  private boolean fillsAtOnce(Flow.Listener listener) {
    List<Proc> first = new ArrayList<>();
    Proc.Deadline deadline = listener.receive().deadline();
    if (deadline != null && listener.receive().binds().size() == 1) {
      Terms.forEachInActivation(deadline.otherwise(), first::add);
    }
    return leadsTo(first, listener);
  }

  private void checkWaits(Holder holder, Flow.Listener asker) {
    for (Proc proc : holder.owing()) {
      if (mayStall(proc, holder.listener())
          && !sharesATurn(custody.at(proc).stillHeld(), asker)
          && restOf(holder, proc).stream().anyMatch(it -> isOwed(it, proc, asker))) {
        throw new Objection(
            "caller-can-fault",
            proc instanceof Proc.Send timer ? timer.at() : ((Proc.Receive) proc).at(),
            "while this waits, an `until now()` may find a message of `%s` missing which is in hand, or has yet to be added"
                .formatted(routes.of(asker.bind()).name()),
            WAIT_ADVICE);
      }
    }
  }

  /** Whether a process sends the asker's message, other than one that a wait itself looks for. */
  private boolean isOwed(Proc later, Proc wait, Flow.Listener asker) {
    return later instanceof Proc.Send send
        && isFor(send, asker)
        && !(wait instanceof Proc.Receive receive
            && receive.binds().stream()
                .filter(it -> routes.of(it) == routes.of(send))
                .anyMatch(it -> !custody.differ(it.patterns(), send.arguments(), true)));
  }

  /** Whether it may wait for a time, another program or another call. */
  private boolean mayStall(Proc proc, Flow.Listener holder) {
    if (!(proc instanceof Proc.Receive wait)) {
      return proc instanceof Proc.Send send && send.timeMs() != null;
    }
    return !wait.persistent()
        && (wait.deadline() != null
            || wait.binds().stream().anyMatch(it -> mayNotCome(it, wait, holder.bind())));
  }

  private boolean mayNotCome(Proc.Bind bind, Proc.Receive wait, Proc.Bind held) {
    Route route = routes.of(bind);
    if (route.sends.isEmpty()) {
      return flow.successions().keeperOf(route) == null;
    }
    if (route.sends.stream().anyMatch(it -> it.timeMs() != null)) {
      return true;
    }
    if (custody.at(wait).local().containsAll(route.channels) || custody.hasAStandIn(wait, route)) {
      return false;
    }
    // The program answers for a key that it has stored, and for the key of what is in hand.
    List<Expr> keys = Absences.keysOf(bind);
    return keys.isEmpty()
        ? flow.successions().keeperOf(route) == null
            && route.sends.stream().noneMatch(it -> comesFirst(it, wait))
        : keys.stream().anyMatch(it -> choices.bearOn(it, wait) && !isAKeyOf(held, it, wait));
  }

  /** Whether a send is made before any call that leads to a wait, as the first state is. */
  private boolean comesFirst(Proc.Send send, Proc.Receive wait) {
    List<Proc.Receive> own = flow.nesting().takers(send);
    List<Proc.Receive> outer =
        flow.nesting().takers(wait).stream().dropWhile(it -> !it.persistent()).skip(1).toList();
    return own.isEmpty() || outer.stream().anyMatch(it -> it == own.getFirst()) || isBorn(send);
  }

  /** Whether its own activation has made its name, as for a stack in a collection. */
  private boolean isBorn(Proc.Send send) {
    return flow.nesting().around(send).stream()
        .takeWhile(it -> !it.leavesTheActivation())
        .anyMatch(
            it ->
                it.around() instanceof Proc.New fresh
                    && send.channel().equals(new Expr.Var(fresh.slot())));
  }

  /** Whether a process is a receive that asks for the same message once more. */
  boolean asksAgain(Proc proc, Flow.Listener first) {
    return proc instanceof Proc.Receive again
        && again.binds().stream()
            .anyMatch(it -> routes.of(it) == routes.of(first.bind()) && isAlike(it, again, first));
  }

  /** Beside a key, a literal is taken for a phase of the one entry. */
  private boolean isAlike(Proc.Bind bind, Proc.Receive again, Flow.Listener first) {
    List<Expr> keys = Absences.keysOf(bind);
    return keys.size() == Absences.keysOf(first.bind()).size()
        && (keys.isEmpty()
            ? routes.of(bind).sends.stream()
                .anyMatch(it -> isFor(it, first) && flow.reaches(it, bind))
            : keys.stream().allMatch(it -> isAKeyOf(first.bind(), it, again)));
  }

  /** It may have gone through private calls. */
  private boolean isAKeyOf(Proc.Bind bind, Expr key, Proc where) {
    List<Site> made = origins.of(new Site(key, where));
    return Absences.keysOf(bind).stream()
        .flatMap(it -> origins.of(new Site(it, where)).stream())
        .anyMatch(
            one -> made.stream().anyMatch(it -> flow.nesting().isSame(one.expr(), it.expr())));
  }

  private boolean sharesATurn(Set<Route> held, Flow.Listener asker) {
    return custody.turnsAt(asker.receive()).stream()
        .anyMatch(it -> it != routes.of(asker.bind()) && held.contains(it));
  }

  /** Whether it sends the awaited message, and does not just put back another that is in hand. */
  private boolean adds(Proc proc, Flow.Listener asker) {
    return proc instanceof Proc.Send send
        && isFor(send, asker)
        && !(custody.at(send).held().contains(routes.of(send))
            && custody.differ(asker.bind().patterns(), send.arguments(), true));
  }

  private boolean pays(Proc proc) {
    return payouts.asksForOne(proc)
        || (payouts.givesAway(proc) && custody.at(proc).held().stream().anyMatch(custody::isState));
  }

  /** Whether a process at once sends a route's message, and by no timer. */
  private boolean returns(Proc proc, Route route) {
    return custody.sentBy(proc).stream()
        .anyMatch(it -> routes.of(it) == route && it.timeMs() == null);
  }

  private boolean leadsTo(List<Proc> procs, Flow.Listener asker) {
    return procs.stream()
        .flatMap(it -> it instanceof Proc.Send send ? Stream.of(send) : custody.sentBy(it).stream())
        .anyMatch(it -> isFor(it, asker));
  }

  private boolean isFor(Proc.Send send, Flow.Listener asker) {
    return routes.of(send) == routes.of(asker.bind()) && flow.reaches(send, asker.bind());
  }
}
