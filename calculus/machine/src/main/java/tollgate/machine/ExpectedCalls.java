package tollgate.machine;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Importers;
import tollgate.machine.state.Run;
import tollgate.machine.state.Timetable.Alarm;

/**
 * Has a deadline wait for the calls that are on their way: the open runs that import its program,
 * until {@link Precedence#PATIENCE_MS} after they were accepted. A later call fires the deadline
 * all the same, or anyone could stall a contract's callers with a run that never calls.
 */
final class ExpectedCalls {
  private static final Gate HOLD_DEADLINES = Gate.since(5);

  private final CutContext cut;
  private final Importers importers;

  /** Most of a cut's own runs end in their first slice, and need no look into the index. */
  private final Set<Long> notedInThisCut = new HashSet<>();

  ExpectedCalls(CutContext cut) {
    this.cut = cut;
    this.importers = cut.state().importers();
  }

  /** Call it once a deployment has had its first slice. */
  void note(Run run, List<Publication> imports) {
    if (cut.has(HOLD_DEADLINES) && run.hasTasks() && run.account() != null) {
      for (Publication imported : imports) {
        importers.add(run, imported.author().serial());
        if (imported.type().isUpgradable()) {
          importers.add(run, keyOf(Alarm.signerOf(imported.author().deployer())));
        }
        notedInThisCut.add(run.serial());
      }
    }
  }

  /** Call it when a run's own work is over. */
  void forget(Run run) {
    if (cut.has(HOLD_DEADLINES)
        && run.account() != null
        && (run.height() < cut.height() || notedInThisCut.contains(run.serial()))) {
      importers.remove(run);
    }
  }

  boolean holds(Alarm alarm) {
    long fromMs = cut.clock().nowMs() - Precedence.PATIENCE_MS + 1;
    return cut.has(HOLD_DEADLINES)
        && (importers.hasAny(alarm.author(), fromMs, alarm.dueMs())
            || importers.hasAny(keyOf(alarm.signer()), fromMs, alarm.dueMs()));
  }

  /** Any deployment of its publisher's may be an upgrade. No serial is negative. */
  private static long keyOf(long signer) {
    return ~signer;
  }
}
