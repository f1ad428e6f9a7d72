package tollgate.rules3;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The runs that outlast their first cut, each as its receipt so far. Their output and faults are
 * kept back for the final receipt, which is the one that clients wait for.
 */
final class CarriedRuns {
  static final int OUTPUT_CHARS_MAX = 256 * 1024;
  static final int FAULTS_MAX = 256;

  /** What all runs may keep back together. Past it, one that keeps over a little keeps no more. */
  static final long KEPT_BYTES_MAX = 16 << 20;

  static final long LITTLE_BYTES = 1024;
  static final String OUTPUT_CUT_SHORT = "(the rest of the output is over the limit)";

  private static final int LINE_OVERHEAD_CHARS = 8;

  private static final int LINE_BYTES = 64;
  private static final int FAULT_BYTES = 512;

  private final Store store;
  private final Map<Hash, Receipt> runs = new HashMap<>();
  private long keptBytes;

  CarriedRuns(Store store) {
    this.store = store;
  }

  /** Both cuts' output and faults, up to the limits, and the later one's events. */
  static Effects joined(Effects earlier, Effects later) {
    List<Effects.Fault> faults = new ArrayList<>(earlier.faults());
    later.faults().stream().limit(Math.max(0, FAULTS_MAX - faults.size())).forEach(faults::add);
    return new Effects(
        joined(earlier.output(), later.output()),
        joined(earlier.errorOutput(), later.errorOutput()),
        later.events(),
        faults,
        earlier.names());
  }

  private static List<String> joined(List<String> earlier, List<String> later) {
    List<String> lines = new ArrayList<>(earlier);
    long chars = lines.stream().mapToLong(line -> LINE_OVERHEAD_CHARS + line.length()).sum();
    for (String line : later) {
      if (!lines.isEmpty() && lines.getLast().equals(OUTPUT_CUT_SHORT)) {
        break;
      }
      chars += LINE_OVERHEAD_CHARS + line.length();
      lines.add(chars <= OUTPUT_CHARS_MAX ? line : OUTPUT_CUT_SHORT);
    }
    return lines;
  }

  boolean contains(Hash id) {
    return runs.containsKey(id);
  }

  int size() {
    return runs.size();
  }

  Receipt soFar(Hash id) {
    return Objects.requireNonNull(runs.get(id), "the machine runs only what was accepted");
  }

  /** Keeps a run that goes on, and returns the receipt to publish for now. */
  Receipt carry(Receipt soFar) {
    Receipt before = forget(soFar.id());
    Effects all = soFar.effects();
    Effects kept =
        new Effects(all.output(), all.errorOutput(), List.of(), all.faults(), all.names());
    if (bytesOf(kept) > Math.max(LITTLE_BYTES, KEPT_BYTES_MAX - keptBytes)) {
      kept = cutShort(kept, before == null ? null : before.effects());
    }
    Receipt stored = with(soFar, kept);
    remember(stored);
    store.put(RecordKind.RUNNING, soFar.id(), stored.toBytes());
    return with(soFar, new Effects(List.of(), List.of(), all.events(), List.of(), all.names()));
  }

  void end(Hash id) {
    forget(id);
    store.remove(RecordKind.RUNNING, id);
  }

  void restore(byte[] record) {
    remember(Decoder.whole(record, Receipt::decode));
  }

  private void remember(Receipt soFar) {
    runs.put(soFar.id(), soFar);
    keptBytes += bytesOf(soFar.effects());
  }

  private @Nullable Receipt forget(Hash id) {
    Receipt old = runs.remove(id);
    keptBytes -= old == null ? 0 : bytesOf(old.effects());
    return old;
  }

  /** What was kept already, and the first fault, which decides the receipt's status. */
  private static Effects cutShort(Effects all, @Nullable Effects kept) {
    return new Effects(
        cutShort(all.output(), kept == null ? 0 : kept.output().size()),
        cutShort(all.errorOutput(), kept == null ? 0 : kept.errorOutput().size()),
        List.of(),
        all.faults().stream().limit(Math.max(1, kept == null ? 0 : kept.faults().size())).toList(),
        all.names());
  }

  private static List<String> cutShort(List<String> lines, int count) {
    return lines.size() == count
        ? lines
        : Stream.concat(lines.stream().limit(count), Stream.of(OUTPUT_CUT_SHORT)).toList();
  }

  /** Of the heap: a character takes up to two bytes, and up to three more in the record. */
  private static long bytesOf(Effects effects) {
    return (long) FAULT_BYTES * effects.faults().size()
        + Stream.concat(effects.output().stream(), effects.errorOutput().stream())
            .mapToLong(line -> LINE_BYTES + 5L * line.length())
            .sum();
  }

  private static Receipt with(Receipt soFar, Effects effects) {
    return new Receipt(
        soFar.id(),
        soFar.status(),
        soFar.height(),
        soFar.timeMs(),
        soFar.program(),
        soFar.bound(),
        soFar.reductions(),
        soFar.surcharge(),
        soFar.charge(),
        soFar.movements(),
        effects,
        null);
  }
}
