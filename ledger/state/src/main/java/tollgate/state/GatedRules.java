package tollgate.state;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.CutSize;
import tollgate.machine.Outcome;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Migration;
import tollgate.machine.state.Written;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/** Rules 4 and later. They share one ledger and one machine, and differ only at gates. */
public record GatedRules(Edition edition, Budget budget, Tariff tariff, int programVersionMax)
    implements Rules {
  /** Earlier rules take no program that could make a service, so all that concerns them is idle. */
  private static final Gate RUNS_SERVICES = Gate.since(6);

  private static final Gate READS_CEILINGS = Gate.since(8);

  /** A version of programs that is added later must be for later rules alone. */
  public GatedRules(Edition edition, Budget budget, Tariff tariff) {
    this(
        edition,
        budget,
        tariff,
        edition.has(RUNS_SERVICES) ? ProgramCodec.VIEWING_VERSION : ProgramCodec.NONLINEAR_VERSION);
  }

  /** At the price of a development network. */
  public static GatedRules standard(Edition edition) {
    return new GatedRules(edition, Budget.DEFAULT, Tariff.DEVELOPMENT);
  }

  @Override
  public int version() {
    return edition.version();
  }

  @Override
  public int intentVersionMax() {
    return edition.has(READS_CEILINGS) ? Intent.CLAUSES_VERSION : Intent.VERSION;
  }

  @Override
  public CutSize cutSize() {
    return CutSize.of(edition, tariff, budget.limits());
  }

  @Override
  public long windowMsMax() {
    return Window.LENGTH_MS_MAX;
  }

  @Override
  public void migrate(Store store) {
    switch (edition) {
      case RULES_4 -> write(Migration.fromRules3(store.records(RecordKind.MACHINE)), store);
      case RULES_5 -> Migration.fromRules4(Books.machineRecords(store), it -> write(it, store));
      case RULES_6, RULES_7, RULES_8, RULES_9 -> {}
    }
  }

  @Override
  public void noteSwitch(Store store, long timeMs) {
    if (edition == Edition.RULES_7) {
      WideFormulas.allowAfter(timeMs, store);
    }
  }

  private static void write(Map<Hash, @Nullable Written> records, Store store) {
    Books.machineRecords(store).write(Outcome.Change.allOf(records), Workers.NONE);
  }

  @Override
  public Engine open(Commons commons) {
    return Books.open(commons, this);
  }
}
