package tollgate.prover;

/**
 * How to prove.
 *
 * @param allowsFaults whether to accept a published contract that a caller can make fault while it
 *     holds state or a stack
 * @param attachesSource whether the program carries its source, if that fits, for others to read
 */
public record Options(Imports imports, boolean allowsFaults, boolean attachesSource) {
  public static final Options DEFAULT = new Options(Imports.NONE, false, true);

  public Options withImports(Imports others) {
    return new Options(others, allowsFaults, attachesSource);
  }

  public Options allowingFaults() {
    return new Options(imports, true, attachesSource);
  }

  public Options withoutSource() {
    return new Options(imports, allowsFaults, false);
  }
}
