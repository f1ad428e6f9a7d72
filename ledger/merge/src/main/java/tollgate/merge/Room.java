package tollgate.merge;

/** What is taken of one half of the queue of delayed claims. */
final class Room {
  private int claims;
  private int bytes;

  /** Makes room for the claim, if there is any. */
  boolean take(Claim claim) {
    if (claims >= Merge.DELAYED_MAX || claim.sizeBytes() > Merge.DELAYED_BYTES_MAX - bytes) {
      return false;
    }
    claims++;
    bytes += claim.sizeBytes();
    return true;
  }

  /**
   * For a claim that waits for the ledger, which anyone can make for nothing. The second half is
   * for payers with nothing waiting. One that waits already stays, since no lane would bring it
   * again.
   */
  boolean takeFairly(Claim claim, int waitingOnPayer) {
    if (claim.cutsWaited() > 0) {
      claims++;
      bytes += claim.sizeBytes();
      return true;
    }
    boolean isHalfFull = claims >= Merge.DELAYED_MAX / 2 || bytes >= Merge.DELAYED_BYTES_MAX / 2;
    return waitingOnPayer < (isHalfFull ? 1 : Merge.DELAYED_PER_PURSE_MAX) && take(claim);
  }
}
