package tollgate.machine.value;

import tollgate.kernel.Limits;

/** A value that no pattern can look inside, with the rights left to use it as a channel. */
public record Bundle(Value inside, boolean maySend, boolean mayReceive) implements Value {

  /** Bundles a value. A bundle of a bundle keeps the rights that both grant. */
  public static Bundle of(Value value, boolean maySend, boolean mayReceive) {
    return value instanceof Bundle inner
        ? new Bundle(inner.inside, maySend && inner.maySend, mayReceive && inner.mayReceive)
        : new Bundle(value, maySend, mayReceive);
  }

  /** What is inside a bundle, or any other value itself. */
  public static Value open(Value value) {
    return value instanceof Bundle bundle ? bundle.inside : value;
  }

  public static boolean allowsSend(Value channel) {
    return !(channel instanceof Bundle bundle) || bundle.maySend;
  }

  public static boolean allowsReceive(Value channel) {
    return (!(channel instanceof Bundle bundle) || bundle.mayReceive)
        && !(open(channel) instanceof SystemName system && system.isConsole());
  }

  /** The rights as two bits. */
  public int rights() {
    return (maySend ? 1 : 0) | (mayReceive ? 2 : 0);
  }

  @Override
  public long footprint() {
    return Footprint.NUMBER + inside.footprint();
  }

  @Override
  public Kind kind() {
    return Kind.BUNDLE;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + inside.bytes();
  }

  @Override
  public int depth() {
    return 1 + inside.depth();
  }

  @Override
  public long newestRun() {
    return inside.newestRun();
  }

  @Override
  public boolean holdsCode() {
    return inside.holdsCode();
  }
}
