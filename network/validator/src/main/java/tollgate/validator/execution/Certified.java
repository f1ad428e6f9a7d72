package tollgate.validator.execution;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.crypto.Votes;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.EncodedReceipts;
import tollgate.validator.history.CutRecord;

/** Consecutive cuts that one certificate, for the last of them, has just shown to be right. */
public record Certified(List<Executed> cuts, Votes votes) {
  /** Earlier cuts, after many hours without a certificate, are too far from it for one proof. */
  public int firstProvable() {
    return Math.max(0, cuts.size() - CertifiedCheckpoint.CHAIN_MAX);
  }

  public CertifiedCheckpoint proofOf(int cut) {
    return new CertifiedCheckpoint(
        cuts.subList(cut, cuts.size()).stream().map(Executed::checkpoint).toList(), votes);
  }

  /** The program of each receipt, once, if it came in these cuts or the ledger has it at hand. */
  public Map<Hash, Bytes> programs(Function<Hash, Optional<VerifiedProgram>> inLedger) {
    Map<Hash, Bytes> attached = new HashMap<>();
    Set<Hash> ran = new LinkedHashSet<>();
    for (Executed cut : cuts) {
      ran.addAll(EncodedReceipts.of(cut.applied().receipts(), Workers.NONE).programs());
      for (CheckedBlock block : cut.blocks()) {
        attached.putAll(block.programs());
      }
    }
    Map<Hash, Bytes> found = new LinkedHashMap<>();
    for (Hash hash : ran) {
      Optional.ofNullable(attached.get(hash))
          .or(() -> inLedger.apply(hash).map(it -> Bytes.wrap(it.bytes())))
          .ifPresent(code -> found.put(hash, code));
    }
    return found;
  }

  public CutRecord recordOf(int cut) {
    Executed executed = cuts.get(cut);
    return new CutRecord(
        executed.checkpoint(),
        executed.previous(),
        executed.applied().receipts(),
        cut == cuts.size() - 1 ? votes : null);
  }
}
