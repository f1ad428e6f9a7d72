package tollgate.sim.world;

import java.lang.reflect.Field;
import tollgate.protocol.DevelopmentPurses;
import tollgate.state.Ledger;
import tollgate.state.store.Store;
import tollgate.validator.Validator;
import tollgate.validator.execution.Executor;

/** Plants a drift. It takes reflection, because the product has no such back door. */
final class Tampering {
  private Tampering() {}

  /** Keeps the supply as it is, so that only the comparison with the quorum can notice. */
  static boolean moveOneToken(Ledger ledger) {
    Store store = (Store) field(field(ledger, "commons"), "store");
    store.move(DevelopmentPurses.purse(0, 0).address(), 1, 0);
    store.move(DevelopmentPurses.purse(1, 0).address(), 0, 1);
    store.commit();
    return true;
  }

  static Executor executorOf(Validator validator) {
    return (Executor) field(validator, "executor");
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the ledger's fields have changed", e);
    }
  }
}
