package tollgate.runtime.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.kernel.service.Primitive;

class ValuesTest {
  private final Random random = new Random(1);

  @Test
  void theBytesOfKeysAreInTheOrderOfTheKeysAndReadBack() {
    for (int i = 0; i < 20_000; i++) {
      Value a = key();
      Value b = key();
      byte[] bytes = ValueCodec.writeKey(a, new Encoder()).toArray();
      int order = Arrays.compareUnsigned(bytes, ValueCodec.writeKey(b, new Encoder()).toArray());

      assertThat(Integer.signum(order)).isEqualTo(Integer.signum(Functions.compare(a, b)));
      assertThat(Decoder.whole(bytes, ValueCodec::read).toData()).isEqualTo(a.toData());
      byte[] asValue = ValueCodec.write(a, new Encoder()).toArray();
      assertThat(Decoder.whole(asValue, ValueCodec::read).toData()).isEqualTo(a.toData());
    }
  }

  @Test
  void arithmeticIsExactOrFails() {
    for (int i = 0; i < 20_000; i++) {
      BigInteger a = number();
      BigInteger b = number();
      check(Primitive.ADD, a, b, a.add(b));
      check(Primitive.SUBTRACT, a, b, a.subtract(b));
      check(Primitive.MULTIPLY, a, b, a.multiply(b));
      check(Primitive.NEGATE, a, b, a.negate());
      check(Primitive.DIVIDE, a, b, b.signum() == 0 ? null : a.divide(b));
      check(Primitive.REMAINDER, a, b, b.signum() == 0 ? null : a.remainder(b));
    }
  }

  private static void check(Primitive op, BigInteger a, BigInteger b, BigInteger exact) {
    assertThat(Functions.apply(op, new Value[] {Value.of(a), Value.of(b)}))
        .as("%s of %s and %s", op, a, b)
        .isEqualTo(exact == null || exact.bitLength() > 255 ? null : Value.of(exact));
  }

  private Value key() {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) random.nextInt(-1, 2);
    }
    return Value.Items.tuple(
        new Value.Octets(false, bytes), Value.of(random.nextBoolean()), Value.of(number()));
  }

  /** Near an edge of some width. */
  private BigInteger number() {
    int[] widths = {0, 7, 8, 16, 31, 32, 62, 63, 64, 128, 255};
    BigInteger near =
        BigInteger.TWO
            .pow(widths[random.nextInt(widths.length)])
            .add(BigInteger.valueOf(random.nextInt(-1, 2)));
    BigInteger number = random.nextBoolean() ? near : near.negate();
    return number.bitLength() > 255 ? number() : number;
  }
}
