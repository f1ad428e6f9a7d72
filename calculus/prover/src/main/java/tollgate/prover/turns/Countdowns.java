package tollgate.prover.turns;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Formula;
import tollgate.kernel.Formula.Operator;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.turns.Survey.Guard;
import tollgate.prover.turns.Survey.Sending;
import tollgate.prover.turns.Survey.Taking;

/**
 * Finds the loops that can have a countdown. A message's <b>rank</b> is the margin that a guard
 * would have on it. The countdown is never less than the strides that it takes to use the rank up,
 * so it is above 0 whenever the guard holds.
 */
public final class Countdowns {
  private final Survey survey;
  private final Routes routes;
  private final Edits edits;
  private final Set<Route> counted = new HashSet<>();

  private Countdowns(Flow flow, Routes routes) {
    this.survey = new Survey(flow, routes);
    this.routes = routes;
    this.edits = new Edits(flow.draft());
  }

  /**
   * A draft with the same meaning, in which more sizes are known.
   *
   * @param isMeasured whether a route's toll may depend on a field
   */
  public static Draft add(Flow flow, Routes routes, BiPredicate<Route, Integer> isMeasured) {
    Countdowns countdowns = new Countdowns(flow, routes);
    countdowns.survey.guards.forEach(countdowns::tryGuard);
    countdowns.survey.sendings.forEach(it -> countdowns.nameFormulas(it, isMeasured));
    return countdowns.edits.apply();
  }

  /** The checker knows nothing of {@code loop!(a * b)}, but knows a formula's size exactly. */
  private void nameFormulas(Sending sending, BiPredicate<Route, Integer> isMeasured) {
    for (int i = 0; i < sending.fields().size() && !counted.contains(sending.route()); i++) {
      Quantity value = sending.fields().get(i);
      if (value != null
          && value.isFixed()
          && !value.isPlain()
          && sending.route().sort(i) != Sort.Basic.STACK
          && isMeasured.test(sending.route(), i)) {
        edits.replace(sending.send(), i, value.formula());
      }
    }
  }

  private void tryGuard(Guard guard) {
    if (under(guard).stream()
        .noneMatch(it -> it.route().receives().stream().anyMatch(Proc.Receive::persistent))) {
      return;
    }
    for (Taking taking : guard.place.takings().reversed()) {
      if (canCount(taking.route)
          && (ranks(guard, taking).stream().anyMatch(rank -> tryStrides(guard, taking, rank))
              || tryMovedDeadline(guard, taking))) {
        counted.add(taking.route);
        return;
      }
    }
  }

  private List<Sending> under(Guard guard) {
    return survey.sendings.stream().filter(it -> it.place().guards().contains(guard)).toList();
  }

  /** One more field must not make its messages look like those of another route. */
  private boolean canCount(Route route) {
    return !counted.contains(route)
        && route.arity() < Limits.ARITY_MAX
        && survey.seesAllOf(route)
        && !routes.sharesChannel(route, route.arity() + 1);
  }

  /**
   * Bounds on a guard's margin that speak only of one message: its fields, and for a call its time.
   * A field that no message arrives before may stand in for that time.
   */
  private List<Quantity> ranks(Guard guard, Taking taking) {
    Quantity rank = guard.margin.most(taking.isCall() ? taking.clock : null);
    if (rank == null
        || rank.isFixed()
        || rank.coefficient(taking.clock) > 0
        || rank.terms().keySet().stream()
            .anyMatch(it -> it instanceof Atom.Field field && !field.taking().equals(taking))) {
      return List.of();
    }
    List<Quantity> ranks = new ArrayList<>(List.of(rank));
    for (int i = 0; i < taking.route.arity() && rank.coefficient(taking.clock) < 0; i++) {
      if (neverArrivesBefore(taking.route, i)) {
        ranks.add(
            rank.plus(
                rank.coefficient(taking.clock),
                Quantity.of(new Atom.Field(taking, i)).minus(Quantity.of(taking.clock))));
      }
    }
    return ranks;
  }

  private boolean neverArrivesBefore(Route route, int field) {
    for (Sending sending : survey.on(route)) {
      Quantity value = sending.fields().get(field);
      Quantity wait = value == null ? null : sending.time().minus(value).least(null);
      if (wait == null || !survey.isNatural(wait)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Each send starts the loop with a fixed rank, keeps the rank, or lowers it by a fixed stride.
   */
  private boolean tryStrides(Guard guard, Taking taking, Quantity rank) {
    Map<Sending, Quantity> starts = new LinkedHashMap<>();
    List<Sending> turns = new ArrayList<>();
    List<Sending> keeps = new ArrayList<>();
    Set<Quantity> strides = new LinkedHashSet<>();
    for (Sending sending : survey.on(taking.route)) {
      Taking source = sending.place().nearest(taking.route);
      Quantity fall = source == null ? null : fall(rank, source, sending);
      boolean isGuarded = taking.equals(source) && sending.place().guards().contains(guard);
      if (fall != null && isGuarded && !survey.isNatural(Quantity.ZERO.minus(fall))) {
        turns.add(sending);
        strides.add(fall);
      } else if (fall != null && survey.isNatural(fall)) {
        keeps.add(sending);
      } else {
        Quantity start = start(rank, sending);
        if (start == null) {
          return false;
        }
        starts.put(sending, start);
      }
    }
    Quantity stride = shortest(strides);
    if (stride == null || needsNoHelp(taking, rank, stride)) {
      return false;
    }
    edits.count(survey.takings.stream().filter(it -> it.route.equals(taking.route)).toList());
    edits.takeTurn(guard, taking, turns);
    keeps.forEach(edits::keep);
    // A `for` that waits may be woken by a run that began a little earlier, and see that run's
    // time.
    boolean mayLag =
        rank.coefficient(taking.clock) < 0
            && turns.stream().anyMatch(it -> !it.place().takings().getLast().equals(taking));
    starts.forEach(
        (sending, start) ->
            edits.start(sending, turns(start.plus(mayLag ? 1 : 0, stride), stride)));
    return true;
  }

  /** How much lower a send's rank is than that of the message it stands under, if that is fixed. */
  private static @Nullable Quantity fall(Quantity rank, Taking source, Sending sending) {
    Quantity before =
        rankOf(rank, i -> Quantity.of(new Atom.Field(source, i)), Quantity.of(source.clock));
    Quantity after = rankOf(rank, sending.fields()::get, sending.time());
    Quantity fall =
        before == null || after == null ? null : before.minus(after).least(source.clock);
    return fall != null && fall.isFixed() ? fall : null;
  }

  /** A timer that is set for the past fires now, and the turns are counted from then. */
  private static @Nullable Quantity start(Quantity rank, Sending sending) {
    Quantity time =
        sending.time().isFixed()
            ? Survey.combine(Operator.MAX, sending.time(), Quantity.START)
            : sending.time();
    Quantity exact = rankOf(rank, sending.fields()::get, time);
    Quantity start = exact == null ? null : exact.most(null);
    return start != null && start.isFixed() ? start : null;
  }

  private static @Nullable Quantity rankOf(
      Quantity rank, IntFunction<@Nullable Quantity> fields, @Nullable Quantity time) {
    return rank.with(
        atom ->
            switch (atom) {
              case Atom.Fixed fixed -> Quantity.of(fixed);
              case Atom.Field field -> fields.apply(field.index());
              case Atom.Clock _ -> time;
            });
  }

  private static @Nullable Quantity shortest(Set<Quantity> strides) {
    return strides.size() == 1 || strides.stream().allMatch(Quantity::isConstant)
        ? strides.stream().min(Comparator.comparingLong(Quantity::constant)).orElse(null)
        : null;
  }

  /** A contract that counts a field by ones is what the checker's own measures are for. */
  private static boolean needsNoHelp(Taking taking, Quantity rank, Quantity stride) {
    return taking.isCall()
        && stride.equals(Quantity.of(1))
        && rank.isPlain()
        && rank.terms().keySet().stream()
            .noneMatch(
                it ->
                    it instanceof Atom.Field field
                        && taking.route.sort(field.index()) == Sort.Basic.STACK);
  }

  private static Formula turns(Quantity start, Quantity stride) {
    if (start.isConstant() && stride.isConstant()) {
      return new Formula.Literal(Operator.TURNS.apply(start.constant(), stride.constant()));
    }
    return new Formula.Binary(Operator.TURNS, start.formula(), stride.formula());
  }

  /**
   * One timer looks at some state, and is set again for the time at which the guard on that state
   * will fail. So it comes round again only if someone else has written the state since, and each
   * such write prepays one turn.
   */
  private boolean tryMovedDeadline(Guard guard, Taking state) {
    Taking timer = guard.place.takings().getFirst();
    if (!timer.isCall()
        || state.receive.persistent()
        || timer.route.receives().size() != 1
        || !survey.seesAllOf(timer.route)) {
      return false;
    }
    List<Sending> settings = survey.on(timer.route);
    List<Sending> again = under(guard).stream().filter(settings::contains).toList();
    if (settings.size() != 2
        || again.size() != 1
        || settings.stream().filter(it -> it.place().isUnderContract()).count() != 1) {
      return false;
    }
    Quantity rank = guard.margin.most(timer.clock);
    if (rank == null
        || rank.coefficient(timer.clock) >= 0
        || rank.terms().keySet().stream()
            .anyMatch(it -> it instanceof Atom.Field field && !field.taking().equals(state))) {
      return false;
    }
    Quantity then =
        rankOf(rank, i -> Quantity.of(new Atom.Field(state, i)), again.getFirst().time());
    if (then == null || !survey.isNatural(Quantity.ZERO.minus(then))) {
      return false;
    }
    List<Sending> turns =
        under(guard).stream()
            .filter(
                it ->
                    it.route().equals(state.route)
                        && state.equals(it.place().nearest(state.route))
                        && rank.equals(rankOf(rank, it.fields()::get, Quantity.of(timer.clock))))
            .toList();
    edits.count(survey.takings.stream().filter(it -> it.route.equals(state.route)).toList());
    edits.takeTurn(guard, state, turns);
    survey.on(state.route).stream()
        .filter(it -> !turns.contains(it))
        .forEach(it -> edits.start(it, new Formula.Literal(1)));
    return true;
  }
}
