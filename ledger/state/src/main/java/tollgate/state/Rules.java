package tollgate.state;

/**
 * One version of the rules by which cuts run. A validator replays its stored cuts, so a version
 * that a release has run never changes.
 */
public interface Rules {
  int version();

  /** Takes up a state that these rules wrote. */
  Engine open(Commons commons, Records records);
}
