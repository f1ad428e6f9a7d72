package tollgate.state.store;

/** Saved state did not read back as it was written. The store that met this must be dropped. */
public final class DamagedStateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long offset;

  public DamagedStateException(long offset) {
    super("the state on disk is damaged at byte " + offset + " of its log");
    this.offset = offset;
  }

  /** Roots that were saved below this offset do not depend on the damage. */
  public long offset() {
    return offset;
  }
}
