package tollgate.hostile;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Sort;

/**
 * The hostile families of plain Rholang. Each {@link #program} takes one purse and no arguments.
 */
public enum Family implements Hostile {
  WIDE_PAR(true, Bloat::widePar),
  DEEP_PAR(true, Bloat::deepPar),
  DEEP_BRANCHES(true, Bloat::deepBranches),
  MEASURED_BRANCHES(true, Bloat::measuredBranches),
  DEEP_EXPRESSIONS(true, Bloat::deepExpressions),
  WIDE_EXPRESSIONS(true, Bloat::wideExpressions),
  DEEP_PATTERNS(true, Bloat::deepPatterns),
  WIDE_PATTERNS(true, Bloat::widePatterns),
  DEEP_DATA(true, Bloat::deepData),
  WIDE_DATA(true, Bloat::wideData),
  SMALL_TEXTS(true, Bloat::smallTexts),
  ACCENTED_TEXTS(true, Bloat::accentedTexts),
  SIMILAR_SETS(true, Bloat::similarSets),
  DEEP_QUOTES(true, Bloat::deepQuotes),
  MANY_NAMES((n, _, free) -> Bloat.manyNames(n, free)),
  MANY_CAPTURES(true, Bloat::manyCaptures),
  CAPTURED_CONSTANTS((n, _, free) -> Bloat.capturedConstants(n, free)),
  STACKS_UNDER_BRANCHES((n, _, free) -> Bloat.stacksUnderBranches(n, free)),
  SIZES_UNDER_BRANCHES(true, Bloat::sizesUnderBranches),
  LITERAL_CASES(true, Bloat::literalCases),
  WIDE_JOINS(true, Bloat::wideJoins),
  SHARED_SORTS((n, _, free) -> Bloat.sharedSorts(n, free)),
  LONG_TOLLS((n, _, free) -> Bloat.longTolls(n, free)),
  PRODUCT_TOLLS(true, Bloat::productTolls),
  JUMBLED_PATTERNS((n, seed, _) -> Jumble.patterns(n, seed)),
  JUMBLED_CAPTURES(Jumble::captures),
  JUMBLED_DATA((n, seed, _) -> Jumble.data(n, seed)),
  JUMBLED_EXPRESSIONS((n, seed, _) -> Jumble.expressions(n, seed)),
  JUMBLED_PROCESSES((n, seed, _) -> Jumble.processes(n, seed)),
  /** This and the next two are refused only at their very end. */
  UNDERFUNDED(false, Bloat::underfunded),
  COPIED_STACK(false, Bloat::copiedStack),
  OVERFLOW(false, Bloat::overflow),
  TOO_DEEP(false, Bloat::tooDeep);

  /** The smallest size that every family can be built in. */
  public static final int BYTES_MIN = 1000;

  private static final int SEED_CHARACTERS = 16;

  /** More than any family needs for each of its bytes. */
  private static final int FUEL_PER_BYTE = 4;

  private static final Header DEPOSITING =
      new Header(
          List.of(new Header.Parameter("depositMax", Sort.Basic.NAT)),
          Header.PLAIN.purses(),
          List.of(),
          List.of(),
          List.of(),
          List.of());

  private interface Generator {
    Proc body(int units, long seed, int freeSlot);
  }

  private final boolean isValid;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final Generator generator;

  Family(boolean isValid, IntFunction<Proc> withUnits) {
    this.isValid = isValid;
    this.generator = (units, _, _) -> withUnits.apply(units);
  }

  Family(Generator generator) {
    this.isValid = true;
    this.generator = generator;
  }

  @Override
  public boolean isValid() {
    return isValid;
  }

  @Override
  public byte[] program(int sizeBytes, long seed) {
    return program(Header.PLAIN, sizeBytes, seed);
  }

  /**
   * A valid family's program with one parameter, {@code depositMax}, so that a crowded ledger runs
   * it.
   */
  public byte[] depositingProgram(int sizeBytes, long seed) {
    return program(DEPOSITING, sizeBytes, seed);
  }

  private byte[] program(Header header, int sizeBytes, long seed) {
    Linear fuel = Linear.of((long) FUEL_PER_BYTE * sizeBytes);
    int freeSlot = header.parameters().size() + header.purses().size();
    int version =
        this == PRODUCT_TOLLS ? ProgramCodec.NONLINEAR_VERSION : ProgramCodec.LINEAR_VERSION;
    return largest(
        sizeBytes,
        seed,
        units -> new Program(header, fuel, generator.body(units, seed, freeSlot), "", version));
  }

  /** The program with the most units that fits a size. */
  static byte[] largest(int sizeBytes, long seed, IntFunction<Program> withUnits) {
    if (sizeBytes < BYTES_MIN) {
      throw new IllegalArgumentException("a hostile program needs " + BYTES_MIN + " bytes or more");
    }
    int fits = 0;
    for (int tooMany = sizeBytes; tooMany - fits > 1; ) {
      int units = (fits + tooMany) / 2;
      if (encode(withUnits.apply(units)).length <= sizeBytes) {
        fits = units;
      } else {
        tooMany = units;
      }
    }
    return reseed(encode(withUnits.apply(fits)), seed);
  }

  /** A copy of a family's program that has a hash of its own for each seed. */
  public static byte[] reseed(byte[] program, long seed) {
    byte[] copy = program.clone();
    byte[] source = HexFormat.of().toHexDigits(seed).getBytes(StandardCharsets.US_ASCII);
    System.arraycopy(source, 0, copy, copy.length - SEED_CHARACTERS, SEED_CHARACTERS);
    return copy;
  }

  private static byte[] encode(Program program) {
    return ProgramCodec.encode(program.withSource("0".repeat(SEED_CHARACTERS)));
  }
}
