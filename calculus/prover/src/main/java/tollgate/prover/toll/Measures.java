package tollgate.prover.toll;

import static tollgate.kernel.Measure.NONE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Measure;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.flow.Route;

/** Chooses the measures that each toll and reserve may depend on. */
final class Measures {
  private final Billing billing;
  private final Cycles cycles;
  private final Set<Integer> naturalLoops;
  private final Set<Tactic> tactics;
  private final Map<Route, Map<Span, Measure>> ofRoutes = new HashMap<>();

  /** The activations whose guards gave guesses, and how far one turn brings each span down. */
  private final Map<Activation, Map<Span, Long>> strides = new LinkedHashMap<>();

  private boolean hasGrown;

  final Set<Tolls.Capture> captures = new LinkedHashSet<>();

  Measures(Billing billing, Cycles cycles, Set<Integer> naturalLoops, Set<Tactic> tactics) {
    this.tactics = tactics;
    this.billing = billing;
    this.cycles = cycles;
    this.naturalLoops = naturalLoops;
    choose();
    measureStrides();
    ofRoutes.clear();
    billing.activations.forEach(activation -> activation.measures.clear());
    choose();
    if (tactics.contains(Tactic.PRODUCTS)) {
      billing.routes.all().forEach(this::guessProducts);
    }
    spread(this::carryProductsBack);
  }

  private void choose() {
    billing.activations.forEach(this::guess);
    spread(this::carryBack);
  }

  private void spread(Consumer<Activation> step) {
    // Turning round after each pass suits a chain of contracts whichever way it is written.
    List<Activation> order = billing.activations;
    do {
      hasGrown = false;
      order = order.reversed();
      order.forEach(step);
    } while (hasGrown);
  }

  List<Measure> of(Route route) {
    Shape given = route.given();
    return given == null
        ? List.copyOf(ofRoutes.getOrDefault(route, Map.of()).values())
        : given.toll().terms().stream().map(term -> term.measure()).toList();
  }

  List<Measure> of(Charge.Payment payment) {
    return switch (payment) {
      case Charge.Toll toll -> of(toll.route());
      case Charge.Reserve reserve -> List.copyOf(reserve.continuation().measures.values());
    };
  }

  /** Whatever a guard keeps from going below some value, on the way round a cycle, may bound it. */
  private void guess(Activation activation) {
    Map<Span, Measure> guesses = new LinkedHashMap<>();
    for (Charge.Payment payment : activation.payments) {
      if (cycles.repeats(activation, payment)) {
        for (Facts.Fact fact : payment.facts().all()) {
          guess(activation, payment, fact)
              .forEach(guess -> guesses.merge(fact.span(), guess, Measures::wider));
        }
      }
    }
    if (!guesses.isEmpty()) {
      strides.putIfAbsent(activation, new HashMap<>());
    }
    guesses.values().forEach(guess -> want(activation, guess, true));
  }

  private List<Measure> guess(Activation activation, Charge.Payment payment, Facts.Fact fact) {
    Span span = fact.span();
    OptionalLong floor = payment.facts().floor(span, activation.floor(span));
    if (floor.isPresent()) {
      long stride = strides.getOrDefault(activation, Map.of()).getOrDefault(span, 1L);
      long offset = stride - floor.getAsLong();
      return List.of(new Measure(span.high(), span.low(), offset, false));
    }
    return mayAssumeNatural(activation, fact)
        ? List.of(new Measure(span.high(), span.low(), -fact.value(), true))
        : List.of();
  }

  /** Only if every turn is guarded by that one equality would passing it mean never stopping. */
  private boolean mayAssumeNatural(Activation activation, Facts.Fact exclusion) {
    return naturalLoops.contains(activation.funder().at)
        && activation.payments.stream()
            .filter(payment -> cycles.repeats(activation, payment))
            .map(Charge.Payment::facts)
            .allMatch(
                facts ->
                    facts.all().contains(exclusion)
                        && facts
                            .floor(exclusion.span().reversed(), OptionalLong.empty())
                            .isEmpty());
  }

  /** Of two guesses for a span, the one that stays above 0 for longer. */
  private static Measure wider(Measure one, Measure other) {
    if (one.natural() != other.natural()) {
      return one.natural() ? one : other;
    }
    return one.offset() >= other.offset() ? one : other;
  }

  /**
   * A measure must stay a whole stride above 0 under its guard, or a turn frees less than it could.
   * Carrying a guess back round its cycle has added the stride up, unless another guess is in the
   * way.
   */
  private void measureStrides() {
    strides.forEach(
        (activation, ofSpans) -> {
          long guessers =
              strides.keySet().stream()
                  .filter(it -> cycles.shareCycle(it.funder(), activation.funder()))
                  .count();
          for (Charge.Payment payment : activation.payments) {
            if (guessers == 1 && cycles.repeats(activation, payment)) {
              of(payment)
                  .forEach(measure -> measureStride(activation, payment.bound(measure), ofSpans));
            }
          }
        });
  }

  private void measureStride(Activation activation, @Nullable Size next, Map<Span, Long> ofSpans) {
    for (Measure now : inHand(activation)) {
      if (next != null && next.spans().equals(List.of(Span.of(now)))) {
        ofSpans.merge(Span.of(now), Math.max(1, now.offset() - next.constant()), Math::max);
      }
    }
  }

  /**
   * How far each turn brings down one of a route's measures, if its only contract calls itself in
   * one place and under one test. Otherwise 1.
   */
  long onlyStride(Route route, int measure) {
    if (route.receives().size() != 1 || route.receives().getFirst().binds().size() != 1) {
      return 1;
    }
    Activation contract = billing.of(route.receives().getFirst());
    List<Charge.Payment> turns =
        contract.payments.stream().filter(payment -> cycles.repeats(contract, payment)).toList();
    if (contract.kind != Activation.Kind.CONTRACT
        || turns.size() != 1
        || !(turns.getFirst() instanceof Charge.Toll turn && turn.route().equals(route))
        || !turn.facts().isOneInequality()) {
      return 1;
    }
    Measure now = inHand(contract).get(measure);
    Size next = turn.bound(of(route).get(measure));
    return next != null && next.exact() && next.spans().equals(List.of(Span.of(now)))
        ? Math.max(1, now.offset() - next.constant())
        : 1;
  }

  /** Whoever pays for a measure needs the measures that it is made of. */
  private void carryBack(Activation activation) {
    for (Charge.Payment payment : activation.payments) {
      for (Measure measure : of(payment)) {
        for (Measure side = measure; side != null; side = side.times()) {
          Size bound = payment.bound(side);
          long offset = bound == null ? 0 : bound.constant();
          for (Span span : spans(bound)) {
            want(activation, new Measure(span.high(), span.low(), offset, false), false);
            offset = 0;
          }
        }
      }
    }
  }

  private static List<Span> spans(@Nullable Size bound) {
    return bound == null ? List.of() : bound.spans();
  }

  /** Any size that a loop carries may be what each of its turns costs. */
  private void guessProducts(Route route) {
    Map<Span, Measure> known = ofRoutes.get(route);
    if (known != null && cycles.isCyclic(route)) {
      List<Span> plain = List.copyOf(known.keySet());
      plain.forEach(turns -> plain.forEach(each -> multiply(known, turns, each)));
    }
  }

  /** A product's two sides must come with the same message, or both be captured. */
  private void carryProductsBack(Activation activation) {
    for (Charge.Payment payment : activation.payments) {
      for (Measure measure : of(payment)) {
        Measure times = measure.times();
        for (Span factor : spans(times == null ? null : payment.bound(times))) {
          for (Span span : spans(payment.bound(measure))) {
            List<Integer> messages = messagesOf(span);
            if (messages.size() == 1 && messages.equals(messagesOf(factor))) {
              wantProduct(activation, messages.getFirst(), span, factor);
            }
          }
        }
      }
    }
  }

  private void wantProduct(Activation activation, int message, Span span, Span factor) {
    if (message < 0) {
      multiply(activation.measures, span, factor);
    } else {
      multiply(
          ofRoutes.getOrDefault(activation.messages.get(message).route(), Map.of()),
          overFields(span),
          overFields(factor));
    }
  }

  private void multiply(Map<Span, Measure> known, Span span, Span factor) {
    Measure one = known.get(span);
    Measure other = known.get(factor);
    if (one != null && other != null) {
      Measure product = one.times(new Measure(other.high(), other.low(), other.offset(), false));
      hasGrown |= known.putIfAbsent(span.times(factor), product) == null;
    }
  }

  /** Whether a field is a collection that a contract takes from its state, and has no toll for. */
  private boolean isAtItsLimit(Route route, int field) {
    return tactics.contains(Tactic.STATE_AT_ITS_LIMIT)
        && field != NONE
        && route.sort(field) instanceof Sort.Basic sort
        && new Estimate(sort, null).isCollection()
        && route.receives().stream().anyMatch(it -> it.binds().size() > 1 || !it.persistent())
        && route.receives().stream()
            .anyMatch(it -> billing.of(it).funder().kind == Activation.Kind.CONTRACT);
  }

  private void want(Activation activation, Measure measure, boolean isGuess) {
    Span span = Span.of(measure);
    List<Integer> messages = messagesOf(span);
    if (span.high() == span.low()) {
      return;
    }
    if (activation.kind == Activation.Kind.CONTRACT && messages.contains(-1)) {
      noteCaptures(activation, span);
    } else if (messages.equals(List.of(-1))) {
      if (mayHold(activation, span)) {
        hasGrown |= activation.measures.putIfAbsent(span, measure) == null;
      }
    } else if (messages.size() == 1 && !activation.messages.get(messages.getFirst()).isPeek()) {
      Measure overFields = measure.renamed(Activation::field);
      Route route = activation.messages.get(messages.getFirst()).route();
      if (isAtItsLimit(route, overFields.high())) {
        return;
      }
      Map<Span, Measure> known = ofRoutes.computeIfAbsent(route, _ -> new LinkedHashMap<>());
      hasGrown |= known.putIfAbsent(Span.of(overFields), overFields) == null;
      if (isGuess) {
        known.merge(Span.of(overFields), overFields, Measures::wider);
      }
    }
  }

  private boolean mayHold(Activation activation, Span span) {
    return switch (activation.kind) {
      case ONE_SHOT, FUNDED -> true;
      case ROOT, SIGNED -> inputs(span).allMatch(billing.draft.inputs()::contains);
      case CONTRACT, QUOTE -> false;
    };
  }

  private void noteCaptures(Activation contract, Span span) {
    for (var bind : contract.messages.getFirst().route().binds()) {
      if (bind.channel() instanceof Expr.Var name) {
        inputs(span)
            .filter(input -> Activation.message(input) < 0)
            .forEach(input -> captures.add(new Tolls.Capture(name.slot(), input)));
      }
    }
  }

  /** An activation's measures over its inputs: its own, then those of the tolls that it gets. */
  List<Measure> inHand(Activation activation) {
    List<Measure> hand = new ArrayList<>(activation.measures.values());
    for (int i = 0; i < activation.messages.size(); i++) {
      Activation.Message message = activation.messages.get(i);
      for (Measure each : message.isPeek() ? List.<Measure>of() : of(message.route())) {
        int number = i;
        hand.add(each.renamed(field -> Activation.input(number, field)));
      }
    }
    return hand;
  }

  private static Span overFields(Span span) {
    return new Span(Activation.field(span.high()), Activation.field(span.low()));
  }

  private static IntStream inputs(Span span) {
    return IntStream.of(span.high(), span.low()).filter(input -> input != NONE);
  }

  private static List<Integer> messagesOf(Span span) {
    return inputs(span).map(Activation::message).distinct().boxed().toList();
  }
}
