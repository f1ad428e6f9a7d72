package tollgate.validator.feed;

/** What a follower makes of one of its sources. */
public enum SourceState {
  FEEDING,
  /** It is asked only if others fail. */
  SPARE,
  /** It was last unreachable, silent or late, or lacked the cuts. */
  FAILING,
  LIED
}
