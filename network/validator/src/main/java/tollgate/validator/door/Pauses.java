package tollgate.validator.door;

import java.util.Arrays;
import tollgate.host.Host;
import tollgate.validator.pace.DecayingSum;

/**
 * Has a deployment listen to the other doors before it enters. The odds of a pause grow
 * exponentially with its length, so that a few doors go first and the rest hear of them in time,
 * however many they are. That keeps them from all taking the same spare room, or all sending the
 * same copy.
 */
final class Pauses {
  /** About how long a block takes to reach the other doors. */
  static final long JOURNEY_MICROS = 150_000;

  /** Where this much has just asked to enter, payers past their share pause twice as long. */
  private static final long CROWD_COST = 20_000;

  /** Past a long payout, one counts as several, so that the first to go are the small ones. */
  private static final double LUMP_COST = 3_500;

  /** Of a rank or better. Each may hold a program of 64 KiB that the mempool does not count. */
  private static final int DEAR_MAX = 128;

  private final Host host;
  private final int lanes;
  private final DecayingSum dearHere = new DecayingSum(JOURNEY_MICROS);
  private final int[] dearPausing = new int[Shares.RANKS];

  Pauses(Host host, int lanes) {
    this.host = host;
    this.lanes = lanes;
  }

  boolean isFullFor(Claim claim, int rank) {
    return claim.isDear() && Arrays.stream(dearPausing, 0, rank + 1).sum() >= DEAR_MAX;
  }

  /**
   * @param room what all doors together may take before they have heard of each other
   * @param isCopied whether every door may have it
   */
  long drawMicros(Claim claim, int rank, long room, boolean isCopied) {
    double contenders = isCopied ? lanes : 0;
    long growthMicros = JOURNEY_MICROS;
    if (claim.isDear()) {
      double asked = dearHere.get(host.loop().nowMicros());
      dearHere.add(claim.cost(), host.loop().nowMicros());
      growthMicros *= asked > CROWD_COST && rank >= Shares.FIRST_RANK_PAST_SHARE ? 2 : 1;
      double lump = Math.max(1, claim.cost() / LUMP_COST);
      contenders = Math.max(contenders, lump * lanes * (asked + claim.cost()) / room);
    }
    double ahead = contenders <= 1 ? 0 : contenders * host.random().nextDouble();
    return (long) (growthMicros * StrictMath.log(Math.max(1, ahead)));
  }

  void begin(Claim claim, int rank, long micros, Runnable then) {
    int dear = claim.isDear() ? 1 : 0;
    dearPausing[rank] += dear;
    host.loop()
        .after(
            micros,
            () -> {
              dearPausing[rank] -= dear;
              then.run();
            });
  }
}
