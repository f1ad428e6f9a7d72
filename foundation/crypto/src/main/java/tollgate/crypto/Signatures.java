package tollgate.crypto;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * Verifies many Ed25519 signatures, with the verdicts that {@link PublicKey} gives one by one. It
 * uses the processor's vectors once a {@link Trial} has shown them to be quicker.
 */
public final class Signatures {
  /** As many as fill the widest vectors. More at once cost no less each. */
  public static final int GROUP = 8;

  /** Keys' tables may take one part in so many of the heap. */
  private static final int HEAP_PARTS = 16;

  /** Apart, so that the vectors' classes are not loaded before their module is. */
  private static final class OfThread {
    private static final KeyTables TABLES =
        new KeyTables(Runtime.getRuntime().maxMemory() / HEAP_PARTS);
    static final ThreadLocal<LaneScheduler> SCHEDULER =
        ThreadLocal.withInitial(() -> new LaneScheduler(TABLES));
  }

  /** Null until the vectors have won. */
  private static volatile @Nullable Timings inUse;

  private Signatures() {}

  /** The places of the valid ones. */
  public static BitSet verify(List<Signed> all) {
    Timings timings = inUse;
    if (timings != null) {
      return OfThread.SCHEDULER.get().verify(all, timings);
    }
    BitSet valid = new BitSet();
    for (int i = 0; i < all.size(); i++) {
      valid.set(i, all.get(i).isValid());
    }
    return valid;
  }

  /**
   * Races the vectors against the library. They are a hundred times slower until they are compiled,
   * and on some processors always slower. It needs the module {@code jdk.incubator.vector}.
   */
  public static final class Trial {
    /** The code that runs once a group needs thousands of runs to be compiled. */
    private static final long RUN_NANOS = 4_000_000;

    private final List<Signed> samples =
        IntStream.range(0, FieldVector.LANES).mapToObj(Trial::sample).toList();
    private final VectorVerifier vectors = new VectorVerifier();
    private final TableMaker maker = new TableMaker(Comb.OF_KEYS);
    private final byte[][] keys =
        samples.stream().map(sample -> sample.key().bytes().array()).toArray(byte[][]::new);
    private Timings best = Timings.UNKNOWN;

    /** Runs both for a few milliseconds, and from now on uses whichever has had the best time. */
    public void run() {
      long begun = System.nanoTime();
      long tablesNanos = best.tablesNanos();
      long groupNanos = best.groupNanos();
      long libraryNanos = best.libraryNanos();
      long valid;
      do {
        long start = System.nanoTime();
        maker.make(keys);
        long made = System.nanoTime();
        for (int lane = 0; lane < samples.size(); lane++) {
          vectors.set(lane, samples.get(lane), maker.table(lane));
        }
        valid = vectors.verify(samples.size());
        tablesNanos = Math.min(tablesNanos, made - start);
        groupNanos = Math.min(groupNanos, System.nanoTime() - made);
      } while (System.nanoTime() - begun < RUN_NANOS);
      for (int i = 0; i < samples.size(); i++) {
        long start = System.nanoTime();
        Invariant.check(
            samples.get(i).isValid() == ((valid >> i & 1) == 1), "both verifiers agree");
        libraryNanos = Math.clamp(System.nanoTime() - start, 1, libraryNanos);
      }
      best = new Timings(tablesNanos, groupNanos, libraryNanos);
      inUse = isWon() ? best : null;
    }

    /** Whether the vectors have been the quicker, which they are not until they are compiled. */
    public boolean isWon() {
      return !best.equals(Timings.UNKNOWN) && best.areTablesWorthMaking(samples.size(), 0);
    }

    @Override
    public String toString() {
      return "a signature takes %d µs in vectors of %d, %d more for a new key, and %d µs alone"
          .formatted(
              best.groupNanos() / samples.size() / 1000,
              samples.size(),
              best.tablesNanos() / samples.size() / 1000,
              best.libraryNanos() / 1000);
    }

    /** Every other one is for another message. */
    private static Signed sample(int index) {
      SigningKey key = new SigningKey(Hash.ofText("trial " + index).toBytes());
      Bytes signature = Bytes.wrap(key.sign(new byte[0]));
      return new Signed(key.publicKey(), Bytes.wrap(new byte[index % 2]), signature);
    }
  }
}
