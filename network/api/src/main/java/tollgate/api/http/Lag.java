package tollgate.api.http;

/** How promptly a piece of a stream is owed. Each kind has a budget, so none holds up another. */
public enum Lag {
  /** News that has just come. */
  NONE,
  /** What its reader has missed, from the disk. */
  BEHIND,
  /** One of a series in which the next makes up for any that is missed. */
  HARMLESS
}
