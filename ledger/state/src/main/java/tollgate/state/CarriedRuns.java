package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  static final String OUTPUT_CUT_SHORT = "(the rest of the output is over the limit)";

  private static final int LINE_OVERHEAD_CHARS = 8;

  private final Store store;
  private final Map<Hash, Receipt> runs = new HashMap<>();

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
    runs.put(soFar.id(), soFar);
    store.put(RecordKind.RUNNING, soFar.id(), soFar.toBytes());
    Effects all = soFar.effects();
    return new Receipt(
        soFar.id(),
        soFar.status(),
        soFar.height(),
        soFar.timeMs(),
        soFar.program(),
        soFar.bound(),
        soFar.reductions(),
        soFar.charge(),
        soFar.movements(),
        new Effects(List.of(), List.of(), all.events(), List.of(), all.names()),
        null);
  }

  void end(Hash id) {
    runs.remove(id);
    store.remove(RecordKind.RUNNING, id);
  }

  void restore(byte[] record) {
    Receipt soFar = Decoder.whole(record, Receipt::decode);
    runs.put(soFar.id(), soFar);
  }
}
