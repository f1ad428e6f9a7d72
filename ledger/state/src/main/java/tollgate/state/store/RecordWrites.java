package tollgate.state.store;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** Records to put and remove, hashed already. Making it needs no store, so any thread may. */
public final class RecordWrites {
  /** A record's first piece. Without a blob, the record is to be removed. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Write(Part first, byte @Nullable [] value, byte @Nullable [] blob, Hash blobHash) {}

  final Hash[] treeKeys;
  final Write[] writes;

  /** The keys must be distinct. One that has no value is removed. */
  public RecordWrites(
      RecordKind kind, int count, IntFunction<Hash> keyAt, IntFunction<byte @Nullable []> valueAt) {
    treeKeys = new Hash[count];
    writes = new Write[count];
    for (int i = 0; i < count; i++) {
      Part first = new Part(kind, keyAt.apply(i), 0);
      byte[] value = valueAt.apply(i);
      byte[] blob = value == null ? null : first.blob(value);
      treeKeys[i] = first.treeKey();
      writes[i] = new Write(first, value, blob, blob == null ? Hash.ZERO : Hash.of(blob));
    }
  }
}
