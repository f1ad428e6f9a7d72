package tollgate.machine.state;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** Where the machine's records are kept. Each cut's changes must be here before the next call. */
public interface RecordSource {
  byte @Nullable [] get(Hash key);

  /**
   * A hint that these will soon be asked for, so that their reads can overlap. It may tell at once
   * what {@link #get} would say of short ones.
   */
  default void prefetch(List<Hash> keys, BiConsumer<Hash, byte @Nullable []> found) {}

  /** Keeps some bytes until the cut's changes are stored, off the heap if it can. */
  default Supplier<byte[]> setAside(byte[] bytes) {
    return () -> bytes;
  }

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
