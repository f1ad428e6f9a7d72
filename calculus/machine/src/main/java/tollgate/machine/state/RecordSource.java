package tollgate.machine.state;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** Where the machine's records are kept. Each cut's changes must be here before the next call. */
public interface RecordSource {
  byte @Nullable [] get(Hash key);

  /** Every record, in any order. Only a census asks. */
  Iterable<byte[]> all();

  /** A view of a map. */
  static RecordSource of(Map<Hash, byte[]> records) {
    return new RecordSource() {
      @Override
      public byte @Nullable [] get(Hash key) {
        return records.get(key);
      }

      @Override
      public Iterable<byte[]> all() {
        return records.values();
      }
    };
  }
}
