package tollgate.prover;

/**
 * How to prove.
 *
 * @param allowsFaults whether to accept code that a caller can make fault while it holds state,
 *     that always faults, or that may not pay another deployment's toll
 * @param attachesSource whether the program carries its source, if that fits, for others to read
 * @param acceptsTolls whether to accept any {@link Markup}. The caller must then look at it
 */
public record Options(
    Imports imports, boolean allowsFaults, boolean attachesSource, boolean acceptsTolls) {
  public static final Options DEFAULT = new Options(Imports.NONE, false, true, false);

  public Options withImports(Imports others) {
    return new Options(others, allowsFaults, attachesSource, acceptsTolls);
  }

  public Options allowingFaults() {
    return new Options(imports, true, attachesSource, acceptsTolls);
  }

  public Options withoutSource() {
    return new Options(imports, allowsFaults, false, acceptsTolls);
  }

  public Options acceptingTolls() {
    return new Options(imports, allowsFaults, attachesSource, true);
  }
}
