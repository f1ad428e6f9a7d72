package tollgate.machine.value;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * How fast some code can add to the state, for each step that it takes.
 *
 * @param bytesPerStep what it adds in new terms and small values
 * @param copiesPer1024Steps how often it keeps a value of no fixed size a second time
 * @param valueBytes what such a value is taken to weigh
 */
public record Growth(long bytesPerStep, long copiesPer1024Steps, long valueBytes) {
  public static final Growth NONE = new Growth(0, 0, 0);

  /** More than any ledger holds, and little enough to add up. */
  private static final long BYTES_MAX = 1L << 56;

  public static Growth read(Decoder in) {
    return new Growth(in.nat(), in.nat(), in.nat());
  }

  public Encoder write(Encoder out) {
    return out.nat(bytesPerStep).nat(copiesPer1024Steps).nat(valueBytes);
  }

  /** The growth of a run that may be in either code, and pass values between them. */
  public Growth or(Growth other) {
    return new Growth(
        Math.max(bytesPerStep, other.bytesPerStep),
        Math.max(copiesPer1024Steps, other.copiesPer1024Steps),
        Math.max(valueBytes, other.valueBytes));
  }

  public long bytesIn(long steps) {
    long perStep = bytesPerStep + Math.ceilDiv(copiesPer1024Steps * valueBytes, 1024);
    return perStep > 0 && steps > BYTES_MAX / perStep ? BYTES_MAX : steps * perStep;
  }
}
