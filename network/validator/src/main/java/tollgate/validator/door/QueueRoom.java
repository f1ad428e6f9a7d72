package tollgate.validator.door;

import java.util.List;
import java.util.Optional;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Type;
import tollgate.protocol.Import;
import tollgate.runtime.Services;
import tollgate.state.QueueLoad;
import tollgate.validator.pace.DecayingSum;
import tollgate.validator.pace.TokenBucket;

/**
 * Keeps the ledger's queue short, by the ledger's own figures. A heavy call has room while the work
 * ahead of it would take about a second. A light one keeps its time by being queued, so a stranger
 * must not be able to shut it out: it is turned away only once our own lane's part of the queue
 * could come to hold up the lane. What calls no one and draws no asset stands in no line, and is
 * never turned away here.
 */
final class QueueRoom {
  /** A {@link Backlog} full of lighter calls is a second or two of work. */
  static final long HEAVY_TICKS = 40_000;

  /** Leaders hold back whole lanes from four times this. */
  static final long BYTES_MAX = 2 << 20;

  /** About how long a deployment takes from its block to its cut. */
  private static final long PATH_MICROS = 500_000;

  private static final long WAIT_MICROS = 750_000;
  private static final long SECOND_MICROS = 1_000_000;
  private static final double TICKS_PER_SECOND_MIN = 2.0 * QueueLoad.LONG_LINE_TICKS;

  /** All doors together take this much whatever is queued, so liars cannot shut any. */
  private static final double SURE_TICKS_PER_SECOND = QueueLoad.LONG_LINE_TICKS / 2.0;

  private final Clock clock;
  private final int self;
  private final int lanes;
  private final DecayingSum entered = new DecayingSum(PATH_MICROS);
  private final DecayingSum drained = new DecayingSum(SECOND_MICROS);
  private final TokenBucket sure;
  private QueueLoad queue = QueueLoad.NONE;
  private long bytes;
  private long ticksInLongLines;

  /** Calls often do far less than they declare, so that counts only where cuts have been full. */
  private long strainedUntilMicros = Long.MIN_VALUE;

  QueueRoom(Clock clock, int self, int lanes) {
    this.clock = clock;
    this.self = self;
    this.lanes = lanes;
    double ticksPerSecond = SURE_TICKS_PER_SECOND / lanes;
    this.sure = new TokenBucket(ticksPerSecond, ticksPerSecond, clock.nowMicros());
  }

  /** So much declared work has entered some lane. */
  void onEntered(long ticks, boolean isOurs) {
    entered.add(ticks, clock.nowMicros());
    if (isOurs && ticks > HEAVY_TICKS && sure.left(clock.nowMicros()) > 0) {
      sure.spend(ticks, clock.nowMicros());
    }
  }

  /** A cut has brought so much declared work, and left this. */
  void onCut(long broughtTicks, QueueLoad left) {
    drained.add(Math.max(0, queue.ticks() + broughtTicks - left.ticks()), clock.nowMicros());
    queue = left;
    bytes = left.bytes();
    ticksInLongLines = left.ticksByLine().values().stream().mapToLong(it -> it).sum();
    if (left.ticks() >= QueueLoad.LONG_LINE_TICKS) {
      strainedUntilMicros = clock.nowMicros() + Shares.MEMORY_MICROS;
    }
  }

  QueueLoad queue() {
    return queue;
  }

  /** Whether it could turn anything away now. */
  boolean isShort() {
    return clock.nowMicros() < strainedUntilMicros || bytes > BYTES_MAX / 2;
  }

  /** The worse the rank, the less room: from one and a half times the usual to a half. */
  Optional<Denial> denialOf(List<Import> imports, VerifiedProgram program, long ticks, int rank) {
    double part = 1.5 - (double) rank / Shares.RANKS;
    long lineTicks = longestLine(imports, program);
    double bytesMax = part * (lineTicks > 0 ? BYTES_MAX : 2 * BYTES_MAX);
    if (bytes > bytesMax
        && (!imports.isEmpty() || mayDrawAnAsset(program))
        && queue.bytesByLane().getOrDefault(self, 0L) > bytesMax / lanes) {
      return Optional.of(Denial.LINE);
    }
    long now = clock.nowMicros();
    if (ticks <= HEAVY_TICKS || now >= strainedUntilMicros || sure.left(now) > 0) {
      return Optional.empty();
    }
    // Long lines share the cuts, and none holds up a call that stands in another.
    long ahead =
        lineTicks * queue.ticksByLine().size() + Math.max(0, queue.ticks() - ticksInLongLines);
    double ticksPerSecond = Math.max(TICKS_PER_SECOND_MIN, drained.get(now));
    double room = part * ticksPerSecond * (PATH_MICROS + WAIT_MICROS) / SECOND_MICROS;
    return ahead + entered.get(now) < room ? Optional.empty() : Optional.of(Denial.WORK);
  }

  /** Such a draw may have to wait behind its issuer's callers. */
  private static boolean mayDrawAnAsset(VerifiedProgram program) {
    Direct direct = program.program().direct();
    return direct != null && direct.draws().stream().anyMatch(it -> it.bound() != Type.TOKEN);
  }

  /** Of the long lines that a call would stand in, or 0. */
  private long longestLine(List<Import> imports, VerifiedProgram program) {
    List<Header.Import> declared = program.program().header().imports();
    long ticks = 0;
    for (int i = 0; i < Math.min(imports.size(), declared.size()); i++) {
      var line = declared.get(i).isSentOn() ? Services.PLAIN_LINE : imports.get(i).pin();
      ticks = Math.max(ticks, queue.ticksByLine().getOrDefault(line, 0L));
    }
    return ticks;
  }
}
