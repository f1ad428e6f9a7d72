package tollgate.runtime;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Verdict;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.CutSize;
import tollgate.machine.state.Cost;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.Records;

/** The programs that services share. */
final class StoredPrograms {
  private static final int CELL_SIZES_MAX = 1 << 15;

  private final Records records;
  private final Recent<Hash, VerifiedProgram> checked;
  private final Recent<Hash, Long> cellBytes = new Recent<>(CELL_SIZES_MAX);
  private @Nullable Consumer<Hash> meter;
  private long checkedBytes;

  /**
   * A cut pays to load a program once, so the cache holds all that a full cut and its last call can
   * pay for. Decoded, they take up to 36 times their bytes.
   */
  StoredPrograms(Records records, CutSize size) {
    long largestPaidFor = size.fullTicks(false) / Cost.ofLoadingProgram(Limits.PROGRAM_BYTES_MAX);
    this.records = records;
    this.checked =
        new Recent<>(
            (1 + largestPaidFor + ServiceLimits.FOOTPRINT_MAX) * Limits.PROGRAM_BYTES_MAX,
            program -> program.bytes().length);
  }

  /** Reports each use of a program, whether or not it was in memory. Null ends that. */
  void meterWith(@Nullable Consumer<Hash> onUse) {
    meter = onUse;
  }

  /** The only way in which services' work checks a program. */
  Verdict check(byte[] code) {
    checkedBytes += code.length;
    return Checker.check(code);
  }

  long checkedBytes() {
    return checkedBytes;
  }

  /** One that is stored. */
  VerifiedProgram get(Hash program) {
    noteUse(program);
    return checked.getOrAdd(program, () -> check(bytesOf(program)).orThrow());
  }

  @Nullable VerifiedProgram find(Hash hash) {
    return records.get(Family.PROGRAM_USERS.key(hash)) == null ? null : get(hash);
  }

  /** A stored one's size. It reads the record, and checks nothing. */
  int readSize(Hash program) {
    return Objects.requireNonNull(records.get(Family.PROGRAM.key(program))).length;
  }

  /** The ticks of loading a stored one. */
  long loadTicks(Hash program) {
    VerifiedProgram known = checked.get(program);
    return Cost.ofLoadingProgram((known == null ? bytesOf(program) : known.bytes()).length);
  }

  /** The most that a stored one's cells can hold. */
  long cellBytes(Hash program) {
    noteUse(program);
    return cellBytes.getOrAdd(
        program,
        () -> Prices.bytesMax(Objects.requireNonNull(get(program).program().service()).cells()));
  }

  /** Keeps a program for one more user. */
  void retain(VerifiedProgram program) {
    if (records.add(Family.PROGRAM_USERS.key(program.hash()), 1) == 1) {
      records.put(Family.PROGRAM.key(program.hash()), program.bytes());
    }
  }

  void release(Hash program) {
    if (records.add(Family.PROGRAM_USERS.key(program), -1) == 0) {
      records.remove(Family.PROGRAM.key(program));
    }
  }

  private void noteUse(Hash program) {
    if (meter != null) {
      meter.accept(program);
    }
  }

  private byte[] bytesOf(Hash program) {
    return records.getUnmetered(Family.PROGRAM.key(program));
  }
}
