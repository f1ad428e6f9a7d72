package tollgate.runtime.value;

import java.util.function.ObjLongConsumer;
import tollgate.codec.Hash;

/**
 * Whose a stack's coins were when the receipt began, from its front to its back. They are kept as
 * the homes of a plain stack, whose joins and splits take logarithmic time.
 */
public record Givers(tollgate.machine.value.Stack parts) {
  static Givers only(Hash giver, long count) {
    return new Givers(tollgate.machine.value.Stack.of(Hash.ZERO, giver, count));
  }

  public Givers followedBy(Givers others) {
    return new Givers(parts.join(others.parts));
  }

  public void forEach(ObjLongConsumer<Hash> action) {
    for (int i = 0; i < parts.runCount(); i++) {
      var part = parts.run(i);
      action.accept(part.home(), part.count());
    }
  }
}
