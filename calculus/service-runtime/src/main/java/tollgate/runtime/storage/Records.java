package tollgate.runtime.storage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.machine.Outcome;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.Written;

/** The stored records with one cut's writes on top. No one may change an array that it has seen. */
public final class Records {
  private static final long CACHE_BYTES = 16 << 20;
  private static final int CACHE_ENTRY_BYTES = 128;

  /** No record is empty. */
  private static final byte[] ABSENT = {};

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Overwritten(Hash key, byte @Nullable [] written) {}

  private final RecordSource source;
  private final Recent<Hash, byte[]> cache =
      new Recent<>(CACHE_BYTES, bytes -> CACHE_ENTRY_BYTES + bytes.length);
  private final Map<Hash, byte[]> written = new LinkedHashMap<>();
  private final List<Overwritten> undoLog = new ArrayList<>();

  public Records(RecordSource source) {
    this.source = source;
  }

  public byte @Nullable [] get(Hash key) {
    byte[] bytes = written.get(key);
    if (bytes == null) {
      bytes = cache.getOrAdd(key, () -> Objects.requireNonNullElse(source.get(key), ABSENT));
    }
    return bytes.length == 0 ? null : bytes;
  }

  public void put(Hash key, byte[] bytes) {
    undoLog.add(new Overwritten(key, written.put(key, bytes)));
  }

  public void remove(Hash key) {
    put(key, ABSENT);
  }

  /** Adds to the number in a record, which is absent while that is 0, and returns the sum. */
  public long add(Hash key, long more) {
    byte[] before = get(key);
    long sum = (before == null ? 0 : new Decoder(before).nat()) + more;
    put(key, sum == 0 ? ABSENT : new Encoder(10).nat(sum).toArray());
    return sum;
  }

  /** A number above all that were taken before. */
  public long takeSerial() {
    return add(Family.SERIAL.key(), 1);
  }

  /** Sets the point that {@link #rollBack} returns to. */
  public void savepoint() {
    undoLog.clear();
  }

  public void rollBack() {
    while (!undoLog.isEmpty()) {
      Overwritten last = undoLog.removeLast();
      if (last.written() == null) {
        written.remove(last.key());
      } else {
        written.put(last.key(), last.written());
      }
    }
  }

  /** Forgets every write since the last {@link #flush}. */
  public void discard() {
    written.clear();
    undoLog.clear();
  }

  /** Hands over the writes, which must reach the source before anything more is read. */
  public List<Outcome.Change> flush() {
    List<Outcome.Change> changes = new ArrayList<>(written.size());
    written.forEach(
        (key, bytes) -> {
          cache.put(key, bytes);
          changes.add(
              new Outcome.Change(
                  key, bytes.length == 0 ? null : new Written(bytes.length, () -> bytes)));
        });
    discard();
    return changes;
  }
}
