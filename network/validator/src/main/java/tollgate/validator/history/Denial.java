package tollgate.validator.history;

import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/**
 * The bytes of a slice that has no length. Releases before 0.5.0 send none, and ignore them.
 *
 * @param hops of one that is seeking: through how many followers it waits for a node that may find
 *     the height by itself. Releases before 0.9.0 take any but 0 for {@link Lack#BEHIND}
 * @param under the highest lower height that the server has with its certificate, or 0
 */
record Denial(Lack lack, int hops, long under) {
  /** So many mean that it waits in a circle, in which each round adds to the count. */
  static final int HOPS_MAX = 6;

  private static final int LAST_LACK = Lack.values().length - 1;

  Denial(Lack lack, long under) {
    this(lack, 0, under);
  }

  /** What we cannot read denies nothing. */
  static Denial of(Bytes bytes) {
    try {
      return bytes.length() == 0
          ? new Denial(Lack.SETTLED, 0)
          : Decoder.whole(bytes.array(), Denial::decode);
    } catch (MalformedException _) {
      return new Denial(Lack.BEHIND, 0);
    }
  }

  private static Denial decode(Decoder in) {
    int code = in.natUpTo(LAST_LACK + HOPS_MAX);
    return code > LAST_LACK
        ? new Denial(Lack.SEEKING, code - LAST_LACK, in.nat())
        : new Denial(Lack.values()[code], in.nat());
  }

  Bytes toBytes() {
    int code = lack == Lack.SEEKING && hops > 0 ? LAST_LACK + hops : lack.ordinal();
    return Bytes.wrap(new Encoder().nat(code).nat(under).toArray());
  }
}
