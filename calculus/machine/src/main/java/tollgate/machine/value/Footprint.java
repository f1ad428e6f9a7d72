package tollgate.machine.value;

import tollgate.kernel.check.VerifiedProgram;

/**
 * What things take of a validator's heap, in bytes: the objects, their indexes and their records
 * under the state root. The figures are part of consensus, and are at least what was measured.
 */
public final class Footprint {
  /** A term, or the task that it becomes, without its values. */
  public static final int TERM = 1024;

  /** A channel that a term may be the only one to wait on. */
  public static final int PORT = 640;

  /** An address that a reservation keeps a place for. */
  public static final int PIN = 192;

  /** A lodging, with its purse. */
  public static final int LODGING = 1024;

  static final int NUMBER = 32;
  static final int OBJECT = 96;
  static final int NAME = 224;
  public static final int RUN_OF_TOKENS = 448;
  static final int RECORD = 512;

  /** For each logical byte of the parts that are read off a quote's code. */
  static final int QUOTED_BYTE = 16;

  private static final int PROGRAM = 4096;
  private static final int CODE_BYTE = 96;
  private static final int SOURCE_BYTE = 6;

  private Footprint() {}

  /** Something that gets a record of its own if it weighs so much. */
  static long ofShared(long weightBytes) {
    return OBJECT + (weightBytes > Shared.INLINE_BYTES_MAX ? RECORD : 0L);
  }

  public static long of(VerifiedProgram program) {
    long sourceBytes = new Value.Text(program.program().source()).bytes();
    long codeBytes = Math.max(0, program.bytes().length - sourceBytes);
    return PROGRAM + CODE_BYTE * codeBytes + SOURCE_BYTE * sourceBytes;
  }
}
