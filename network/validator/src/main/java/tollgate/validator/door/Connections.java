package tollgate.validator.door;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Recent;
import tollgate.validator.pace.DecayingSum;
import tollgate.validator.pace.TokenBucket;

/**
 * How each connection's deployments have lately fared in their checks. It is all that a door knows
 * of a flood that spreads itself over many payers, and it counts only while that door is flooded.
 */
final class Connections {
  /** A new program of 6 KiB costs less. Above it, a deployment is large. */
  static final long SMALL_COST_MAX = 1_000;

  /** A record gains one for each deployment that passes, and loses two for each that fails. */
  static final int PROVEN_RECORD = 8;

  private static final int FAILURE = -2;

  /** So that a sender who has mended its ways is soon through. */
  private static final int RECORD_MIN = -16;

  /** What all doors together check for failing connections, so that those can mend a record. */
  private static final double FAILING_COST_PER_SECOND = 1_000;

  /** A door that sees more than its even part of so many failures a second is flooded. */
  static final double FAILURES_MAX = 100;

  /** Honest senders are throttled too, and try again. So it takes many to count as one failure. */
  private static final int THROTTLES_PER_FAILURE = 20;

  private static final int THROTTLES_PER_LARGE = 5;

  /** A door stays flooded for this long. */
  static final long FLOODED_MICROS = 5_000_000;

  private static final int TRACKED_MAX = 16_384;

  /** When a deployment is served. */
  enum Turn {
    USUAL,
    /** Only while next to nothing else in the network wants spare room. */
    LAST,
    NEVER
  }

  private final Clock clock;
  private final int lanes;
  private final Recent<Long, DecayingSum> records = new Recent<>(TRACKED_MAX);
  private final DecayingSum failures = new DecayingSum(1_000_000);
  private final TokenBucket forFailing;
  private long floodedFromMicros;
  private long floodedUntilMicros = Long.MIN_VALUE;

  // The record that was last used. Each deployment of a batch asks for it some six times.
  private long lastSource;
  private @Nullable DecayingSum lastRecord;

  Connections(Clock clock, int lanes) {
    this.clock = clock;
    this.lanes = lanes;
    double costPerSecond = FAILING_COST_PER_SECOND / lanes;
    this.forFailing = new TokenBucket(costPerSecond, 10 * costPerSecond, clock.nowMicros());
  }

  /** Whether its check is likely to pass, or at least to be cheap. */
  boolean isPromising(long source, long cost) {
    long record = recordOf(source);
    return record > 0 || (record == 0 && cost <= Cost.ORDINARY);
  }

  /** Asked once for each submission. What is not even checked keeps the door flooded. */
  boolean grantsCheck(long source, long cost) {
    if (!isFlooded() || recordOf(source) >= 0) {
      return true;
    }
    if (cost <= SMALL_COST_MAX && forFailing.left(clock.nowMicros()) > 0) {
      forFailing.spend(cost, clock.nowMicros());
      return true;
    }
    countFailure(THROTTLES_PER_FAILURE);
    return false;
  }

  /** One that has been waiting {@code sinceMicros}, from before the flood, may be part of it. */
  Turn turnOf(long source, long cost, long sinceMicros) {
    if (cost <= SMALL_COST_MAX || !isFlooded()) {
      return Turn.USUAL;
    }
    long record = recordOf(source);
    if (record >= PROVEN_RECORD) {
      return Turn.USUAL;
    }
    boolean mayComeLast = record >= 0 && cost <= SpareRoom.LAST_COST_PER_SECOND;
    return mayComeLast && floodedFromMicros <= sinceMicros ? Turn.LAST : Turn.NEVER;
  }

  /** During a flood only small ones count, or a few lucky draws would prove a part of it. */
  void onPassed(long source, long cost) {
    if (cost <= SMALL_COST_MAX || !isFlooded()) {
      addToRecord(source, 1);
    }
  }

  void onFailed(long source) {
    addToRecord(source, Math.max(FAILURE, RECORD_MIN - recordOf(source)));
    countFailure(THROTTLES_PER_FAILURE);
  }

  /** A flood may be all valid, and show only in how much room strangers ask for. */
  void onNoRoom(long source, long cost) {
    onThrottled(source, cost > SMALL_COST_MAX ? THROTTLES_PER_LARGE : 1);
  }

  /** It was not its turn. That counts little, or one sender's retries would keep a door flooded. */
  void onThrottled(long source) {
    onThrottled(source, 1);
  }

  /** A flood's small ones pass, and would prove its connections unless the rest took that back. */
  private void onThrottled(long source, int throttles) {
    long record = recordOf(source);
    if (record <= 0) {
      countFailure(throttles);
    } else if (isFlooded()) {
      addToRecord(source, Math.max(FAILURE, -record));
    }
  }

  /** Whether the door is flooded, and has had nothing good from this connection. */
  boolean mayBeOfTheFlood(long source) {
    return isFlooded() && recordOf(source) <= 0;
  }

  private void addToRecord(long source, long change) {
    if (source != lastSource || lastRecord == null) {
      lastSource = source;
      lastRecord = records.getOrAdd(source, () -> new DecayingSum(Shares.MEMORY_MICROS));
    }
    lastRecord.add(change, clock.nowMicros());
  }

  private void countFailure(int throttles) {
    failures.add(throttles, clock.nowMicros());
    if (lanes * failures.get(clock.nowMicros()) > FAILURES_MAX * THROTTLES_PER_FAILURE) {
      floodedFromMicros = isFlooded() ? floodedFromMicros : clock.nowMicros();
      floodedUntilMicros = clock.nowMicros() + FLOODED_MICROS;
    }
  }

  boolean isFlooded() {
    return clock.nowMicros() < floodedUntilMicros;
  }

  private long recordOf(long source) {
    if (source != lastSource) {
      lastSource = source;
      lastRecord = records.get(source);
    }
    return lastRecord == null ? 0 : Math.round(lastRecord.get(clock.nowMicros()));
  }
}
