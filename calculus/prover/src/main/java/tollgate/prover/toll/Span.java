package tollgate.prover.toll;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Measure;

/**
 * {@code |high| - |low|}, perhaps times another span: a measure without its offsets. A hand has one
 * measure for each.
 */
record Span(int high, int low, @Nullable Span times) {
  Span(int high, int low) {
    this(high, low, null);
  }

  static Span of(Measure measure) {
    Measure times = measure.times();
    return new Span(measure.high(), measure.low(), times == null ? null : of(times));
  }

  Span times(@Nullable Span factor) {
    return new Span(high, low, factor);
  }

  Span reversed() {
    return new Span(low, high);
  }
}
