package tollgate.validator.history;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Window;

/**
 * Consecutive heights, from {@code low} to {@code high}: every cut whose time lies between {@code
 * fromMs} and {@code untilMs}, both included.
 *
 * @param below the hash of the checkpoint under {@code low}
 */
public record Span(long low, long high, long fromMs, long untilMs, Hash below, long bytes) {
  public static final Span NONE = new Span(-1, -2, Long.MAX_VALUE, 0, Hash.ZERO, 0);

  static Span of(CutRecord record, long bytes) {
    Checkpoint at = record.checkpoint();
    // The genesis is at time 0, which would make the first span decades long.
    long fromMs = at.height() <= 1 ? at.timeMs() : record.previous().timeMs() + 1;
    return new Span(at.height(), at.height(), fromMs, at.timeMs(), at.parent(), bytes);
  }

  static Span decode(Decoder in) {
    return new Span(in.nat(), in.nat(), in.nat(), in.nat(), in.hash(), in.nat());
  }

  Encoder encode(Encoder out) {
    return out.nat(low).nat(high).nat(fromMs).nat(untilMs).hash(below).nat(bytes);
  }

  public boolean isEmpty() {
    return low > high;
  }

  public boolean holds(long height) {
    return low <= height && height <= high;
  }

  long lengthMs() {
    return isEmpty() ? 0 : untilMs - fromMs;
  }

  /** Whether every cut that could have accepted a deployment with this window is in the span. */
  public boolean covers(Window window) {
    return !isEmpty() && (low <= 1 || fromMs <= window.fromMs()) && untilMs > window.untilMs();
  }

  boolean touches(long height) {
    return height == high + 1 || height == low - 1;
  }

  /** This span and one that touches it. */
  Span with(Span other) {
    Span lower = low < other.low ? this : other;
    Span upper = low < other.low ? other : this;
    long startMs = lower.high == 0 ? upper.fromMs : lower.fromMs;
    return new Span(
        lower.low, upper.high, startMs, upper.untilMs, lower.below, bytes + other.bytes);
  }
}
