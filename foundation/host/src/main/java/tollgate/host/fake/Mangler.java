package tollgate.host.fake;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import tollgate.codec.Encoder;

/** Draws edge values, and makes of a sound encoding one that is nearly so. For fuzzing. */
public final class Mangler {
  private static final long[] EDGES = {
    0,
    1,
    127,
    128,
    4095,
    4096,
    65_536,
    Integer.MAX_VALUE - 1,
    Integer.MAX_VALUE,
    1L << 31,
    1L << 32,
    1L << 48,
    1L << 62,
    Long.MAX_VALUE - 1024,
    Long.MAX_VALUE - 1,
    Long.MAX_VALUE
  };
  private static final int[] STEPS = {0, 0, 0, 1, 1, 2, 5, 6, 63, 64, 65, 1023, 1024};

  private final RandomGenerator random;

  public Mangler(RandomGenerator random) {
    this.random = random;
  }

  /** A number at the edge of some type or limit. */
  public long edge() {
    return EDGES[random.nextInt(EDGES.length)];
  }

  /** Mostly a number beside a true one, and sometimes an {@link #edge}. Never negative. */
  public long around(long truth) {
    int step = STEPS[random.nextInt(STEPS.length)];
    return random.nextInt(4) == 0
        ? edge()
        : Math.max(0, truth + (random.nextBoolean() ? step : -step));
  }

  /** The bytes with one change, or a few. */
  public byte[] mangle(byte[] sound) {
    byte[] once = sound.length == 0 ? edgeBytes() : change(sound);
    return random.nextInt(4) == 0 ? mangle(once) : once;
  }

  private byte[] change(byte[] bytes) {
    // Tags, counts and heights crowd near the start.
    int at = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 64));
    int until = Math.min(bytes.length, at + random.nextInt(1, 80));
    return switch (random.nextInt(8)) {
      case 0 ->
          splice(bytes, at, at + 1, new byte[] {(byte) (bytes[at] ^ (1 << random.nextInt(8)))});
      case 1 -> splice(bytes, at, at + 1, new byte[] {(byte) random.nextInt(16)});
      case 2 -> Arrays.copyOf(bytes, at);
      case 3 -> splice(bytes, at, until, new byte[0]);
      case 4 -> splice(bytes, at, at, repeated(Arrays.copyOfRange(bytes, at, until)));
      default -> splice(bytes, at, endOfNumber(bytes, at), edgeBytes());
    };
  }

  private byte[] edgeBytes() {
    return new Encoder().nat(edge()).toArray();
  }

  /** Often enough to overflow the stack of a decoder that has no limit on nesting. */
  private byte[] repeated(byte[] part) {
    Encoder out = new Encoder();
    byte[] unit = random.nextBoolean() ? part : Arrays.copyOf(part, Math.min(part.length, 2));
    for (int i = random.nextInt(8) == 0 ? 30_000 / unit.length : 1; i > 0; i--) {
      out.raw(unit);
    }
    return out.toArray();
  }

  private static int endOfNumber(byte[] bytes, int start) {
    int last = start;
    while (last < bytes.length - 1 && bytes[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private static byte[] splice(byte[] bytes, int from, int until, byte[] middle) {
    return new Encoder(bytes.length + middle.length)
        .raw(Arrays.copyOf(bytes, from))
        .raw(middle)
        .raw(Arrays.copyOfRange(bytes, until, bytes.length))
        .toArray();
  }
}
