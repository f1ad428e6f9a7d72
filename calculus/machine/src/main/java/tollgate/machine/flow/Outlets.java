package tollgate.machine.flow;

/**
 * Where a program's sends may reach others' code, besides its imports.
 *
 * @param ofRoot those of its first activation
 * @param later all the rest
 */
public record Outlets(Reach ofRoot, Reach later) {
  /** In order of width. */
  public enum Reach {
    NONE,
    /** The open names that its header declares. */
    DECLARED,
    /** A name that only running it would tell: computed, looked up, or answered by an import. */
    ANY;

    public Reach or(Reach other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }
}
