package tollgate.state;

import java.nio.charset.StandardCharsets;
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
import tollgate.protocol.Notes;
import tollgate.protocol.Receipt;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The runs that outlast their first cut, each as its receipt so far. Their output and faults are
 * kept back for the final receipt, which is the one that clients wait for. Output that grows past a
 * limit goes out in a running receipt instead, as events always do.
 */
final class CarriedRuns {
  static final int OUTPUT_CHARS_MAX = 256 * 1024;
  static final int FAULTS_MAX = 256;

  /** What all runs may keep back together. Past it, one that keeps over a little keeps no more. */
  static final long KEPT_BYTES_MAX = 16 << 20;

  static final long LITTLE_BYTES = 1024;

  private static final int LINE_OVERHEAD_CHARS = 8;

  private static final int LINE_BYTES = 64;
  private static final int FAULT_BYTES = 512;

  private final Store store;
  private final Map<Hash, Receipt> runs = new HashMap<>();
  private long keptBytes;

  CarriedRuns(Store store) {
    this.store = store;
  }

  /** What was kept back of a run, followed by a later cut's effects. */
  static Effects joined(Receipt soFar, Effects later) {
    Effects earlier = soFar.effects();
    List<Effects.Fault> faults = new ArrayList<>(earlier.faults());
    later.faults().stream().limit(Math.max(0, FAULTS_MAX - faults.size())).forEach(faults::add);
    boolean hasLines = lines(earlier).findAny().isPresent();
    // Lines that were kept back under rules 3 are not typed, so neither is a receipt with them.
    boolean isTyped = (hasLines ? earlier : later).notes().isTyped();
    return new Effects(
        concat(earlier.stdout(), isTyped ? later.stdout() : later.output()),
        concat(earlier.stderr(), isTyped ? later.stderr() : later.errorOutput()),
        later.events(),
        faults,
        later.names(),
        new Notes(isTyped, soFar.height()));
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
        new Effects(
            all.stdout(),
            all.stderr(),
            List.of(),
            all.faults(),
            (before == null ? all : before.effects()).names(),
            all.notes());
    boolean fits =
        lines(all).mapToLong(line -> LINE_OVERHEAD_CHARS + line.length()).sum() <= OUTPUT_CHARS_MAX
            && bytesOf(kept) <= Math.max(LITTLE_BYTES, KEPT_BYTES_MAX - keptBytes);
    Receipt stored = with(soFar, fits ? kept : faultsOf(kept, before));
    remember(stored);
    store.put(RecordKind.RUNNING, soFar.id(), stored.toBytes());
    return with(
        soFar,
        new Effects(
            fits ? List.of() : all.stdout(),
            fits ? List.of() : all.stderr(),
            all.events(),
            List.of(),
            all.names(),
            all.notes()));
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

  /** The faults that were kept already, or the first, which decides the receipt's status. */
  private static Effects faultsOf(Effects all, @Nullable Receipt before) {
    int count = Math.max(1, before == null ? 0 : before.effects().faults().size());
    return new Effects(
        List.of(), List.of(), List.of(), all.faults().stream().limit(count).toList(), all.names());
  }

  private static Stream<String> lines(Effects effects) {
    return Stream.concat(effects.stdout().stream(), effects.stderr().stream());
  }

  private static List<String> concat(List<String> earlier, List<String> later) {
    return Stream.concat(earlier.stream(), later.stream()).toList();
  }

  /** Five times their text, which covers the heap. All of it may come out in one cut. */
  private static long bytesOf(Effects effects) {
    return (long) FAULT_BYTES * effects.faults().size()
        + lines(effects)
            .mapToLong(line -> LINE_BYTES + 5L * line.getBytes(StandardCharsets.UTF_8).length)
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
