package tollgate.validator.door;

import tollgate.codec.Bytes;
import tollgate.protocol.Deployment;
import tollgate.protocol.Packed;
import tollgate.protocol.Receipt;

/**
 * What a deployment weighs against others. A payment is about 125, and the {@link Load} measures
 * how much the network gets through.
 */
final class Cost {
  /** Payments, bids and short payouts cost less than this. A deployment above it is dear. */
  static final long ORDINARY = 400;

  /** Keeping a program, beside carrying its bytes. It makes every new program dear. */
  private static final long NEW_PROGRAM = 300;

  /** The bytes past these cost more, so that a flood of large programs stays under 0.5 MB/s. */
  private static final long PROGRAM_BYTES_INCLUDED = 8 << 10;

  private static final long PROGRAM_BYTES_PER_UNIT = 2;

  private static final long BASE = 50;
  private static final long PER_SIGNATURE = 50;
  private static final long BYTES_PER_UNIT = 12;
  private static final long STEPS_PER_UNIT = 3;

  /** The base covers so many, which is a payout of 50 rows. */
  private static final long STEPS_INCLUDED = 600;

  /** A cut's budget spreads a longer run over time, and the largest must be able to enter. */
  private static final long STEPS_MAX = 300_000;

  private Cost() {}

  /**
   * Carrying it, checking it, and running as many steps as it has fuel for.
   *
   * @param bytes the size of its encoding, whose program counts only if it {@code isNew}
   */
  static long of(Deployment deployment, int bytes, long bound, boolean isNew) {
    return of(deployment.signatureWeight(), bytes, programBytes(deployment), bound, isNew);
  }

  /** The same for an entry of a checked block. */
  static long of(Packed entries, int index, boolean isNew) {
    return of(
        entries.signatureWeight(index),
        entries.bytes(index),
        entries.programBytes(index),
        entries.bound(index),
        isNew);
  }

  private static long of(int signatures, int bytes, int programBytes, long bound, boolean isNew) {
    return BASE
        + PER_SIGNATURE * signatures
        + (bytes - programBytes) / BYTES_PER_UNIT
        + ofSteps(bound)
        + (isNew ? ofProgram(programBytes) : 0);
  }

  /** What a door pays for a new program, whether or not it admits it. */
  static long ofCheckingProgram(Deployment deployment) {
    return NEW_PROGRAM + programBytes(deployment) / BYTES_PER_UNIT;
  }

  private static int programBytes(Deployment deployment) {
    return deployment.programBytes().map(Bytes::length).orElse(0);
  }

  static long ofProgram(int bytes) {
    return NEW_PROGRAM
        + bytes / BYTES_PER_UNIT
        + Math.max(0, bytes - PROGRAM_BYTES_INCLUDED) / PROGRAM_BYTES_PER_UNIT;
  }

  /** The steps that a run set off beyond its own fuel. One that is carried has more to come. */
  static long ofWaking(Receipt receipt) {
    long woken = receipt.reductions() - receipt.bound();
    return ofSteps(receipt.status() == Receipt.Status.RUNNING ? 4 * woken : woken);
  }

  static long ofSteps(long steps) {
    return Math.clamp(steps - STEPS_INCLUDED, 0, STEPS_MAX) / STEPS_PER_UNIT;
  }
}
