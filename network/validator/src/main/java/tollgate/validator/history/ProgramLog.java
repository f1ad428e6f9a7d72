package tollgate.validator.history;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.host.Disk;
import tollgate.host.Log;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/**
 * The programs that this validator has run, so that a receipt's can be read once the ledger has
 * forgotten it. Past a budget, those that ran longest ago go. Only the bulk worker may use it.
 */
final class ProgramLog {
  private static final long BYTES_MAX = 64 << 20;
  private static final int SHARE_OF_HISTORY = 8;
  private static final int SEGMENTS = 4;
  private static final int PROGRAMS_MAX = 1 << 15;

  private final Disk disk;
  private final long budgetBytes;
  private final Recent<Hash, Long> positions = new Recent<>(PROGRAMS_MAX);
  private @Nullable Log opened;

  ProgramLog(Disk disk, Retention retention) {
    this.disk = disk;
    this.budgetBytes = Math.min(BYTES_MAX, retention.budgetBytes() / SHARE_OF_HISTORY);
  }

  /** One in the older half is written again, so none that is in use is dropped. */
  void noteUse(Hash hash, Bytes code) {
    Log log = log();
    Long position = positions.get(hash);
    if (position == null || log.end() - position > budgetBytes / 2 + 2L * code.length()) {
      positions.put(hash, log.append(code.array()));
      log.flush();
      log.dropBefore(log.end() - budgetBytes);
    }
  }

  Optional<VerifiedProgram> find(Hash hash) {
    Log log = log();
    Long position = positions.get(hash);
    try {
      return position != null && Checker.check(log.read(position)) instanceof VerifiedProgram found
          ? Optional.of(found)
          : Optional.empty();
    } catch (MalformedException _) {
      positions.remove(hash);
      return Optional.empty();
    }
  }

  /** Opening reads it all, so that waits until it is needed. */
  private Log log() {
    if (opened == null) {
      Log.Reader index = (position, record) -> positions.put(Hash.of(record), position);
      opened = Log.open(disk, "programs", budgetBytes / SEGMENTS, index, () -> {});
    }
    return opened;
  }
}
