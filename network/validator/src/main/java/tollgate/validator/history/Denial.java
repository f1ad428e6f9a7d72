package tollgate.validator.history;

import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/**
 * The bytes of a slice that has no length. Releases before 0.5.0 send none, and ignore them.
 *
 * @param under the highest lower height that the server has with its certificate, or 0
 */
record Denial(Lack lack, long under) {
  /** What we cannot read denies nothing. */
  static Denial of(Bytes bytes) {
    try {
      return bytes.length() == 0
          ? new Denial(Lack.SETTLED, 0)
          : Decoder.whole(
              bytes.array(),
              in -> new Denial(Lack.values()[in.natUpTo(Lack.values().length - 1)], in.nat()));
    } catch (MalformedException _) {
      return new Denial(Lack.BEHIND, 0);
    }
  }

  Bytes toBytes() {
    return Bytes.wrap(new Encoder().nat(lack.ordinal()).nat(under).toArray());
  }
}
