package tollgate.validator.leap;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import tollgate.host.Loop;
import tollgate.state.store.RecentChanges;

/** Merged changes, kept while their slices are asked for. Any thread may use it. */
final class ServedChanges {
  private static final long BYTES_MAX = 48 << 20;
  private static final long IDLE_MICROS_MAX = 3_000_000;

  private record Heights(long after, long to) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Kept(byte[] bytes, long usedMicros) {}

  /** The most that it merges for one request. */
  final int mergedBytesMax;

  private final Loop loop;

  /** In the order of their last use. */
  private final SequencedMap<Heights, Kept> kept = new LinkedHashMap<>();

  ServedChanges(Loop loop, int mergedBytesMax) {
    this.loop = loop;
    this.mergedBytesMax = mergedBytesMax;
  }

  Optional<byte[]> between(long afterHeight, long toHeight, RecentChanges recent, int bytesMax) {
    return kept(afterHeight, toHeight)
        .or(
            () ->
                recent
                    .merged(afterHeight, toHeight, bytesMax)
                    .map(bytes -> keep(new Heights(afterHeight, toHeight), bytes)))
        .filter(bytes -> bytes.length <= bytesMax);
  }

  synchronized Optional<byte[]> kept(long afterHeight, long toHeight) {
    Heights heights = new Heights(afterHeight, toHeight);
    return Optional.ofNullable(kept.remove(heights)).map(it -> keep(heights, it.bytes));
  }

  synchronized void dropIdle() {
    kept.values().removeIf(it -> loop.nowMicros() - it.usedMicros > IDLE_MICROS_MAX);
  }

  private synchronized byte[] keep(Heights heights, byte[] bytes) {
    kept.put(heights, new Kept(bytes, loop.nowMicros()));
    while (kept.values().stream().mapToLong(it -> it.bytes.length).sum() > BYTES_MAX) {
      kept.pollFirstEntry();
    }
    return bytes;
  }
}
