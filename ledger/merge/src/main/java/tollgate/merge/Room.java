package tollgate.merge;

/** What is taken of one half of the queue of delayed claims. */
final class Room {
  private int claims;
  private int bytes;

  /** Makes room for the claim, if there is any. */
  boolean take(Claim claim) {
    if (claims == Merge.DELAYED_MAX || claim.sizeBytes() > Merge.DELAYED_BYTES_MAX - bytes) {
      return false;
    }
    claims++;
    bytes += claim.sizeBytes();
    return true;
  }
}
