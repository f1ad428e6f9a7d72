package tollgate.consensus;

/** What a disk knows of its key's votes in this epoch, and so whether it has voted in a later. */
public enum VoteMemory {
  /** It knows of nothing wrong with its log. */
  OWN,
  /** The survivors of a disaster have answered for it, in this run or an earlier one. */
  BORROWED,
  NONE
}
