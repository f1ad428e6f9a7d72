package tollgate.prover.toll;

import tollgate.kernel.Measure;
import tollgate.prover.flow.Route;

/** Why an inequality is there, in terms that a refusal can use. */
sealed interface Reason {
  /** A contract's tolls, or a quote's cost, must pay for its body. */
  record Body(Activation activation) implements Reason {}

  /** Another deployment has settled a route's toll. */
  record Given(Route route) implements Reason {}

  /** A persistent message carries no toll. */
  record Persistent(Charge.Toll toll) implements Reason {}

  /** A payment cannot depend on a measure, since the payer has no bound on it. */
  record UnknownSize(Activation payer, Charge.Payment payment, Measure measure) implements Reason {}

  /** A counter starts past the one value that its loop stops at. */
  record Overshoot(Charge.Payment payment) implements Reason {}
}
