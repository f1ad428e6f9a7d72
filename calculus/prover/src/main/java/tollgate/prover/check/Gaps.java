package tollgate.prover.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.check.Holders.Holder;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/**
 * Objects to an {@code else} that may run in a gap: while a call has its message in hand, or has
 * yet to add it. What the {@code else} does makes no difference, since even an answer would be
 * wrong.
 *
 * <p>The machine holds the {@code else} of {@code until now()} for a call that is at work, but not
 * for one that waits. A later deadline is held for neither.
 */
final class Gaps {
  private static final String TIMEOUT_ADVICE =
      "A timeout does not show that a message is missing. Write `until now()`, or keep the timeout and let its `else` do nothing but ask again with `until now()`.";
  private static final String WAIT_ADVICE =
      "Put the message back, or add it, before this wait, and take it again afterwards: a field can mark it as busy. Or wait only for state that is never missing: it is sent where its name is made, each body that takes it puts it back or retires on every path, and the pattern has only variables. An empty pot is `pot!(())`. A call that needs two entries takes a turn first, as all that use them must: see examples/large/registry.rho.";
  private static final String KEPT_ADVICE =
      "Take a turn, and learn that an entry is missing by sending an empty one, as examples/large/registry.rho does. For a timeout, set a timer.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Publishers publishers;
  private final Holders holders;

  Gaps(
      Flow flow,
      Routes routes,
      Custody custody,
      Sequels sequels,
      Holders holders,
      Publishers publishers) {
    this.publishers = publishers;
    this.sequels = sequels;
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.holders = holders;
  }

  /** Checks one bind of a receive that has a deadline. */
  void check(Flow.Listener asker) {
    Route route = routes.of(asker.bind());
    int at = asker.receive().at();
    boolean isKept = flow.successions().isKept(route);
    if (!isKept && (!custody.outlastsACall(route) || custody.isAnswer(route))) {
      return;
    }
    if (firstVersionMay(false, route)) {
      throw objection(
          at,
          "this `else` may run while another version waits with the message of `%s` in hand",
          route,
          KEPT_ADVICE);
    }
    if (Absences.isALookUp(flow, asker.receive())) {
      checkWaits(asker);
    } else if ((isKept || mayBeOutOfSight(asker))
        && !holders.asksAgain(Terms.children(asker.receive()).getLast(), asker)) {
      throw objection(
          at,
          "this time may run out while another call has the message of `%s` in hand, or has yet to add it",
          route,
          TIMEOUT_ADVICE);
    }
  }

  private boolean mayBeOutOfSight(Flow.Listener asker) {
    Route route = routes.of(asker.bind());
    List<Holder> owing = owing(asker);
    // A message that is used up by whoever finds it stands for nothing that lasts.
    return owing.stream().anyMatch(it -> it.hasTaken() || isPeeked(route))
        && (route.binds().stream().anyMatch(Absences::isKeyed)
            || !owing.stream().allMatch(it -> putsBackAtOnce(it, asker)));
  }

  private boolean putsBackAtOnce(Holder holder, Flow.Listener asker) {
    return holder.hasTaken()
        && holder.owing().stream()
            .filter(
                it ->
                    it instanceof Proc.Send send
                        ? send.timeMs() != null || !holders.isFor(send, asker)
                        : it instanceof Proc.Receive
                            || it instanceof Proc.Eval
                            || it instanceof Proc.Fund)
            .noneMatch(it -> leadsTo(holders.restOf(holder, it), asker));
  }

  /** Checks a bind of an upgrade against the look-ups of its first version. */
  void checkKept(Flow.Listener taker) {
    if (firstVersionMay(true, routes.of(taker.bind()))) {
      checkWaits(taker);
    }
  }

  /** All versions must agree on whether a kept name may be looked up, so the first settles it. */
  private boolean firstVersionMay(boolean lookUp, Route route) {
    for (Value name : route.channels) {
      Integer keeper = flow.successions().keeperOf(name);
      if (keeper != null
          && name instanceof Value.Foreign kept
          && publishers.mayBe(
              keeper, it -> it.allowsLookUps(kept.origin().field(), route.arity()) == lookUp)) {
        return true;
      }
    }
    return false;
  }

  private List<Holder> owing(Flow.Listener asker) {
    return holders.of(routes.of(asker.bind())).stream()
        .filter(it -> leadsTo(it.owing(), asker))
        .toList();
  }

  private static boolean isPeeked(Route route) {
    return route.binds().stream().anyMatch(Proc.Bind::peek);
  }

  boolean existIn(Route route) {
    return route.listeners.stream().anyMatch(it -> firstGap(it).isPresent());
  }

  private void checkWaits(Flow.Listener asker) {
    Proc wait = firstGap(asker).orElse(null);
    if (wait != null) {
      throw objection(
          wait instanceof Proc.Send send ? send.at() : ((Proc.Receive) wait).at(),
          "while this waits, an `until now()` may find a message of `%s` missing which is in hand, or has yet to be added",
          routes.of(asker.bind()),
          WAIT_ADVICE);
    }
  }

  private Optional<Proc> firstGap(Flow.Listener asker) {
    for (Holder holder : owing(asker)) {
      for (Proc proc : holder.owing()) {
        if (mayWait(proc)
            && !sharesATurn(proc, asker)
            && holders.restOf(holder, proc).stream().anyMatch(it -> isOwed(it, proc, asker))) {
          return Optional.of(proc);
        }
      }
    }
    return Optional.empty();
  }

  private boolean mayWait(Proc proc) {
    return switch (proc) {
      case Proc.Receive wait ->
          wait.deadline() != null
              || wait.binds().stream().map(routes::of).distinct().count() < wait.binds().size()
              || !wait.binds().stream().allMatch(this::isNeverMissing);
      case Proc.Send send ->
          send.timeMs() != null
              || (sequels.setsOff(routes.of(send))
                  && !isPeeked(routes.of(send))
                  && !routes.of(send).receives().stream().allMatch(this::isReady));
      default -> false;
    };
  }

  /** Whether it needs one message, and listens from the moment that its name is made. */
  private boolean isReady(Proc.Receive receive) {
    return receive.binds().size() == 1
        && flow.nesting().around(receive).stream()
            .takeWhile(it -> !makes(it.around(), receive.binds().getFirst().channel()))
            .noneMatch(Nesting.Step::leavesTheActivation);
  }

  private static boolean makes(Proc proc, Expr name) {
    return proc instanceof Proc.New fresh && name.equals(new Expr.Var(fresh.slot()));
  }

  /** A direct debit's allowance and a stack in a collection are such state too. */
  private boolean isNeverMissing(Proc.Bind bind) {
    Route route = routes.of(bind);
    return bind.patterns().stream().allMatch(Terms::matchesAll)
        // In a built program a map's stack may also be a missing key's Nil.
        && Flow.present(route.channels).stream().allMatch(it -> isFilledAtOnce(it, route))
        && (isOneAnswer(bind)
            || route.listeners.stream()
                .allMatch(it -> it.bind().peek() || refills(it.receive().body().proc(), route)));
  }

  private boolean isOneAnswer(Proc.Bind bind) {
    Route route = routes.of(bind);
    return custody.isAnswer(route)
        && route.binds().stream().filter(it -> it.channel().equals(bind.channel())).count() == 1;
  }

  private boolean isFilledAtOnce(Value name, Route route) {
    return name instanceof Value.Name(int variable)
        && !flow.isShared(name)
        && flow.procs.stream()
            .anyMatch(it -> makes(it, new Expr.Var(variable)) && refills(it, route));
  }

  /** Whether each path sends on a route or retires, by private calls at most, and with no wait. */
  private boolean refills(Proc from, Route route) {
    return sequels.isSure(
        from,
        it ->
            it instanceof Proc.Retire
                || (it instanceof Proc.Send send
                    && routes.of(send) == route
                    && send.timeMs() == null),
        it -> it instanceof Proc.Receive || mayWait(it));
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

  private boolean sharesATurn(Proc wait, Flow.Listener asker) {
    return !flow.successions().isKept(routes.of(asker.bind()))
        && holders.turnsAt(asker.receive()).stream()
            .anyMatch(it -> it != routes.of(asker.bind()) && holders.turnsAt(wait).contains(it));
  }

  private boolean leadsTo(List<Proc> procs, Flow.Listener asker) {
    return procs.stream()
        .flatMap(it -> it instanceof Proc.Send send ? Stream.of(send) : custody.sentBy(it).stream())
        .anyMatch(it -> holders.isFor(it, asker));
  }

  private static Objection objection(int at, String how, Route route, String advice) {
    return new Objection(
        "caller-can-fault",
        at,
        how.replace("%s", route.name()),
        advice
            + " A service's tables need none of this: see docs/services.md. To accept the risk, add --allow-faults.");
  }
}
