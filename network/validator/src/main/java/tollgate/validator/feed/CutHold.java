package tollgate.validator.feed;

import tollgate.validator.peers.Guest;

/**
 * Puts off the pruning of cuts that an absent archive could get nowhere else: while no listed
 * follower keeps up, and after a switch of rules, at which every follower of an older release
 * stops. Each hold ends once a budget of newer cuts has come, so no follower can fill the disk.
 */
public final class CutHold {
  static final long BYTES_MAX = 1L << 30;

  /** Each kept cut also takes heap, so even an empty one is charged. */
  static final int CUT_OVERHEAD_BYTES = 8 << 10;

  /** Pruning stays at a height until so many bytes of cuts have come in all. */
  private record Stay(long height, long untilBytes) {
    static final Stay NONE = new Stay(0, 0);
  }

  private Stay forListed = Stay.NONE;
  private Stay forSwitch = Stay.NONE;
  private long bytes;
  private long agedHeight;
  private long certifiedHeight;
  private int rules;
  private boolean hasFed;

  /** Call it often, with the height up to which cuts are old enough. Returns how far to prune. */
  public long limit(long aged) {
    agedHeight = aged;
    return hasFed ? Math.min(heightUnder(forListed), heightUnder(forSwitch)) : aged;
  }

  void onFinal(long payloadBytes) {
    bytes += CUT_OVERHEAD_BYTES + payloadBytes;
  }

  void onCertified(long height, int itsRules) {
    if (rules > 0 && itsRules > rules) {
      forSwitch = new Stay(heightUnder(forSwitch), bytes + BYTES_MAX);
    }
    rules = Math.max(rules, itsRules);
    certifiedHeight = height;
  }

  void onRequest(Guest guest, long fromHeight) {
    hasFed = true;
    if (guest == Guest.LISTED && fromHeight > certifiedHeight - FeedPage.CUTS_MAX) {
      forListed = new Stay(agedHeight, bytes + BYTES_MAX);
    }
  }

  private long heightUnder(Stay stay) {
    return bytes < stay.untilBytes() ? stay.height() : agedHeight;
  }
}
