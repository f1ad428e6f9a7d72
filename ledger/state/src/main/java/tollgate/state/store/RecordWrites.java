package tollgate.state.store;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** Records to put and remove, hashed already. Making it needs no store, so any thread may. */
public final class RecordWrites {
  /** A record's first piece. Without a value and an entry, the record is to be removed. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Write(Part first, Hash treeKey, byte @Nullable [] value, @Nullable Entry entry) {
    static Write of(Part first, byte @Nullable [] value) {
      Hash treeKey = first.treeKey();
      return new Write(first, treeKey, value, value == null ? null : first.entry(treeKey, value));
    }
  }

  final Write[] writes;

  /** The keys must be distinct. One that has no value is removed. */
  public RecordWrites(
      RecordKind kind, int count, IntFunction<Hash> keyAt, IntFunction<byte @Nullable []> valueAt) {
    writes = new Write[count];
    for (int i = 0; i < count; i++) {
      writes[i] = Write.of(new Part(kind, keyAt.apply(i), 0), valueAt.apply(i));
    }
  }
}
