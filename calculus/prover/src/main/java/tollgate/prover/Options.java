package tollgate.prover;

import tollgate.kernel.Limits;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;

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

  /** A deployment has room for its arguments and signatures beside a program of this size. */
  private static final int BYTES_WITH_SOURCE_MAX = Limits.PROGRAM_BYTES_MAX / 2;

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

  byte[] encode(Program bare, String source) {
    if (attachesSource) {
      String plain = source.replace("\uFEFF", "").replace("\r\n", "\n");
      byte[] bytes = ProgramCodec.encode(bare.withSource(plain));
      if (bytes.length <= BYTES_WITH_SOURCE_MAX) {
        return bytes;
      }
    }
    return ProgramCodec.encode(bare);
  }
}
