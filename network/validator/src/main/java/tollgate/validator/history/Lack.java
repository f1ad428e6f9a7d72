package tollgate.validator.history;

/** Why a peer does not serve a height. Releases before 0.5.0 say only the first, for any reason. */
public enum Lack {
  /** It has pruned the height, or has given it up. */
  SETTLED,
  /** It is filling its own history, and may yet get the height from another. */
  SEEKING,
  /** It has yet to reach the present, and may get the height from its own cuts. */
  BEHIND
}
