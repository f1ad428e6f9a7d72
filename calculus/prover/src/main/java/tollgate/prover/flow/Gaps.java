package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Holders.Holder;

/**
 * Objects to an {@code else} that takes its message not to exist, and so adds it or pays, if it may
 * run in a gap: while a call has that message in hand, or has yet to add it.
 *
 * <p>The machine holds the {@code else} of {@code until now()} for a call that is at work, but not
 * for one that waits. It holds a later deadline only for the first body of a receive whose own
 * {@code else} at once sends on its name. A gap does no harm if both sides hold one turn.
 */
final class Gaps {
  private static final String TIMEOUT_ADVICE =
      "A timeout does not show that a message is missing. Write `until now()`, or keep the timeout and ask again with `until now()` in its `else`. To accept the risk, add --allow-faults.";

  private static final String WAIT_ADVICE =
      "Put the message back, or add it, before this wait, and take it again afterwards: a field can mark it as busy. Or wait only for state that is always there: have only variables in the pattern, and have each branch of all code that takes it put it back before any wait, or retire. An empty pot is `pot!(())`. A call that needs two entries takes a turn first, as all that use them must, and learns that one is missing as examples/large/registry.rho does. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Payouts payouts;
  private final Holders holders;
  private final Stalls stalls;

  Gaps(
      Flow flow,
      Routes routes,
      Custody custody,
      Triggers triggers,
      Holders holders,
      Publishers publishers) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.payouts = new Payouts(flow, routes, custody, triggers, publishers);
    this.holders = holders;
    this.stalls = new Stalls(flow, routes, custody, triggers, sequels);
  }

  /** Checks one bind of a receive that has a deadline. */
  void check(Flow.Listener asker) {
    Route route = routes.of(asker.bind());
    List<Proc> otherwise =
        sequels.of(
            Terms.children(asker.receive()).subList(1, 2), it -> holders.asksAgain(it, asker));
    boolean adds = otherwise.stream().anyMatch(it -> adds(it, asker));
    if (!custody.outlastsACall(route) || !(adds || otherwise.stream().anyMatch(this::pays))) {
      return;
    }
    List<Holder> all = holders.of(route);
    List<Holder> lenders =
        all.stream().filter(it -> it.hasTaken() && leadsTo(it.owing(), asker)).toList();
    // A message that is used up by whoever finds it stands for nothing that lasts.
    if (lenders.isEmpty() && route.binds().stream().noneMatch(Proc.Bind::peek)) {
      return;
    }
    if (Absences.isALookUp(flow, asker.receive())) {
      all.forEach(it -> checkWaits(it, asker));
    } else if ((adds ? all : lenders).stream().anyMatch(it -> outlasts(it, asker, adds))
        || (adds && (asker.receive().binds().size() > 1 || !routes.isClosed(route)))) {
      throw new Objection(
          "caller-can-fault",
          asker.receive().at(),
          "this `else` %s, but its time may run out while another call has the message of `%s` in hand, or has yet to add it"
              .formatted(adds ? "adds what its `for` waits for" : "pays", route.name()),
          TIMEOUT_ADVICE);
    }
  }

  /** Whether a holder may keep the message past a later deadline. */
  private boolean outlasts(Holder holder, Flow.Listener asker, boolean countsItsFirstBody) {
    Route route = routes.of(asker.bind());
    boolean isAwaited = fillsAtOnce(asker) && fillsAtOnce(holder.listener());
    for (Proc proc : holder.owing()) {
      Custody.Place place = custody.at(proc);
      boolean isAGap =
          holders.returns(proc, route)
              ? countsItsFirstBody && !isAwaited && !sharesATurn(place.held(), asker)
              : (proc instanceof Proc.Receive
                      || proc instanceof Proc.Send
                      || proc instanceof Proc.Eval)
                  && !sharesATurn(place.stillHeld(), asker);
      if (isAGap && leadsTo(holders.restOf(holder, proc), asker)) {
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
      if (mayStall(proc, holder)
          && !sharesATurn(custody.at(proc).stillHeld(), asker)
          && holders.restOf(holder, proc).stream().anyMatch(it -> isOwed(it, proc, asker))) {
        throw new Objection(
            "caller-can-fault",
            proc instanceof Proc.Send timer ? timer.at() : ((Proc.Receive) proc).at(),
            "while this waits, an `until now()` may find a message of `%s` missing which is in hand, or has yet to be added"
                .formatted(routes.of(asker.bind()).name()),
            WAIT_ADVICE);
      }
    }
  }

  private boolean mayStall(Proc proc, Holder holder) {
    Proc.Bind held = holder.listener().bind();
    return stalls.mayStall(proc)
        || (proc instanceof Proc.Receive wait
            && stalls.dependsOnAnotherCall(wait, key -> holders.isAKeyOf(held, key, wait)));
  }

  /** Whether a process sends the asker's message, other than one that a wait itself looks for. */
  private boolean isOwed(Proc later, Proc wait, Flow.Listener asker) {
    return later instanceof Proc.Send send
        && holders.isFor(send, asker)
        && !(wait instanceof Proc.Receive receive
            && receive.binds().stream()
                .filter(it -> routes.of(it) == routes.of(send))
                .anyMatch(it -> !custody.differ(it.patterns(), send.arguments(), true)));
  }

  private boolean sharesATurn(Set<Route> held, Flow.Listener asker) {
    return custody.turnsAt(asker.receive()).stream()
        .anyMatch(it -> it != routes.of(asker.bind()) && held.contains(it));
  }

  /** Whether it sends the awaited message, and does not just put back another that is in hand. */
  private boolean adds(Proc proc, Flow.Listener asker) {
    return proc instanceof Proc.Send send
        && holders.isFor(send, asker)
        && !(custody.at(send).held().contains(routes.of(send))
            && custody.differ(asker.bind().patterns(), send.arguments(), true));
  }

  private boolean pays(Proc proc) {
    return payouts.asksForOne(proc)
        || (payouts.givesAway(proc) && custody.at(proc).held().stream().anyMatch(custody::isState));
  }

  private boolean leadsTo(List<Proc> procs, Flow.Listener asker) {
    return procs.stream()
        .flatMap(it -> it instanceof Proc.Send send ? Stream.of(send) : custody.sentBy(it).stream())
        .anyMatch(it -> holders.isFor(it, asker));
  }
}
