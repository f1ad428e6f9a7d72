package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Measure;

/** Adds up a bill, as a form over the measures that its activation has in hand. */
final class Hand {
  private final Needs needs;
  private final Activation activation;
  private final List<Measure> measures;

  Hand(Needs needs, Activation activation, List<Measure> measures) {
    this.needs = needs;
    this.activation = activation;
    this.measures = measures;
  }

  /** The most steps that the activation takes itself. */
  static long ownSteps(Charge charge) {
    return switch (charge) {
      case Charge.Steps steps -> steps.count();
      case Charge.All all -> all.parts().stream().mapToLong(Hand::ownSteps).sum();
      case Charge.OneOf one ->
          one.alternatives().stream().mapToLong(Hand::ownSteps).max().orElse(0);
      case Charge.Attempt attempt -> ownSteps(attempt.attempt()) + ownSteps(attempt.otherwise());
      case Charge.Run _, Charge.Payment _ -> 0;
    };
  }

  Form total(Charge charge) {
    return switch (charge) {
      case Charge.Steps steps -> Form.of(Cost.of(steps.count()), measures);
      case Charge.All all -> {
        Form sum = Form.of(Cost.ZERO, measures);
        for (Charge part : all.parts()) {
          sum = sum.plus(total(part));
        }
        yield sum;
      }
      case Charge.OneOf one ->
          needs.dearest(one.alternatives().stream().map(this::total).toList(), measures);
      case Charge.Attempt attempt -> {
        Form afterFault = total(attempt.otherwise()).plus(Cost.of(ownSteps(attempt.attempt())));
        yield needs.dearest(List.of(total(attempt.attempt()), afterFault), measures);
      }
      case Charge.Run run -> Form.of(needs.run(run), measures);
      case Charge.Payment payment -> pay(payment, needs.asked(payment));
    };
  }

  private Form pay(Charge.Payment payment, Form asked) {
    Form paid = Form.of(asked.constant(), measures);
    for (int i = 0; i < asked.measures().size(); i++) {
      Measure measure = asked.measures().get(i);
      Cost rate = asked.coefficient(i);
      Size bound = payment.bound(measure);
      if (measure.natural() && bound != null && bound.isConstant() && misses(payment, i, bound)) {
        needs.program.require(Cost.ZERO, rate, new Reason.Overshoot(payment));
      }
      Measure times = measure.times();
      Form term =
          times == null
              ? pay(payment, rate, measure, null)
              : payProduct(payment, rate, measure, payment.bound(times));
      if (term == null && times != null) {
        term = payProduct(payment, rate, measure, payment.boundByLimit(times));
      }
      if (term == null) {
        needs.program.require(
            Cost.ZERO, rate, new Reason.UnknownSize(activation, payment, measure));
      } else {
        paid = paid.plus(term);
      }
    }
    needs.paid.put(payment, paid);
    return paid;
  }

  /** A factor is charged as a constant, or as one measure in hand that is no less. */
  private @Nullable Form payProduct(
      Charge.Payment payment, Cost rate, Measure measure, @Nullable Size times) {
    if (times == null || times.spans().size() > 1) {
      return null;
    }
    if (times.isConstant()) {
      return pay(payment, Cost.ZERO.plus(Math.max(0, times.constant()), rate), measure, null);
    }
    Span factor = times.spans().getFirst();
    int index = indexOf(factor);
    return index >= 0 && times.constant() <= measures.get(index).offset()
        ? pay(payment, rate, measure, factor)
        : null;
  }

  private @Nullable Form pay(
      Charge.Payment payment, Cost rate, Measure measure, @Nullable Span factor) {
    Size bound = payment.bound(measure);
    Form term = pay(rate, bound, factor, payment.facts());
    if (term == null && payment.isLimited(measure)) {
      term = pay(rate, payment.boundByLimit(measure), factor, payment.facts());
      needs.slack.add(new Needs.Slack(payment, rate));
    } else if (bound != null && strides(bound)) {
      needs.slack.add(new Needs.Slack(payment, rate));
    }
    return term;
  }

  private int indexOf(Span span) {
    return measures.stream().map(Span::of).toList().indexOf(span);
  }

  /** Whether a counter starts past the value that its loop stops at, or will step over it. */
  private boolean misses(Charge.Payment payment, int measure, Size start) {
    return start.constant() < 0
        || (payment instanceof Charge.Toll toll
            && start.exact()
            && start.constant() % needs.measures.onlyStride(toll.route(), measure) != 0);
  }

  /** A coefficient is whole, so a counter that moves by more than 1 may free more than it needs. */
  private boolean strides(Size next) {
    return measures.stream()
        .anyMatch(
            now ->
                next.spans().equals(List.of(Span.of(now))) && now.offset() - next.constant() > 1);
  }

  /**
   * {@code rate · max(0, bound)} times a factor, or null if the bound is not made of measures in
   * hand. Where a guard has shown that those measures are above 0, a bound below them frees tokens,
   * and those pay for one turn of a loop.
   */
  private @Nullable Form pay(Cost rate, @Nullable Size bound, @Nullable Span factor, Facts facts) {
    if (bound == null) {
      return null;
    }
    List<Cost> coefficients = new ArrayList<>(Form.of(Cost.ZERO, measures).coefficients());
    long rest = bound.constant();
    long least = 0;
    for (Span span : bound.spans()) {
      int index = indexOf(span.times(factor));
      if (index < 0) {
        return null;
      }
      coefficients.set(index, coefficients.get(index).plus(rate));
      rest = Math.subtractExact(rest, measures.get(index).offset());
      least = Math.addExact(least, least(measures.get(index).times(null), facts));
    }
    Cost left = Cost.ZERO.plus(Math.max(rest, -least), rate);
    if (factor != null) {
      coefficients.set(indexOf(factor), left);
    }
    return new Form(factor == null ? left : Cost.ZERO, measures, coefficients);
  }

  private long least(Measure measure, Facts facts) {
    OptionalLong start = activation.floor(Span.of(measure));
    if (measure.natural()) {
      start = OptionalLong.of(Math.max(-measure.offset(), start.orElse(Long.MIN_VALUE)));
    }
    OptionalLong floor = facts.floor(Span.of(measure), start);
    return floor.isEmpty() ? 0 : Math.max(0, Math.addExact(floor.getAsLong(), measure.offset()));
  }
}
