package tollgate.crypto;

import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;

/**
 * The tables of keys that sign often, within a limit of bytes. Any thread may use it. What it holds
 * changes the time of a verdict, and never the verdict. See journal/key-tables.md.
 */
final class KeyTables {
  /** A table, its key and its place in the map. */
  static final int ENTRY_BYTES = Comb.OF_KEYS.tableDoubles() * Double.BYTES + 112;

  private static final int USES_FOR_A_TABLE = 3;

  /** Counts start again after this many uses for each table that fits. */
  private static final int USES_PER_ENTRY = 4;

  /** So under one new key in a hundred is taken for a regular one. */
  private static final int COUNTS_PER_USE = 8;

  private static final int COUNTS_MAX = 1 << 24;

  private final long[] salt = new SecureRandom().longs(PublicKey.BYTES + 1).toArray();
  private final Recent<Hash, double[]> tables;

  /** Uses of keys that have no table, by hash. Keys that share a count only get theirs sooner. */
  private final byte[] counts;

  private int uses;

  KeyTables(long bytesMax) {
    int countsPerEntry = USES_PER_ENTRY * COUNTS_PER_USE;
    this.counts = new byte[Math.clamp(bytesMax / ENTRY_BYTES * countsPerEntry, 1, COUNTS_MAX)];
    this.tables = new Recent<>(bytesMax - counts.length, _ -> ENTRY_BYTES);
  }

  /** No one may change it. */
  double @Nullable [] get(PublicKey key) {
    return tables.get(Hash.read(key.bytes().array(), 0));
  }

  /** Keeps a copy, in place of the table that has been unused for longest. */
  void put(PublicKey key, double[] table) {
    tables.getOrAdd(Hash.read(key.bytes().array(), 0), table::clone);
  }

  /**
   * Whether a key that has just signed validly is to have a table. Until half of the room has gone,
   * any is, which spares a validator that has just started two slow checks of each user.
   */
  boolean earnsOne(PublicKey key) {
    return tables.isUnderHalfFull() || countUse(key);
  }

  /** Counts a valid signature by a key with no table, and says whether it has now earned one. */
  synchronized boolean countUse(PublicKey key) {
    if (++uses > counts.length / COUNTS_PER_USE) {
      uses = 0;
      Arrays.fill(counts, (byte) 0);
    }
    int place = Integer.remainderUnsigned(hash(key), counts.length);
    if (counts[place] == USES_FOR_A_TABLE - 1) {
      return true;
    }
    counts[place]++;
    return false;
  }

  /** Multilinear hashing with a secret salt: any two keys collide for one salt in 2^32. */
  private int hash(PublicKey key) {
    byte[] bytes = key.bytes().array();
    long sum = salt[PublicKey.BYTES];
    for (int i = 0; i < PublicKey.BYTES; i++) {
      sum += salt[i] * (bytes[i] & 0xFF);
    }
    return (int) (sum >>> 32);
  }
}
