package tollgate.codec;

/** Checks that stay on in production. A broken one means corrupt state, and halts the validator. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("invariant broken: " + what);
    }
  }
}
