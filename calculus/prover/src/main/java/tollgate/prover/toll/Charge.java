package tollgate.prover.toll;

import static tollgate.kernel.Measure.NONE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.kernel.Measure;
import tollgate.kernel.Proc;
import tollgate.prover.flow.Route;

/** What a piece of one activation takes out of its hand. */
sealed interface Charge {
  record Steps(int at, long count) implements Charge {}

  record All(List<Charge> parts) implements Charge {}

  record OneOf(List<Charge> alternatives) implements Charge {}

  record Attempt(Charge attempt, Charge otherwise) implements Charge {}

  /** Running a value that may be any of some quotes, or code from outside up to a cost. */
  record Run(Proc.Eval eval, List<Activation> quotes, long declaredCost) implements Charge {}

  /** A toll or a reserve: a linear form, at the sizes that are known here. */
  sealed interface Payment extends Charge {
    int at();

    Facts facts();

    /** What is known of one of the form's variables. */
    Estimate operand(int variable);

    /** A bound on one of the form's measures. */
    default @Nullable Size bound(Measure measure) {
      return below(measure.high() == NONE ? Size.of(0) : operand(measure.high()).size(), measure);
    }

    /** Whether a measure's high variable is a collection, whose length has a limit. */
    default boolean isLimited(Measure measure) {
      return measure.high() != NONE && operand(measure.high()).isCollection();
    }

    default @Nullable Size boundByLimit(Measure measure) {
      return isLimited(measure) ? below(Size.of(Limits.ITEMS_MAX), measure) : null;
    }

    private @Nullable Size below(@Nullable Size high, Measure measure) {
      Size low = measure.low() == NONE ? Size.of(0) : operand(measure.low()).size();
      return Size.plus(Size.minus(high, low), measure.offset());
    }
  }

  record Toll(Proc.Send send, Route route, List<Estimate> arguments, Facts facts)
      implements Payment {
    @Override
    public int at() {
      return send.at();
    }

    @Override
    public Estimate operand(int field) {
      return arguments.get(field).tested(route.sort(field));
    }
  }

  record Reserve(Activation payer, Activation continuation, Facts facts) implements Payment {
    @Override
    public int at() {
      return continuation.at;
    }

    @Override
    public Estimate operand(int variable) {
      return payer.estimate(variable);
    }
  }
}
