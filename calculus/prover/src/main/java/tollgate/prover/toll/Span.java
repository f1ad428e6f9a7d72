package tollgate.prover.toll;

import tollgate.kernel.Measure;

/** {@code |high| - |low|}: a measure without its offset. A hand has one measure for each. */
record Span(int high, int low) {
  static Span of(Measure measure) {
    return new Span(measure.high(), measure.low());
  }

  Span reversed() {
    return new Span(low, high);
  }
}
