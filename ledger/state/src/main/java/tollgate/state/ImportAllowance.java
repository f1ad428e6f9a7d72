package tollgate.state;

import java.util.HashSet;
import java.util.Set;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Call;
import tollgate.protocol.Import;

/**
 * The programs that one cut may load for the imports of delayed deployments, which are looked at in
 * every cut and pay nothing. Those that it has no room for just go on waiting.
 */
final class ImportAllowance {
  private static final long BYTES_MAX = 384 << 10;

  /** In one cut of so many, the first to ask may import any amount. */
  private static final int CUTS_PER_EXCEPTION = 16;

  private final Imports imports;
  private final Set<ProgramSize> taken = new HashSet<>();
  private long bytesLeft = BYTES_MAX;
  private boolean hasException;

  ImportAllowance(Imports imports, long height) {
    this.imports = imports;
    this.hasException = height % CUTS_PER_EXCEPTION == 0;
  }

  /** Which of so many asks first. It jumps about with the height, so that each gets its turn. */
  static int firstOf(int count, long height) {
    return count == 0 ? 0 : (int) (((height * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) % count);
  }

  boolean take(Call call) {
    Set<ProgramSize> more = new HashSet<>();
    for (Import wanted : call.intent().imports()) {
      imports.programBehind(wanted.name()).filter(it -> !taken.contains(it)).ifPresent(more::add);
    }
    long bytes = more.stream().mapToLong(ProgramSize::bytes).sum();
    if (bytes > bytesLeft && !hasException) {
      return false;
    }
    hasException &= bytes == 0;
    bytesLeft = Math.max(0, bytesLeft - bytes);
    taken.addAll(more);
    return true;
  }
}
