package tollgate.rules3.machine;

/**
 * How much work a cut may do, in units of about one simple step. Every validator must use the same
 * budget, since it decides what is carried to the next cut.
 *
 * @param sliceWorkMin what each deployment or timer may do at once, however busy the cut is
 * @param sliceWorkMax what each may do at once in a quiet cut
 * @param sharedWork what a cut's deployments and timers may do together beyond their least slices
 * @param carryWork what a cut spends on the carry queue
 * @param timersMax how many timers fire in one cut; the rest fire in the next
 * @param carriedMax the length of the carry queue above which acceptance is delayed
 * @param roomBytes the most memory that programs may keep, in all
 * @param pursesMax how many purses and homes of held tokens there may be before no more are opened
 */
public record Budget(
    int sliceWorkMin,
    int sliceWorkMax,
    int sharedWork,
    int carryWork,
    int timersMax,
    int carriedMax,
    long roomBytes,
    long pursesMax) {
  private static final long ROOM_BYTES = 256 << 20;
  private static final long PURSES_MAX = 3_000_000;

  public static final Budget DEFAULT = new Budget(500, 10_000, 100_000, 50_000, 1_000, 100_000);

  private static final int LEAST_SLICES_IN_A_TURN = 4;

  public Budget {
    if (sliceWorkMin < 1 || sliceWorkMax < sliceWorkMin || carryWork < 1 || timersMax < 1) {
      throw new IllegalArgumentException("a budget must let every kind of work go on");
    }
  }

  /** A budget with the usual room. */
  public Budget(
      int sliceWorkMin,
      int sliceWorkMax,
      int sharedWork,
      int carryWork,
      int timersMax,
      int carriedMax) {
    this(
        sliceWorkMin,
        sliceWorkMax,
        sharedWork,
        carryWork,
        timersMax,
        carriedMax,
        ROOM_BYTES,
        PURSES_MAX);
  }

  /** The last sixteenth is never booked. It is for calls that wait in a queue. */
  Tariff roomTariff() {
    return new Tariff(roomBytes / 8 * 5, roomBytes / 16 * 15);
  }

  Tariff purseTariff() {
    return new Tariff(pursesMax / 6 * 5, pursesMax);
  }

  /** The most room that one deployment may book. */
  long floorBytesMax() {
    return roomBytes / 8;
  }

  /** What all programs' code may come to before large ones are held back. */
  long programBytesMax() {
    return roomBytes / 4;
  }

  /** How many places for purses may be taken by paying an address that was not booked. */
  long unbookedPursesMax() {
    return purseTariff().free();
  }

  /**
   * What one signer's programs may grow to past their floors, if all would then keep so much. It
   * shrinks as the room fills, and ends where room begins to have a price.
   */
  long shareBytes(long totalBytes) {
    if (totalBytes > roomTariff().free()) {
      return 0;
    }
    if (totalBytes <= roomBytes / 2) {
      return roomBytes / 8;
    }
    if (totalBytes <= roomBytes / 4 * 3) {
      return roomBytes / 64;
    }
    return totalBytes <= roomBytes ? roomBytes / 1024 : 0;
  }

  /**
   * One turn in the carry queue. It is short, so that a run that needs little more waits little.
   */
  int turnWork() {
    return (int) Math.min(sliceWorkMax, (long) LEAST_SLICES_IN_A_TURN * sliceWorkMin);
  }
}
