package tollgate.consensus;

import java.util.OptionalLong;

/**
 * Foresees the leader's cuts, so that a lane can make one block for each, just in time. A cut is
 * made half a round trip before we see it, and a block needs the other half to get there. A leader
 * can mislead us, but delays our blocks that way by no more than its slowest pace could.
 */
final class Beat {
  /** Early costs a deployment that long, and late a whole cut. */
  private static final long MARGIN_MICROS = 10_000;

  private static final int SMOOTHING_CUTS = 4;

  /** A cut's time is in whole milliseconds. */
  private static final long ROUNDING_MICROS = 1_000;

  private final Context context;
  private final Placement placement;
  private long view;
  private long timeMs;
  private long seenMicros = Peers.LONG_AGO;
  private long periodMicros;
  private boolean isSteady;

  Beat(Context context, Placement placement) {
    this.context = context;
    this.placement = placement;
    periodMicros = context.tuning().cutMicros();
  }

  void onProposal(Cut cut) {
    long leastMicros = context.tuning().cutMicros() - ROUNDING_MICROS;
    long slowestMicros = (long) (Pace.SLOWDOWN_MAX * context.tuning().cutMicros());
    long stepMicros = 1_000L * Math.clamp(cut.timeMs() - timeMs, 0, Integer.MAX_VALUE);
    isSteady = cut.view() == view + 1 && stepMicros >= leastMicros && stepMicros <= slowestMicros;
    periodMicros += isSteady ? (stepMicros - periodMicros) / SMOOTHING_CUTS : 0;
    view = cut.view();
    timeMs = cut.timeMs();
    seenMicros = context.nowMicros();
  }

  /**
   * When to make the block that follows one of some moment, if cuts are coming at a steady pace.
   */
  OptionalLong nextAfter(long madeMicros) {
    OptionalLong roundTrip = placement.roundTripMicros(context.terms().leaderOf(view));
    if (!isSteady || context.microsSince(seenMicros) > 2 * periodMicros || roundTrip.isEmpty()) {
      return OptionalLong.empty();
    }
    long soonestMicros = madeMicros + periodMicros / 2;
    long slotMicros = seenMicros - roundTrip.getAsLong() - MARGIN_MICROS;
    return OptionalLong.of(soonestMicros + Math.floorMod(slotMicros - soonestMicros, periodMicros));
  }
}
