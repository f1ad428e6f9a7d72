package tollgate.state;

import java.util.List;
import java.util.Map;
import tollgate.codec.Workers;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.state.Migration;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/** The current rules. */
public record Rules4(Budget budget, Tariff tariff) implements Rules {
  /** At the price of a development network. */
  public static final Rules4 STANDARD = at(Tariff.DEVELOPMENT);

  public static Rules4 at(Tariff tariff) {
    return new Rules4(Budget.DEFAULT, tariff);
  }

  @Override
  public int version() {
    return 4;
  }

  @Override
  public int programVersionMax() {
    return ProgramCodec.NONLINEAR_VERSION;
  }

  @Override
  public long windowMsMax() {
    return Window.LENGTH_MS_MAX;
  }

  @Override
  public void migrate(Store store) {
    var changes = List.copyOf(Migration.fromRules3(store.records(RecordKind.MACHINE)).entrySet());
    store.writeAll(
        RecordKind.MACHINE, changes, Map.Entry::getKey, Map.Entry::getValue, Workers.NONE);
  }

  @Override
  public Engine open(Commons commons) {
    return Books.open(commons, budget, tariff);
  }
}
