package tollgate.crypto;

import static tollgate.crypto.DigestVector.BLOCK_BYTES;
import static tollgate.crypto.DigestVector.LANES;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * Hashes many messages, with the results that {@link Hash#of} gives one by one. It uses the
 * processor's vectors once a {@link Trial} has shown them to be quicker.
 */
public final class Digests {
  /** So many messages, or bytes, wait to be sorted by their lengths. They stay in the cache. */
  private static final int WAITING_MAX = 256;

  private static final int WAITING_BYTES = 64 << 10;

  /** Longer messages are too few to fill the lanes. */
  private static final int BLOCKS_MAX = 20;

  private static final byte[] PADDING = Arrays.copyOf(new byte[] {(byte) 0x80}, BLOCK_BYTES);
  private static final ThreadLocal<Digests> OWN = ThreadLocal.withInitial(Digests::new);

  /** How many lanes must be busy for the vectors to pay. At first no number is enough. */
  private static volatile double lanesThatPay = Double.POSITIVE_INFINITY;

  private final byte[] digest = new byte[Hash.BYTES];
  private final int[] starts = new int[WAITING_MAX];
  private final int[] lengths = new int[WAITING_MAX];
  private final int[] longestFirst = new int[WAITING_MAX];
  private final int[] endsByBlocks = new int[BLOCKS_MAX + 2];
  private final int[] offsets = new int[LANES];
  private Encoder waiting = new Encoder();
  private @Nullable DigestVector vector;
  private boolean isBusy;

  Digests() {}

  /**
   * Hashes so many messages. Neither function may call this.
   *
   * @param message adds the one of a number to what the encoder has
   * @param result is lent each one's hash, in any order
   */
  public static void ofEach(
      int count, ObjIntConsumer<Encoder> message, ObjIntConsumer<byte[]> result) {
    OWN.get().hash(count, message, result, lanesThatPay);
  }

  public static Hash[] ofEach(int count, ObjIntConsumer<Encoder> message) {
    Hash[] hashes = new Hash[count];
    ofEach(count, message, (hash, i) -> hashes[i] = Hash.read(hash, 0));
    return hashes;
  }

  void hash(
      int count, ObjIntConsumer<Encoder> message, ObjIntConsumer<byte[]> result, double lanesMin) {
    Invariant.check(!isBusy, "a thread hashes one batch at a time");
    isBusy = true;
    try {
      for (int done = 0; done < count; ) {
        int first = done;
        boolean isAlone = count - first < lanesMin;
        int gathered = gather(first, isAlone ? 1 : count - first, message, !isAlone);
        waiting.writeTo(
            (bytes, _) -> {
              if (isAlone) {
                hashAlone(bytes, 0, first, result);
              } else {
                hashWaiting(bytes, gathered, first, result, lanesMin);
              }
            });
        done += gathered;
        waiting = waiting.size() > 2 * WAITING_BYTES ? new Encoder() : waiting;
      }
    } finally {
      isBusy = false;
    }
  }

  /** Writes up to so many messages, and returns how many. */
  private int gather(int first, int countMax, ObjIntConsumer<Encoder> message, boolean pads) {
    Encoder out = waiting.reset();
    int count = 0;
    for (; count < Math.min(countMax, WAITING_MAX) && out.size() < WAITING_BYTES; count++) {
      starts[count] = out.size();
      message.accept(out, first + count);
      int length = out.size() - starts[count];
      lengths[count] = length;
      if (pads) {
        out.raw(PADDING, 0, blocksOf(count) * BLOCK_BYTES - length - Long.BYTES);
        out.fixed64((long) length * Byte.SIZE);
      }
    }
    return count;
  }

  private void hashWaiting(
      byte[] bytes, int count, int first, ObjIntConsumer<byte[]> result, double lanesMin) {
    sort(count);
    for (int next = 0; next < count; ) {
      int end = Math.min(count, next + LANES);
      int longest = blocksOf(longestFirst[next]);
      int blocks = 0;
      for (int i = next; i < end; i++) {
        blocks += blocksOf(longestFirst[i]);
      }
      if (longest > BLOCKS_MAX || blocks < lanesMin * longest) {
        hashAlone(bytes, longestFirst[next++], first, result);
      } else {
        hashTogether(bytes, next, end, first, result);
        next = end;
      }
    }
  }

  private void sort(int count) {
    Arrays.fill(endsByBlocks, 0);
    for (int i = 0; i < count; i++) {
      endsByBlocks[Math.min(blocksOf(i), BLOCKS_MAX + 1)]++;
    }
    for (int blocks = BLOCKS_MAX; blocks > 0; blocks--) {
      endsByBlocks[blocks] += endsByBlocks[blocks + 1];
    }
    for (int i = 0; i < count; i++) {
      longestFirst[--endsByBlocks[Math.min(blocksOf(i), BLOCKS_MAX + 1)]] = i;
    }
  }

  private void hashAlone(byte[] bytes, int place, int first, ObjIntConsumer<byte[]> result) {
    Hash.digest(bytes, starts[place], lengths[place], digest, 0);
    result.accept(digest, first + place);
  }

  /** A lane that has ended, or has no message, takes any bytes. */
  private void hashTogether(
      byte[] bytes, int from, int to, int first, ObjIntConsumer<byte[]> result) {
    DigestVector lanes = vector == null ? new DigestVector() : vector;
    vector = lanes;
    lanes.reset();
    Arrays.fill(offsets, 0);
    for (int block = 0, busy = to - from; busy > 0; ) {
      for (int lane = 0; lane < busy; lane++) {
        offsets[lane] = starts[longestFirst[from + lane]] + block * BLOCK_BYTES;
      }
      lanes.absorb(bytes, offsets);
      block++;
      while (busy > 0 && blocksOf(longestFirst[from + busy - 1]) == block) {
        lanes.write(--busy, digest);
        result.accept(digest, first + longestFirst[from + busy]);
      }
    }
  }

  private int blocksOf(int place) {
    return (lengths[place] + Long.BYTES) / BLOCK_BYTES + 1;
  }

  /** Races the vectors against the library. It needs the module {@code jdk.incubator.vector}. */
  public static final class Trial implements VectorTrial {
    /** As long as a branch of the state's tree. */
    private static final int SAMPLE_BYTES = 129;

    /** Lanes are not always full. */
    private static final double LANES_THAT_PAY_MAX = 14;

    private final Digests digests = new Digests();
    private final byte[] samples = new byte[LANES + SAMPLE_BYTES];
    private long vectorNanos = Long.MAX_VALUE;
    private long libraryNanos = Long.MAX_VALUE;

    public Trial() {
      for (int i = 0; i < samples.length; i++) {
        samples[i] = (byte) (i * i + i / 2);
      }
    }

    /** If not, the processor lacks the vectors, and the race is lost. */
    public static boolean canWin() {
      return DigestVector.isNative();
    }

    @Override
    public void run() {
      Hash[] ofVectors = new Hash[LANES];
      Hash[] ofLibrary = new Hash[LANES];
      long begun = System.nanoTime();
      do {
        vectorNanos = Math.min(vectorNanos, time(ofVectors, 1));
        libraryNanos = Math.min(libraryNanos, time(ofLibrary, Double.POSITIVE_INFINITY));
        Invariant.check(Arrays.equals(ofVectors, ofLibrary), "both ways of hashing agree");
      } while (System.nanoTime() - begun < RUN_NANOS);
      lanesThatPay = isWon() ? lanesWorthAVector() : Double.POSITIVE_INFINITY;
    }

    @Override
    public boolean isWon() {
      return lanesWorthAVector() <= LANES_THAT_PAY_MAX;
    }

    @Override
    public String toString() {
      return "a hash takes %d ns in vectors of %d, and %d ns alone"
          .formatted(vectorNanos / LANES, LANES, libraryNanos / LANES);
    }

    private double lanesWorthAVector() {
      return (double) LANES * vectorNanos / libraryNanos;
    }

    private long time(Hash[] results, double lanesMin) {
      long start = System.nanoTime();
      digests.hash(
          LANES,
          (out, i) -> out.raw(samples, i, SAMPLE_BYTES),
          (hash, i) -> results[i] = Hash.read(hash, 0),
          lanesMin);
      return Math.max(1, System.nanoTime() - start);
    }
  }
}
