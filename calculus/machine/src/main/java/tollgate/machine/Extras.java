package tollgate.machine;

import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.machine.edition.Gate;

/** The ticks of the nodes of a program that take no step, or far more time than their step. */
final class Extras {
  private static final Gate CHARGES_EVERY_NODE = Gate.since(5);

  static final int EMPTY_NEW_TICKS = 4;

  /** For each signer after the first. */
  static final int SIGNER_TICKS = 3;

  /** Hashing a URI, and spelling it out. */
  static final int REGISTER_TICKS = 24;

  private static final int TERM_TICKS = 8;

  private Extras() {}

  static void charge(long ticks, CutContext cut) {
    if (ticks > 0 && cut.has(CHARGES_EVERY_NODE)) {
      cut.meter().charge(ticks);
    }
  }

  /** Working out or comparing a form. A step covers one term. */
  static long ticksOf(Linear form) {
    return (long) TERM_TICKS * Math.max(0, form.terms().size() - 1);
  }

  /** Comparing a shape with another. A step covers all but the shapes of its return channels. */
  static long ticksOf(Shape shape) {
    long ticks = ticksOf(shape.toll());
    for (int i = 0; i < shape.arity(); i++) {
      if (shape.fields().get(i) instanceof Sort.Chan(Shape inner)) {
        ticks += inner.arity() / 2 + ticksOf(inner.toll()) / 2;
      }
    }
    return ticks;
  }
}
