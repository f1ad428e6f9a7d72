package tollgate.launch.chaos;

/** What can be done to a validator. */
public enum Fault {
  KILL,
  PAUSE,
  /** Killed, and started with no data. */
  WIPE,
  /** Killed, and started with a copy of its data from some rounds ago. */
  ROLLBACK,
  /** Cut off from all but the others that are cut off. */
  PARTITION,
  /** All are killed at once. The network stalls, and must come back by itself. */
  BLACKOUT,
  /** Half are cut off from the other half, so that neither half may finalize. */
  SPLIT;

  /** Whether it hits the whole network, and so has a round to itself. */
  boolean isGeneral() {
    return this == BLACKOUT || this == SPLIT;
  }

  boolean kills() {
    return this != PAUSE && !cutsOff();
  }

  boolean cutsOff() {
    return this == PARTITION || this == SPLIT;
  }
}
