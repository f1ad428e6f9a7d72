package tollgate.machine;

/**
 * The version of the rules that a cut runs under. A validator replays its stored cuts, so a version
 * that a release has run never changes.
 */
public enum Rules {
  /** Release 0.1.0's: nothing is reserved, and room goes to whoever asks first. */
  V1,
  /**
   * Room and purses are {@linkplain Bookings booked} at acceptance, events name their emitter, and
   * a full queue refuses no one who can pay.
   */
  V2,
  /**
   * A new purse that was not booked and finds the table crowded is {@linkplain
   * tollgate.machine.state.Term.Lodging lodged} in the room of the program that pays it.
   */
  V3;

  public static final Rules LATEST = V3;

  boolean lodgesPurses() {
    return compareTo(V3) >= 0;
  }
}
