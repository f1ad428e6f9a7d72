package tollgate.kernel;

/**
 * The limits at which a cut leaves something for later. They are part of the rules, so every
 * network has the {@link #STANDARD} ones. Tests shrink them, to meet each in a short history.
 */
public record CutLimits(Size size, Runs runs, Waiting waiting) {
  public static final CutLimits STANDARD =
      new CutLimits(
          new Size(2048, 256, 8_000_000, 5_000_000, 1_000_000, 1_500_000, 32_000),
          new Runs(1 << 17, 64),
          new Waiting(4096, 256, 4 << 20, 384 << 10, 128));

  /**
   * A cut on validators of one core.
   *
   * @param few a cut of up to so many keeps the lanes' order, since it has time for nearly all
   * @param warmTicks a full cut, on a state that fits a validator's caches
   * @param coldTicks and on one that does not
   * @param sureTicks what a cut's deployments get whatever came before them
   * @param headroomTicks carried work begins no later than this before a cut is full, since it may
   *     overrun
   * @param lightTicks a direct call that declares more work is heavy
   */
  public record Size(
      int deployments,
      int few,
      long warmTicks,
      long coldTicks,
      long sureTicks,
      long headroomTicks,
      long lightTicks) {}

  /**
   * Runs that outlast a cut.
   *
   * @param slow open runs are the one thing that stays in memory. At so many, deployments and
   *     timers wait
   * @param promptPerPayer a payer with so many runs that still wait for a whole slice gets no more
   *     for now
   */
  public record Runs(int slow, int promptPerPayer) {}

  /**
   * Deployments that have yet to run.
   *
   * @param delayed how many may wait for funds, and as many for anything else
   * @param longQueueBytes a queue of more is long
   * @param importBytes the programs that one cut may load for the imports of the delayed
   * @param staleLookUps how many that have long lacked an import have it looked up in one cut
   */
  public record Waiting(
      int delayed, int delayedPerPurse, long longQueueBytes, long importBytes, int staleLookUps) {}
}
