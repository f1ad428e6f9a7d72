package tollgate.merge;

/** What is taken of the queue of delayed claims. Those that wait already must ask first. */
final class Room {
  private final class Tally {
    int claims;
    long bytes;

    boolean fits(Claim claim, int halves) {
      return claims < halves * claimsMax
          && bytes + claim.sizeBytes() <= (long) halves * Merge.DELAYED_BYTES_MAX;
    }

    void add(Claim claim) {
      claims++;
      bytes += claim.sizeBytes();
    }
  }

  private final Tally forFunds = new Tally();
  private final Tally forLedger = new Tally();
  private final Tally whole = new Tally();
  private final boolean boundsWhole;
  private final int claimsMax;
  private final int perPurseMax;

  Room(LedgerView<?> standing) {
    this.boundsWhole = standing.boundsWholeQueue();
    this.claimsMax = standing.limits().delayed();
    this.perPurseMax = standing.limits().delayedPerPurse();
  }

  /**
   * Those that waited for funds may wait for the ledger in a later cut, and overfill its half. That
   * frees no room in this one.
   */
  boolean takeForFunds(Claim claim) {
    return takeIf(
        forFunds.fits(claim, 1) && (!boundsWhole || whole.fits(claim, 2)), forFunds, claim);
  }

  /**
   * Anyone can make such a claim for nothing, so the second half of their room is for payers with
   * nothing waiting. One that waits already stays, since no lane would bring it again.
   */
  boolean takeForLedger(Claim claim, int waitingOnPayer) {
    boolean isHalfFull =
        forLedger.claims >= claimsMax / 2 || forLedger.bytes >= Merge.DELAYED_BYTES_MAX / 2;
    boolean hasRoom = waitingOnPayer < (isHalfFull ? 1 : perPurseMax) && forLedger.fits(claim, 1);
    return takeIf(hasRoom || claim.cutsWaited() > 0, forLedger, claim);
  }

  private boolean takeIf(boolean hasRoom, Tally half, Claim claim) {
    if (hasRoom) {
      half.add(claim);
      whole.add(claim);
    }
    return hasRoom;
  }
}
