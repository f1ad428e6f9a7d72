package tollgate.consensus;

import java.util.Set;

/**
 * The protocol's paces. The first two and the remote regions are part of the rules, and must be the
 * same everywhere.
 *
 * @param termViews how many views in a row one leader has
 * @param aheadViews how many views a vote may run ahead of the last certificate
 * @param cutMicros the least time between a leader's cuts
 * @param bundleMicros the least time between a region's bundles, or 0 to send blocks to everyone
 * @param relayedSizeMin the smallest committee in which votes and blocks go through relays
 * @param remoteRegions regions that never lead, since every block and cut would have far to go
 * @param outwaitsSilence whether, in a stall, 10 s of silence from the rest lets a restarted quorum
 *     vote on its disks' word. A network then needs no operator however many stay down after a
 *     blackout. It is off because a restored third can then fork history: turn it on only where no
 *     disk is ever restored. See journal/trusting-a-disk.md
 */
public record Tuning(
    int termViews,
    int aheadViews,
    long cutMicros,
    long bundleMicros,
    int relayedSizeMin,
    Set<String> remoteRegions,
    boolean outwaitsSilence) {
  public static final Tuning STANDARD = new Tuning(1024, 5, 50_000, 20_000, 12);

  public Tuning {
    if (aheadViews < 0 || termViews <= aheadViews) {
      throw new IllegalArgumentException("a term must be longer than a vote may run ahead");
    }
    remoteRegions = Set.copyOf(remoteRegions);
  }

  /** With every region leading. */
  public Tuning(
      int termViews, int aheadViews, long cutMicros, long bundleMicros, int relayedSizeMin) {
    this(termViews, aheadViews, cutMicros, bundleMicros, relayedSizeMin, Set.of(), false);
  }

  public Tuning withRemoteRegions(Set<String> regions) {
    return new Tuning(
        termViews, aheadViews, cutMicros, bundleMicros, relayedSizeMin, regions, outwaitsSilence);
  }

  public Tuning withOutwaitsSilence(boolean outwaits) {
    return new Tuning(
        termViews, aheadViews, cutMicros, bundleMicros, relayedSizeMin, remoteRegions, outwaits);
  }
}
