package tollgate.prover.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * Objects to the ways of asking for an entry in which calls that overlap get a wrong answer: it
 * seems missing while another call has it, as in the {@link Gaps}, or one call takes another's
 * empty entry.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Absences {
  private static final String ADVICE =
      "Let each call that uses these entries take a turn first, with a `for (<- turn)` of its own, and put it back last, but before any wait for another call. Meanwhile learn that an entry is missing by sending an empty one, as examples/large/registry.rho does. Or put one entry back before looking for the next. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Waits waits;
  private final Sequels sequels;
  private final Holders holders;
  private final Gaps gaps;

  private Absences(Flow flow, Routes routes, Publishers publishers) {
    Triggers triggers = new Triggers(flow, routes, _ -> false);
    this.flow = flow;
    this.routes = routes;
    this.custody = new Custody(flow, routes);
    this.waits = new Waits(flow, routes, custody, triggers);
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.holders = new Holders(flow, routes, custody, sequels);
    this.gaps = new Gaps(flow, routes, custody, sequels, holders, publishers);
  }

  static void check(Flow flow, Routes routes, Publishers publishers) {
    // Plain Rholang may send and take as it likes: nothing of Tollgate's rests on it.
    boolean hasStakes = flow.servesCallers() || routes.handleTokens();
    List<Flow.Listener> takers =
        flow.listeners.stream()
            .filter(_ -> hasStakes)
            .filter(
                it ->
                    flow.nesting().takers(it.receive()).stream().anyMatch(Proc.Receive::persistent))
            .toList();
    List<Flow.Listener> askers =
        flow.listeners.stream().filter(it -> it.receive().deadline() != null).toList();
    if (!takers.isEmpty() || !askers.isEmpty()) {
      Absences absences = new Absences(flow, routes, publishers);
      takers.forEach(absences::checkStandIn);
      takers.forEach(absences.gaps::checkKept);
      askers.forEach(absences.gaps::check);
    }
  }

  static boolean allowsLookUps(Flow flow, Routes routes, Route route) {
    return route.listeners.isEmpty()
        ? route.sends.stream().noneMatch(it -> flow.nesting().takers(it).isEmpty())
        : (route.listeners.stream()
                .anyMatch(it -> isKeyed(it.bind()) || it.receive().deadline() != null)
            && !new Absences(flow, routes, Publishers.JUDGED).gaps.existIn(route));
  }

  static boolean isKeyed(Proc.Bind bind) {
    return !keysOf(bind).isEmpty();
  }

  static List<Expr> keysOf(Proc.Bind bind) {
    List<Expr> keys = new ArrayList<>();
    bind.patterns().forEach(it -> Terms.forEachUse(it, key -> keys.add(new Expr.Var(key))));
    return keys;
  }

  private boolean isALookUp(Proc proc) {
    return isALookUp(flow, proc);
  }

  static boolean isALookUp(Flow flow, Proc proc) {
    return proc instanceof Proc.Receive wait
        && wait.deadline() != null
        && flow.nesting().resolve(wait.deadline().timeMs()) instanceof Expr.Apply time
        && time.op() == Op.NOW;
  }

  private void checkStandIn(Flow.Listener taker) {
    Route route = routes.of(taker.bind());
    if (custody.isState(route)
        && !custody.isAnswer(route)
        && holders.turnsAt(taker.receive()).isEmpty()
        && !merges(taker)
        && ((followsItsOwnEntry(taker) && (!joinsALongWait(taker) || !secondsOf(taker).isEmpty()))
            || (dropsASecond(taker) && followsASend(taker)))) {
      throw objection(
          taker.receive(), "another call may take the entry that this one has sent on `%s`", route);
    }
  }

  /** Whether it is a join of two messages with one key. */
  private boolean merges(Flow.Listener taker) {
    return bindsFor(taker, taker.receive()).count() > 1;
  }

  private Stream<Proc.Bind> bindsFor(Flow.Listener taker, Proc.Receive wait) {
    return wait.binds().stream().filter(it -> holders.asksAgain(it, wait, taker));
  }

  /** An entry may be put by until another message comes. */
  private boolean joinsALongWait(Flow.Listener taker) {
    return taker.receive().binds().stream()
        .filter(it -> routes.of(it) != routes.of(taker.bind()))
        .anyMatch(it -> !waits.comesSoon(it, taker.receive()));
  }

  private boolean followsItsOwnEntry(Flow.Listener taker) {
    return isKeyed(taker.bind())
        && custody.standInsFor(taker.receive(), routes.of(taker.bind())).stream()
            // An entry that is put by for later asks nothing.
            .filter(it -> !isPutBy(it, taker))
            .anyMatch(it -> !custody.differ(taker.bind().patterns(), it.arguments(), true));
  }

  /** Whether it reads a message, and may go on to throw away another with the same key. */
  private boolean dropsASecond(Flow.Listener taker) {
    return reads(taker.bind())
        && !taker.bind().peek()
        && secondsOf(taker).stream().anyMatch(it -> !reads(it));
  }

  /** The binds by which it may go on to take the same key, before it sends on that name. */
  private List<Proc.Bind> secondsOf(Flow.Listener taker) {
    Route route = routes.of(taker.bind());
    return sequels.of(List.of(taker.receive().body().proc()), it -> sendsOn(it, route)).stream()
        .flatMap(it -> it instanceof Proc.Receive again ? bindsFor(taker, again) : Stream.empty())
        .toList();
  }

  private static boolean reads(Proc.Bind bind) {
    return bind.patterns().stream().anyMatch(it -> !Terms.binders(it).isEmpty());
  }

  /** Whether its call sends on its name beside it, through any private contracts. */
  private boolean followsASend(Flow.Listener taker) {
    Route route = routes.of(taker.bind());
    return sequels.beside(taker.receive()).stream()
        .anyMatch(it -> it instanceof Proc.Send send && routes.of(send) == route);
  }

  /** An answer may come at once, so it sets apart only an entry that was first found missing. */
  private boolean isPutBy(Proc.Send send, Flow.Listener taker) {
    boolean wasMissing =
        flow.nesting().around(send).stream()
            .anyMatch(it -> it.branch() == 1 && holders.asksAgain(it.around(), taker));
    return longWaitsAround(send, wasMissing) != longWaitsAround(taker.receive(), wasMissing);
  }

  private long longWaitsAround(Proc proc, boolean countsAnswers) {
    return flow.nesting().around(proc).stream()
        .filter(it -> waits.mayLast(it) || awaitsOthers(it.taker(), countsAnswers))
        .count();
  }

  /** For a key, or for another program's answer. */
  private boolean awaitsOthers(Proc.@Nullable Receive wait, boolean countsAnswers) {
    return wait != null
        && !isALookUp(wait)
        && wait.binds().stream()
            .anyMatch(it -> isKeyed(it) || (countsAnswers && isAnswered(it, wait)));
  }

  private boolean isAnswered(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    return route.sends.isEmpty() && custody.at(wait).local().containsAll(route.channels);
  }

  private boolean sendsOn(Proc proc, Route route) {
    return custody.sentBy(proc).stream().anyMatch(it -> routes.of(it) == route);
  }

  private static Objection objection(Proc.Receive where, String how, Route route) {
    return new Objection("caller-can-fault", where.at(), how.replace("%s", route.name()), ADVICE);
  }
}
