package tollgate.state;

import tollgate.kernel.Tariff;

/**
 * How full a ledger is, and what it asks for room.
 *
 * @param unpaidBytes the part of the terms' bytes that has no deposit behind it
 * @param reservedBytes what is spoken for besides
 */
public record StorageUse(long usedBytes, long unpaidBytes, long reservedBytes, Tariff tariff) {
  /** This part of the capacity is left for the ids that doors have let in already. */
  private static final int IN_FLIGHT_SHARE = 32;

  boolean hasRoomForIds() {
    long capacityBytes = tariff.capacityBytes();
    return usedBytes + reservedBytes < capacityBytes - capacityBytes / IN_FLIGHT_SHARE;
  }
}
