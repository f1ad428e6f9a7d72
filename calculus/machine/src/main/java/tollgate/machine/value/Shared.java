package tollgate.machine.value;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * An immutable thing that many terms may hold. If it is large it is stored once, in a record of its
 * own, and they hold that record's hash.
 */
public abstract class Shared {
  /** The most logical bytes that are copied into each record that holds them. */
  public static final int INLINE_BYTES_MAX = 256;

  private @Nullable Hash recordHash;

  /** The hash of its record, once that has been worked out. */
  public final @Nullable Hash recordHash() {
    return recordHash;
  }

  public final void rememberRecordHash(Hash hash) {
    recordHash = hash;
  }
}
