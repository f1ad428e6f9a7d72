package tollgate.crypto;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One integer modulo 2^255 - 19 in each lane of the processor's vectors. It is for public values
 * only, since nothing here hides its timing.
 *
 * <p>An integer is the sum of six doubles, and limb i is a multiple of 2^ceil(42.5 i). Every step
 * is exact, or rounds as IEEE 754 says and keeps the remainder, so all processors agree.
 *
 * <p>An element has <i>size</i> s if no limb is above s halves of the next one's unit. A product
 * has size 1, a decoded element 2, and sizes add up in sums and differences. The sizes of two
 * factors may multiply to 12: a column is then below 12 * 78 * 2^41 of the next limb's units, and
 * so within the 2^51 that {@link #ROUNDERS} allow.
 */
final class FieldVector {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  static final int LANES = SPECIES.length();
  static final int LIMBS = 6;

  /** The bit at which each limb starts, and the last one ends. */
  private static final int[] STARTS = {0, 43, 85, 128, 170, 213, 255};

  /** Adding one of these rounds to a multiple of the next limb's unit. */
  private static final double[] ROUNDERS =
      IntStream.rangeClosed(1, LIMBS).mapToDouble(i -> Math.scalb(1.5, 52 + STARTS[i])).toArray();

  /** Multiplying by this changes nothing, since 2^255 is 19. */
  private static final double WRAP = 19 * 0x1p-255;

  static final FieldVector ZERO = of(BigInteger.ZERO);
  static final FieldVector ONE = of(BigInteger.ONE);

  private final double[] limbs = new double[LIMBS * LANES];

  /** Scratch space, so an element that threads share may be an operand and nothing else. */
  private final long[] digits = new long[LIMBS];

  /** The same number, from 0 to 2^255 - 1, in every lane. */
  static FieldVector of(BigInteger value) {
    FieldVector result = new FieldVector();
    for (int lane = 0; lane < LANES; lane++) {
      result.decode(lane, Edwards.toBytes(value));
    }
    return result;
  }

  /** Sets a lane to the low 255 bits of a little-endian number. */
  void decode(int lane, byte[] bytes) {
    for (int i = 0; i < LIMBS; i++) {
      long bits = 0;
      for (int at = (STARTS[i + 1] - 1) / 8; at >= STARTS[i] / 8; at--) {
        bits = bits << 8 | (bytes[at] & 0xFF);
      }
      limbs[i * LANES + lane] = Math.scalb((double) (bits >> STARTS[i] % 8 & mask(i)), STARTS[i]);
    }
  }

  /** Writes a lane's least residue, as 32 little-endian bytes. */
  void encode(int lane, byte[] bytes) {
    reduce(lane);
    Arrays.fill(bytes, (byte) 0);
    for (int i = 0; i < LIMBS; i++) {
      long bits = digits[i] << STARTS[i] % 8;
      for (int at = STARTS[i] / 8; bits != 0; at++, bits >>= 8) {
        bytes[at] |= (byte) bits;
      }
    }
  }

  boolean isZero(int lane) {
    reduce(lane);
    long bits = 0;
    for (long digit : digits) {
      bits |= digit;
    }
    return bits == 0;
  }

  boolean isOdd(int lane) {
    reduce(lane);
    return (digits[0] & 1) == 1;
  }

  void copyLane(int lane, FieldVector from) {
    for (int i = 0; i < LIMBS; i++) {
      limbs[i * LANES + lane] = from.limbs[i * LANES + lane];
    }
  }

  void storeLane(int lane, double[] row, int offset) {
    for (int i = 0; i < LIMBS; i++) {
      row[offset + i] = limbs[i * LANES + lane];
    }
  }

  /** The sign is 1, or -1 for the opposite of what was stored. */
  void loadLane(int lane, double[] row, int offset, double sign) {
    for (int i = 0; i < LIMBS; i++) {
      limbs[i * LANES + lane] = sign * row[offset + i];
    }
  }

  FieldVector set(FieldVector a) {
    System.arraycopy(a.limbs, 0, limbs, 0, limbs.length);
    return this;
  }

  FieldVector setSum(FieldVector a, FieldVector b) {
    return setSum(a, b, 1);
  }

  FieldVector setDifference(FieldVector a, FieldVector b) {
    return setSum(a, b, -1);
  }

  /** Adds b to a, a small whole number of times. */
  FieldVector setSum(FieldVector a, FieldVector b, double times) {
    DoubleVector factor = DoubleVector.broadcast(SPECIES, times);
    for (int at = 0; at < LIMBS * LANES; at += LANES) {
      DoubleVector.fromArray(SPECIES, b.limbs, at)
          .fma(factor, DoubleVector.fromArray(SPECIES, a.limbs, at))
          .intoArray(limbs, at);
    }
    return this;
  }

  /**
   * Either factor may be this element. It is one method, because a vector that is passed to another
   * becomes an object whenever the compiler does not inline the call.
   */
  FieldVector setProduct(FieldVector a, FieldVector b) {
    DoubleVector wrap = DoubleVector.broadcast(SPECIES, WRAP);
    DoubleVector a0 = DoubleVector.fromArray(SPECIES, a.limbs, 0);
    DoubleVector a1 = DoubleVector.fromArray(SPECIES, a.limbs, LANES);
    DoubleVector a2 = DoubleVector.fromArray(SPECIES, a.limbs, 2 * LANES);
    DoubleVector a3 = DoubleVector.fromArray(SPECIES, a.limbs, 3 * LANES);
    DoubleVector a4 = DoubleVector.fromArray(SPECIES, a.limbs, 4 * LANES);
    DoubleVector a5 = DoubleVector.fromArray(SPECIES, a.limbs, 5 * LANES);
    // The limbs of b that meet a1 to a5 in column 0. They slide along by one for each column.
    DoubleVector b1 = DoubleVector.fromArray(SPECIES, b.limbs, 5 * LANES).mul(wrap);
    DoubleVector b2 = DoubleVector.fromArray(SPECIES, b.limbs, 4 * LANES).mul(wrap);
    DoubleVector b3 = DoubleVector.fromArray(SPECIES, b.limbs, 3 * LANES).mul(wrap);
    DoubleVector b4 = DoubleVector.fromArray(SPECIES, b.limbs, 2 * LANES).mul(wrap);
    DoubleVector b5 = DoubleVector.fromArray(SPECIES, b.limbs, LANES).mul(wrap);
    DoubleVector carry = DoubleVector.broadcast(SPECIES, 0.0);
    for (int column = 0; column < LIMBS; column++) {
      DoubleVector b0 = DoubleVector.fromArray(SPECIES, b.limbs, column * LANES);
      DoubleVector rounder = DoubleVector.broadcast(SPECIES, ROUNDERS[column]);
      // The high parts add up, rounded. A second product recovers what each rounding dropped.
      DoubleVector h5 = a5.fma(b5, rounder);
      DoubleVector h4 = a4.fma(b4, h5);
      DoubleVector h3 = a3.fma(b3, h4);
      DoubleVector h2 = a2.fma(b2, h3);
      DoubleVector h1 = a1.fma(b1, h2);
      DoubleVector h0 = a0.fma(b0, h1);
      DoubleVector low =
          a5.fma(b5, rounder.sub(h5))
              .add(a4.fma(b4, h5.sub(h4)))
              .add(a3.fma(b3, h4.sub(h3)))
              .add(a2.fma(b2, h3.sub(h2)))
              .add(a1.fma(b1, h2.sub(h1)))
              .add(a0.fma(b0, h1.sub(h0)))
              .add(carry);
      DoubleVector high = h0.add(low);
      low.sub(high.sub(h0)).intoArray(limbs, column * LANES);
      carry = high.sub(rounder);
      b5 = b4;
      b4 = b3;
      b3 = b2;
      b2 = b1;
      b1 = b0;
    }
    DoubleVector rounder = DoubleVector.broadcast(SPECIES, ROUNDERS[0]);
    DoubleVector first = carry.fma(wrap, DoubleVector.fromArray(SPECIES, limbs, 0));
    DoubleVector excess = first.add(rounder).sub(rounder);
    first.sub(excess).intoArray(limbs, 0);
    DoubleVector.fromArray(SPECIES, limbs, LANES).add(excess).intoArray(limbs, LANES);
    return this;
  }

  /**
   * The product of an element of size 3 or less with itself, which may be this one. The columns are
   * those of {@link #setProduct}, with equal terms taken together: 21 in place of 36.
   */
  FieldVector setSquare(FieldVector a) {
    DoubleVector wrap = DoubleVector.broadcast(SPECIES, WRAP);
    // The limbs on both sides of the middle one. They slide along by one for each pair of columns.
    DoubleVector middle = DoubleVector.fromArray(SPECIES, a.limbs, 0);
    DoubleVector up1 = DoubleVector.fromArray(SPECIES, a.limbs, LANES);
    DoubleVector up2 = DoubleVector.fromArray(SPECIES, a.limbs, 2 * LANES);
    DoubleVector down1 = DoubleVector.fromArray(SPECIES, a.limbs, 5 * LANES).mul(wrap);
    DoubleVector down2 = DoubleVector.fromArray(SPECIES, a.limbs, 4 * LANES).mul(wrap);
    DoubleVector carry = DoubleVector.broadcast(SPECIES, 0.0);
    for (int pair = 0; pair < LIMBS / 2; pair++) {
      // Only limbs below 2 * pair have been overwritten, and this one is above them.
      DoubleVector up3 = DoubleVector.fromArray(SPECIES, a.limbs, (pair + 3) * LANES);
      DoubleVector down3 = up3.mul(wrap);
      DoubleVector twice1 = up1.add(up1);
      DoubleVector twice2 = up2.add(up2);
      DoubleVector twice3 = up3.add(up3);

      DoubleVector rounder = DoubleVector.broadcast(SPECIES, ROUNDERS[2 * pair]);
      DoubleVector h3 = up3.fma(down3, rounder);
      DoubleVector h2 = twice2.fma(down2, h3);
      DoubleVector h1 = twice1.fma(down1, h2);
      DoubleVector h0 = middle.fma(middle, h1);
      DoubleVector low =
          up3.fma(down3, rounder.sub(h3))
              .add(twice2.fma(down2, h3.sub(h2)))
              .add(twice1.fma(down1, h2.sub(h1)))
              .add(middle.fma(middle, h1.sub(h0)))
              .add(carry);
      DoubleVector high = h0.add(low);
      low.sub(high.sub(h0)).intoArray(limbs, 2 * pair * LANES);
      carry = high.sub(rounder);

      rounder = DoubleVector.broadcast(SPECIES, ROUNDERS[2 * pair + 1]);
      h3 = twice3.fma(down2, rounder);
      h2 = twice2.fma(down1, h3);
      h1 = twice1.fma(middle, h2);
      low =
          twice3
              .fma(down2, rounder.sub(h3))
              .add(twice2.fma(down1, h3.sub(h2)))
              .add(twice1.fma(middle, h2.sub(h1)))
              .add(carry);
      high = h1.add(low);
      low.sub(high.sub(h1)).intoArray(limbs, (2 * pair + 1) * LANES);
      carry = high.sub(rounder);

      down2 = down1;
      down1 = middle;
      middle = up1;
      up1 = up2;
      up2 = up3;
    }
    DoubleVector rounder = DoubleVector.broadcast(SPECIES, ROUNDERS[0]);
    DoubleVector first = carry.fma(wrap, DoubleVector.fromArray(SPECIES, limbs, 0));
    DoubleVector excess = first.add(rounder).sub(rounder);
    first.sub(excess).intoArray(limbs, 0);
    DoubleVector.fromArray(SPECIES, limbs, LANES).add(excess).intoArray(limbs, LANES);
    return this;
  }

  /** The power p - 2. This element, {@code a} and {@code scratch} must all differ. */
  FieldVector setInverse(FieldVector a, FieldVector scratch) {
    setRootPower(a, scratch).square(3);
    return setProduct(this, scratch.setSquare(a).setProduct(scratch, a));
  }

  /** The power (p - 5) / 8, from which square roots are made. All three must differ. */
  FieldVector setRootPower(FieldVector a, FieldVector scratch) {
    return setPowerOfOnes(a, 250, scratch).square(2).setProduct(this, a);
  }

  /** The power 2^ones - 1. */
  private FieldVector setPowerOfOnes(FieldVector a, int ones, FieldVector scratch) {
    if (ones == 1) {
      return set(a);
    }
    scratch.set(setPowerOfOnes(a, ones / 2, scratch));
    square(ones / 2).setProduct(this, scratch);
    return ones % 2 == 0 ? this : square(1).setProduct(this, a);
  }

  private FieldVector square(int times) {
    for (int i = 0; i < times; i++) {
      setSquare(this);
    }
    return this;
  }

  /** Sets {@link #digits} to a lane's least residue. */
  private void reduce(int lane) {
    for (int i = 0; i < LIMBS; i++) {
      digits[i] = (long) Math.scalb(limbs[i * LANES + lane], -STARTS[i]);
    }
    // With 19 added, a number from 19 to 2^255 - 1 stands for itself, and one below has wrapped.
    long excess = carry(digits, 19);
    while (excess != 0) {
      excess = carry(digits, 19 * excess);
    }
    carry(digits, 19 * carry(digits, -19));
  }

  /** Adds a small number, brings each digit into its range, and returns what passes 2^255. */
  private static long carry(long[] digits, long added) {
    long carry = added;
    for (int i = 0; i < LIMBS; i++) {
      long sum = digits[i] + carry;
      digits[i] = sum & mask(i);
      carry = sum >> (STARTS[i + 1] - STARTS[i]);
    }
    return carry;
  }

  private static long mask(int limb) {
    return (1L << (STARTS[limb + 1] - STARTS[limb])) - 1;
  }
}
