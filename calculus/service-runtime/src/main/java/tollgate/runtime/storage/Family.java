package tollgate.runtime.storage;

import tollgate.codec.Hash;

/** The kinds of record. A key's first byte is its family, so constants may only be appended. */
public enum Family {
  TOTALS,
  /** The next serial number. */
  SERIAL,
  /** A node of an ordered map, other than its root. */
  NODE,
  /** The root of the map of services that have something to do at some time. */
  AGENDA,
  /** The root of the map of when each {@link #RETIRED} record goes. */
  RETIREMENTS,
  RETIRED,
  LABEL,
  CHARTER,
  PROGRAM,
  /** How many services share a program. */
  PROGRAM_USERS,
  /** The root of the map of a service's cells, rows and timers. */
  STATE,
  /** The root of the map of what each service holds for a purse. */
  HOLDINGS,
  /** One cut's changes to those maps that have yet to be made there. */
  HOLD_JOURNAL,
  /** Clients prove these, so {@link tollgate.kernel.service.AssetAccount} fixes their keys. */
  ASSET_ACCOUNT,
  ISSUE,
  /** The root of the set of the assets in which a purse has an account. */
  ASSETS_OF_PURSE,
  /** A label whose service has ended early. */
  KEPT_LABEL,
  /** The heir of a service that has gone. */
  ESTATE,
  /** The roots of the maps of the estates that money may yet come home to. */
  OPEN_ESTATES,
  /**
   * The root of the set of times that calls have waited through, and when turns last had no time.
   */
  CUT_TIMES;

  private static final int SHIFT = Long.SIZE - Byte.SIZE;

  /** The key of a family's only record. */
  public Hash key() {
    return key(0);
  }

  public Hash key(long number) {
    return new Hash((long) ordinal() << SHIFT, 0, 0, number);
  }

  /** It drops a byte, so {@code digest} must be one that no one can choose. */
  public Hash key(Hash digest) {
    long first = (long) ordinal() << SHIFT | digest.w0() >>> Byte.SIZE;
    return new Hash(first, digest.w1(), digest.w2(), digest.w3());
  }
}
