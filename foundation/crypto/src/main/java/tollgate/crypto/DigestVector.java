package tollgate.crypto;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The state of SHA-256 (FIPS 180-4) in each of sixteen lanes. It serves one thread.
 *
 * <p>No method passes a vector to another, or branches on its data: a call that the compiler does
 * not inline, or a branch that it has not seen, would make it fifty times slower.
 */
final class DigestVector {
  static final int LANES = 16;
  static final int BLOCK_BYTES = 64;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int STATE_WORDS = 8;
  private static final int BLOCK_WORDS = 16;
  private static final int ROUNDS = 64;

  private static final int[] PRIMES =
      IntStream.iterate(2, it -> it + 1)
          .filter(it -> IntStream.range(2, it).allMatch(divisor -> it % divisor != 0))
          .limit(ROUNDS)
          .toArray();
  private static final int[] CONSTANTS =
      IntStream.of(PRIMES).map(prime -> fractionOfRoot(prime, 3)).toArray();
  private static final int[] FIRST_STATE =
      IntStream.range(0, STATE_WORDS * LANES)
          .map(i -> fractionOfRoot(PRIMES[i / LANES], 2))
          .toArray();

  /**
   * These take the lanes of two vectors in turn: first their lower halves, and then their upper.
   */
  private static final int[] ZIPS =
      IntStream.range(0, 2 * LANES).map(i -> i / 2 + i % 2 * LANES).toArray();

  // Each by word, and then by lane.
  private final int[] state = new int[STATE_WORDS * LANES];
  private final int[] schedule = new int[(ROUNDS + 1) * LANES];

  private final int[] halfTurned = new int[BLOCK_WORDS * LANES];

  /** Whether the processor has vectors of this size. */
  static boolean isNative() {
    return IntVector.SPECIES_PREFERRED.length() >= LANES;
  }

  void reset() {
    System.arraycopy(FIRST_STATE, 0, state, 0, state.length);
  }

  /** Takes one block into each lane, from that lane's offset in an array. */
  void absorb(byte[] bytes, int[] offsets) {
    load(bytes, offsets);
    finishTurning();
    compress();
  }

  /** A lane's digest, if its last block was one of padding. */
  void write(int lane, byte[] digest) {
    for (int word = 0; word < STATE_WORDS; word++) {
      WORD.set(digest, word * Integer.BYTES, state[word * LANES + lane]);
    }
  }

  /** Zipping each row with the one eight below, four times over, turns rows into columns. */
  private void load(byte[] bytes, int[] offsets) {
    IntVector low = IntVector.fromArray(INTS, ZIPS, 0);
    IntVector high = IntVector.fromArray(INTS, ZIPS, LANES);
    for (int i = 0; i < 4; i++) {
      IntVector p = ByteVector.fromArray(BYTES, bytes, offsets[i]).reinterpretAsInts();
      IntVector q = ByteVector.fromArray(BYTES, bytes, offsets[i + 4]).reinterpretAsInts();
      IntVector r = ByteVector.fromArray(BYTES, bytes, offsets[i + 8]).reinterpretAsInts();
      IntVector s = ByteVector.fromArray(BYTES, bytes, offsets[i + 12]).reinterpretAsInts();
      IntVector a = low.selectFrom(p, r);
      IntVector b = high.selectFrom(p, r);
      IntVector c = low.selectFrom(q, s);
      IntVector d = high.selectFrom(q, s);
      low.selectFrom(a, c).intoArray(halfTurned, 4 * i * LANES);
      high.selectFrom(a, c).intoArray(halfTurned, (4 * i + 1) * LANES);
      low.selectFrom(b, d).intoArray(halfTurned, (4 * i + 2) * LANES);
      high.selectFrom(b, d).intoArray(halfTurned, (4 * i + 3) * LANES);
    }
  }

  /**
   * The other two times. A vector reads bytes as little-endian words, and SHA-256 as big-endian.
   */
  private void finishTurning() {
    IntVector low = IntVector.fromArray(INTS, ZIPS, 0);
    IntVector high = IntVector.fromArray(INTS, ZIPS, LANES);
    for (int i = 0; i < 4; i++) {
      IntVector p = IntVector.fromArray(INTS, halfTurned, i * LANES);
      IntVector q = IntVector.fromArray(INTS, halfTurned, (i + 4) * LANES);
      IntVector r = IntVector.fromArray(INTS, halfTurned, (i + 8) * LANES);
      IntVector s = IntVector.fromArray(INTS, halfTurned, (i + 12) * LANES);
      IntVector a = low.selectFrom(p, r);
      IntVector b = high.selectFrom(p, r);
      IntVector c = low.selectFrom(q, s);
      IntVector d = high.selectFrom(q, s);
      low.selectFrom(a, c).lanewise(REVERSE_BYTES).intoArray(schedule, 4 * i * LANES);
      high.selectFrom(a, c).lanewise(REVERSE_BYTES).intoArray(schedule, (4 * i + 1) * LANES);
      low.selectFrom(b, d).lanewise(REVERSE_BYTES).intoArray(schedule, (4 * i + 2) * LANES);
      high.selectFrom(b, d).lanewise(REVERSE_BYTES).intoArray(schedule, (4 * i + 3) * LANES);
    }
  }

  /** The schedule is made beside the rounds, so that neither waits for its own last step. */
  private void compress() {
    int[] w = schedule;
    IntVector a = IntVector.fromArray(INTS, state, 0);
    IntVector b = IntVector.fromArray(INTS, state, LANES);
    IntVector c = IntVector.fromArray(INTS, state, 2 * LANES);
    IntVector d = IntVector.fromArray(INTS, state, 3 * LANES);
    IntVector e = IntVector.fromArray(INTS, state, 4 * LANES);
    IntVector f = IntVector.fromArray(INTS, state, 5 * LANES);
    IntVector g = IntVector.fromArray(INTS, state, 6 * LANES);
    IntVector h = IntVector.fromArray(INTS, state, 7 * LANES);
    IntVector word = IntVector.fromArray(INTS, w, 0);
    IntVector y = IntVector.fromArray(INTS, w, 14 * LANES);
    IntVector newest = IntVector.fromArray(INTS, w, 15 * LANES);
    for (int t = 0; t < ROUNDS; t++) {
      IntVector x = IntVector.fromArray(INTS, w, (t + 1) * LANES);
      if (t < ROUNDS - BLOCK_WORDS) {
        IntVector s0 =
            x.lanewise(ROR, 7)
                .lanewise(XOR, x.lanewise(ROR, 18))
                .lanewise(XOR, x.lanewise(LSHR, 3));
        IntVector s1 =
            y.lanewise(ROR, 17)
                .lanewise(XOR, y.lanewise(ROR, 19))
                .lanewise(XOR, y.lanewise(LSHR, 10));
        y = newest;
        newest = s0.add(word).add(IntVector.fromArray(INTS, w, (t + 9) * LANES)).add(s1);
        newest.intoArray(w, (t + BLOCK_WORDS) * LANES);
      }
      IntVector sum0 =
          a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22));
      IntVector sum1 =
          e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25));
      IntVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
      IntVector majority = a.and(b).or(a.or(b).and(c));
      IntVector t1 = word.add(CONSTANTS[t]).add(h).add(choice).add(sum1);
      h = g;
      g = f;
      f = e;
      e = d.add(t1);
      d = c;
      c = b;
      b = a;
      a = t1.add(sum0.add(majority));
      word = x;
    }
    a.add(IntVector.fromArray(INTS, state, 0)).intoArray(state, 0);
    b.add(IntVector.fromArray(INTS, state, LANES)).intoArray(state, LANES);
    c.add(IntVector.fromArray(INTS, state, 2 * LANES)).intoArray(state, 2 * LANES);
    d.add(IntVector.fromArray(INTS, state, 3 * LANES)).intoArray(state, 3 * LANES);
    e.add(IntVector.fromArray(INTS, state, 4 * LANES)).intoArray(state, 4 * LANES);
    f.add(IntVector.fromArray(INTS, state, 5 * LANES)).intoArray(state, 5 * LANES);
    g.add(IntVector.fromArray(INTS, state, 6 * LANES)).intoArray(state, 6 * LANES);
    h.add(IntVector.fromArray(INTS, state, 7 * LANES)).intoArray(state, 7 * LANES);
  }

  /** The first 32 bits after the point. */
  private static int fractionOfRoot(int number, int degree) {
    double root = degree == 2 ? StrictMath.sqrt(number) : StrictMath.cbrt(number);
    return (int) (long) Math.scalb(root, Integer.SIZE);
  }
}
