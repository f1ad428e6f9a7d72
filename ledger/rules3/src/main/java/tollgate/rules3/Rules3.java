package tollgate.rules3;

import tollgate.kernel.ProgramCodec;
import tollgate.protocol.Window;
import tollgate.rules3.machine.Budget;
import tollgate.state.Commons;
import tollgate.state.Engine;
import tollgate.state.Rules;
import tollgate.state.store.Store;

/**
 * The rules of release 0.3.0, which its networks run until they switch.
 *
 * @param fromMs the time before which cuts ran under rules 1 or 2, and cannot be run again
 */
public record Rules3(Budget budget, long fromMs) implements Rules {
  public static final Rules3 STANDARD = new Rules3(Budget.DEFAULT, 0);

  public static Rules3 from(long timeMs) {
    return new Rules3(Budget.DEFAULT, timeMs);
  }

  @Override
  public int version() {
    return 3;
  }

  @Override
  public long windowMsMax() {
    return Window.BRIEF_MS_MAX;
  }

  @Override
  public int programVersionMax() {
    return ProgramCodec.LINEAR_VERSION;
  }

  @Override
  public void migrate(Store store) {
    throw new IllegalStateException("no earlier rules are kept");
  }

  @Override
  public Engine open(Commons commons) {
    return Books.open(commons, this);
  }
}
