package tollgate.validator;

import java.lang.reflect.Field;
import tollgate.state.Ledger;
import tollgate.state.store.Store;

/** Plants a drift. It takes reflection, because the product has no such back door. */
final class Tampering {
  private Tampering() {}

  /** Keeps the supply as it is, so that only the comparison with the quorum can notice. */
  static boolean moveOneToken(Ledger ledger) {
    Store store = (Store) field(field(ledger, "books"), "store");
    store.move(Deployments.address(0), 1, 0);
    store.move(Deployments.address(1), 0, 1);
    return true;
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
