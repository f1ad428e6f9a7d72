package tollgate.state;

/**
 * Why a deployment that is in order does not run in a cut, and what it keeps meanwhile. The
 * ledger's reasons never cost it its place. Its sender's may.
 */
enum Reason {
  /** The cut has no time for it, or no place in the machine, or no turn left for a trial. */
  TIME(Keeps.PLACE),

  /** Something earlier that it may touch has yet to run. */
  TURN(Keeps.PLACE),

  /** It is delayed already, and the cut has no time to look its imports up again. */
  LOOK_UP(Keeps.ID),

  /** Long runs have the room that it needs, or its payer has too many of them. */
  ROOM(Keeps.ID),

  /**
   * What it imports has yet to run, and was final no earlier than itself, or long ago, or never.
   */
  PUBLISHER(Keeps.ID),
  /** Earlier deployments wait to spend the money that it needs, or may yet bring it in. */
  FUNDS(Keeps.ID),
  /**
   * Its purses are short until others of theirs have run, or a twin of it is about to. Before rules
   * 9, also that what it imports is not final.
   */
  SENDER(Keeps.NOTHING);

  private enum Keeps {
    /** It waits in the {@link FinalQueue} with its time, and keeps its id too. */
    PLACE,
    /** It waits among the delayed, with a first receipt, and cannot expire. */
    ID,
    /** It waits among the delayed until its window closes. */
    NOTHING
  }

  private final Keeps keeps;

  Reason(Keeps keeps) {
    this.keeps = keeps;
  }

  boolean keepsPlace() {
    return keeps == Keeps.PLACE;
  }

  boolean keepsId() {
    return keeps != Keeps.NOTHING;
  }
}
