package tollgate.prover.turns;

import tollgate.kernel.Formula;

/** A number that a {@link Quantity} does not look into. */
sealed interface Atom {
  /** One that the arguments fix. */
  record Fixed(Formula formula) implements Atom {}

  /** A field of a message that was taken: its value, or its count if it is a stack. */
  record Field(Survey.Taking taking, int index) implements Atom {}

  /** {@code now()} in one activation. */
  final class Clock implements Atom {
    /** The activation runs no earlier than this. */
    final Quantity earliest;

    Clock(Quantity earliest) {
      this.earliest = earliest;
    }
  }
}
