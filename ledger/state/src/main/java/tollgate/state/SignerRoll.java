package tollgate.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.SignerRecord;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * Tells most addresses that have no record of signers, with no read. The roll in the state only
 * grows, so this follows it by its length, however the state got there: by a cut, a leap or a
 * snapshot. See journal/replacing-keys.md.
 */
final class SignerRoll {
  /**
   * It takes 512 KiB, to stay near the processor. With 200,000 accounts, 5% of other addresses are
   * read in vain.
   */
  private static final int MARK_BITS = 22;

  /** Made whole with the first record, so that other threads may read it while it is marked. */
  private volatile long[] marks = {};

  private long length;

  /** Returns whether any address has a record. */
  boolean follow(Store store) {
    byte[] count = store.get(RecordKind.SERVICES, SignerRecord.COUNT_KEY);
    long present = count == null ? 0 : new Decoder(count).nat();
    if (present > 0 && marks.length == 0) {
      marks = new long[(1 << MARK_BITS) / Long.SIZE];
    }
    long[] words = marks;
    for (long place = length - length % SignerRecord.ROLL_MARKS;
        length < present && place < present;
        place += SignerRecord.ROLL_MARKS) {
      ByteBuffer part =
          ByteBuffer.wrap(
              Objects.requireNonNull(store.get(RecordKind.SERVICES, SignerRecord.rollKey(place))));
      while (part.hasRemaining()) {
        int bit = bitOf(part.getInt());
        words[bit / Long.SIZE] |= 1L << bit;
      }
    }
    length = present;
    return present > 0;
  }

  boolean mayHave(Hash address) {
    long[] words = marks;
    int bit = bitOf(SignerRecord.markOf(address));
    return words.length > 0 && (words[bit / Long.SIZE] & 1L << bit) != 0;
  }

  boolean mayHaveAny(List<Hash> addresses) {
    for (int i = 0; i < addresses.size(); i++) {
      if (mayHave(addresses.get(i))) {
        return true;
      }
    }
    return false;
  }

  private static int bitOf(int mark) {
    return mark >>> (Integer.SIZE - MARK_BITS);
  }
}
