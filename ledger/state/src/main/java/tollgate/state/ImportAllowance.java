package tollgate.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.CutLimits;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Directory.ProgramSize;

/**
 * The programs that one cut may load for the imports of delayed deployments, which are looked at in
 * every cut and pay nothing. Those that it has no room for just go on waiting.
 */
final class ImportAllowance {
  /** In one cut of so many, the first to ask may import any amount. */
  private static final int CUTS_PER_EXCEPTION = 16;

  /** A crowd that waits for deployments which were shed took a fifth of every cut. */
  static final Gate RATIONS_LOOK_UPS = Gate.since(6);

  /** One that lacked an import more than so many cuts ago is stale. */
  private static final int PROMPT_CUTS = 16;

  private final Imports imports;
  private final Set<ProgramSize> taken = new HashSet<>();
  private long bytesLeft;
  private boolean hasException;
  private int staleLeft;

  ImportAllowance(Imports imports, long height, CutLimits.Waiting limits) {
    this.imports = imports;
    this.bytesLeft = limits.importBytes();
    this.staleLeft = limits.staleLookUps();
    this.hasException = height % CUTS_PER_EXCEPTION == 0;
  }

  /** Which of so many asks first. It jumps about with the height, so that each gets its turn. */
  static int firstOf(int count, long height) {
    return count == 0 ? 0 : (int) (((height * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) % count);
  }

  /** For one that lacked an import when it came. */
  boolean takeLookUp(long cutsWaited) {
    return cutsWaited <= PROMPT_CUTS || staleLeft-- > 0;
  }

  boolean take(List<Wanted> all) {
    Set<ProgramSize> more = new HashSet<>();
    for (Wanted wanted : all) {
      imports.programBehind(wanted.key()).filter(it -> !taken.contains(it)).ifPresent(more::add);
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
