package tollgate.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Effects;
import tollgate.protocol.Notes;
import tollgate.protocol.Receipt;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The runs that outlast their first cut, each as its receipt so far. Their output and faults are
 * kept back for the final receipt, which is the one that clients wait for. Output that grows past a
 * limit goes out in a running receipt instead, as events always do. The receipts stay in the store,
 * since there may be any number.
 */
final class CarriedRuns {
  /** Faults that are not kept back go out in a running receipt. Before, they were lost. */
  private static final Gate TELLS_EVERY_FAULT = Gate.since(5);

  static final int OUTPUT_CHARS_MAX = 256 * 1024;
  static final int FAULTS_MAX = 256;

  /** What all runs may keep back together. Past it, one that keeps over a little keeps no more. */
  static final long KEPT_BYTES_MAX = 16 << 20;

  static final long LITTLE_BYTES = 1024;

  private static final int LINE_OVERHEAD_CHARS = 8;

  private static final int LINE_BYTES = 64;
  private static final int FAULT_BYTES = 512;

  /**
   * What is kept of a run.
   *
   * @param parties its signers and purses. Rules 8 and earlier keep none
   */
  record Run(Receipt soFar, List<Hash> parties) {
    private static Run of(byte[] record) {
      Decoder in = new Decoder(record);
      Receipt soFar = Receipt.decode(in);
      return new Run(
          soFar, in.remaining() == 0 ? List.of() : in.list(in.remaining(), Decoder::hash));
    }

    private byte[] toBytes() {
      Encoder out = new Encoder().raw(soFar.toBytes());
      return (parties.isEmpty() ? out : out.list(parties, (it, next) -> next.hash(it))).toArray();
    }
  }

  private final Store store;
  private final boolean tellsEveryFault;
  private int size;
  private long keptBytes;

  CarriedRuns(Store store, Edition edition) {
    this.tellsEveryFault = edition.has(TELLS_EVERY_FAULT);
    this.store = store;
  }

  /** What was kept back of a run, followed by a later cut's effects. */
  static Effects joined(Receipt soFar, Effects later, Edition edition) {
    Effects earlier = soFar.effects();
    List<Effects.Fault> faults = new ArrayList<>(earlier.faults());
    int room =
        edition.has(TELLS_EVERY_FAULT)
            ? Integer.MAX_VALUE
            : Math.max(0, FAULTS_MAX - faults.size());
    later.faults().stream().limit(room).forEach(faults::add);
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
    return size > 0 && store.get(RecordKind.RUNNING, id) != null;
  }

  int size() {
    return size;
  }

  Run get(Hash id) {
    byte[] record = store.get(RecordKind.RUNNING, id);
    Objects.requireNonNull(record, "the machine runs only what was accepted");
    return Run.of(record);
  }

  /** Keeps a run that goes on, and returns the receipt to publish for now. */
  Receipt carry(Receipt soFar, List<Hash> parties) {
    Receipt before = contains(soFar.id()) ? get(soFar.id()).soFar() : null;
    if (before != null) {
      count(before, -1);
    }
    Effects all = soFar.effects();
    Effects kept =
        new Effects(
            all.stdout(),
            all.stderr(),
            List.of(),
            all.faults().stream().limit(FAULTS_MAX).toList(),
            (before == null ? all : before.effects()).names(),
            all.notes());
    boolean fits =
        lines(all).mapToLong(line -> LINE_OVERHEAD_CHARS + line.length()).sum() <= OUTPUT_CHARS_MAX
            && hasRoomFor(kept);
    Receipt stored = soFar.with(soFar.movements(), fits ? kept : faultsOf(kept, before));
    count(stored, 1);
    int faultsWithheld = tellsEveryFault ? stored.effects().faults().size() : all.faults().size();
    store.put(RecordKind.RUNNING, soFar.id(), new Run(stored, parties).toBytes());
    return soFar.with(
        soFar.movements(),
        new Effects(
            fits ? List.of() : all.stdout(),
            fits ? List.of() : all.stderr(),
            all.events(),
            all.faults().stream().skip(faultsWithheld).toList(),
            all.names(),
            all.notes()));
  }

  void end(Receipt before) {
    count(before, -1);
    store.remove(RecordKind.RUNNING, before.id());
  }

  void restore(byte[] record) {
    count(Run.of(record).soFar(), 1);
  }

  private void count(Receipt soFar, int sign) {
    size += sign;
    keptBytes += sign * bytesOf(soFar.effects());
  }

  private boolean hasRoomFor(Effects kept) {
    return bytesOf(kept) <= Math.max(LITTLE_BYTES, KEPT_BYTES_MAX - keptBytes);
  }

  /** All faults if they fit. Else those kept already, or the first, which decides the status. */
  private Effects faultsOf(Effects all, @Nullable Receipt before) {
    Effects every = firstFaults(all, FAULTS_MAX);
    return tellsEveryFault && hasRoomFor(every)
        ? every
        : firstFaults(all, Math.max(1, before == null ? 0 : before.effects().faults().size()));
  }

  private static Effects firstFaults(Effects all, int count) {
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
}
