package tollgate.machine.state;

import java.util.Iterator;
import tollgate.machine.state.TableKey.Part;

/**
 * The index of the open runs that import each deployment or its upgrades, by when they were
 * accepted.
 */
public final class Importers {
  private final Pager pager;

  Importers(Pager pager) {
    this.pager = pager;
  }

  public void add(Run run, long imported) {
    file(run, imported, true);
  }

  public void remove(Run run) {
    TableKey first = Part.SOLE.at(run.serial(), Long.MIN_VALUE);
    for (Iterator<Table.Entry> all = table().from(first, 1); all.hasNext(); ) {
      file(run, all.next().key().b(), false);
    }
  }

  /** Whether one was accepted from a time on, and before another. */
  public boolean hasAny(long imported, long fromMs, long beforeMs) {
    Table.Entry first = table().first(Part.KEPT.at(imported, fromMs), 1);
    return first != null && first.key().b() < beforeMs;
  }

  private void file(Run run, long imported, boolean isAdded) {
    table().file(Part.KEPT.at(imported, run.timeMs(), run.serial(), 0), 0, isAdded);
    table().file(Part.SOLE.at(run.serial(), imported), 0, isAdded);
  }

  private Table table() {
    return pager.table(Pager.IMPORTERS);
  }
}
