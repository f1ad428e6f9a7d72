package tollgate.machine.value;

/** A value that a channel files under a hash, which it would otherwise work out at every step. */
public abstract class Keyed extends Shared {
  /** Threads may share a program's literals. Each would store the same. */
  private volatile long keyNumber;

  /** 0 until that has been worked out. */
  public final long keyNumber() {
    return keyNumber;
  }

  public final void rememberKeyNumber(long number) {
    keyNumber = number;
  }
}
