package tollgate.state;

import java.nio.ByteBuffer;
import java.util.BitSet;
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

  private final BitSet marks = new BitSet(0);
  private long length;

  /** Returns whether any address has a record. */
  boolean follow(Store store) {
    byte[] count = store.get(RecordKind.SERVICES, SignerRecord.COUNT_KEY);
    long present = count == null ? 0 : new Decoder(count).nat();
    for (long place = length - length % SignerRecord.ROLL_MARKS;
        length < present && place < present;
        place += SignerRecord.ROLL_MARKS) {
      ByteBuffer part =
          ByteBuffer.wrap(
              Objects.requireNonNull(store.get(RecordKind.SERVICES, SignerRecord.rollKey(place))));
      while (part.hasRemaining()) {
        marks.set(bitOf(part.getInt()));
      }
    }
    length = present;
    return present > 0;
  }

  boolean mayHave(Hash address) {
    return marks.get(bitOf(SignerRecord.markOf(address)));
  }

  private static int bitOf(int mark) {
    return mark >>> (Integer.SIZE - MARK_BITS);
  }
}
