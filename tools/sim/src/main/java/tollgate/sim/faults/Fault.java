package tollgate.sim.faults;

/** The harms that befall honest validators and their links. Each lasts a while and is undone. */
public enum Fault {
  KILL,
  KILL_LEADER,
  PAUSE,
  POWER_CUT,
  POWER_CUT_EVERYWHERE,
  WIPE,
  /** A wipe while no vote gets through, so that the same views are still open when it is back. */
  WIPE_IN_A_STALL,
  OLD_DISK,
  /** One bit of one file flips while the validator is down. */
  DAMAGED_DISK,
  FULL_DISK,
  SLOW_DISK,
  DRIFT,
  CLOCK_SKEW,
  PARTITION,
  ONE_WAY_PARTITION,
  LOSS,
  DELAY,
  /** Frames of one kind are lost on their way to some validators. */
  DEAFNESS
}
