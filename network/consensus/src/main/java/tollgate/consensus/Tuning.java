package tollgate.consensus;

import java.util.Set;

/**
 * The protocol's paces. The first two and the last are part of the rules, and must be the same
 * everywhere.
 *
 * @param termViews how many views in a row one leader has
 * @param aheadViews how many views a vote may run ahead of the last certificate
 * @param cutMicros the least time between a leader's cuts
 * @param bundleMicros the least time between a region's bundles, or 0 to send blocks to everyone
 * @param relayedSizeMin the smallest committee in which votes and blocks go through relays
 * @param remoteRegions regions that never lead, since every block and cut would have far to go
 */
public record Tuning(
    int termViews,
    int aheadViews,
    long cutMicros,
    long bundleMicros,
    int relayedSizeMin,
    Set<String> remoteRegions) {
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
    this(termViews, aheadViews, cutMicros, bundleMicros, relayedSizeMin, Set.of());
  }

  public Tuning withRemoteRegions(Set<String> regions) {
    return new Tuning(termViews, aheadViews, cutMicros, bundleMicros, relayedSizeMin, regions);
  }
}
