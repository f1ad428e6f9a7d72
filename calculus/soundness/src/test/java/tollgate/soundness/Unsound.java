package tollgate.soundness;

/** A run broke a promise of the calculus. */
final class Unsound extends RuntimeException {
  private static final long serialVersionUID = 1;

  Unsound(String what) {
    super(what);
  }
}
