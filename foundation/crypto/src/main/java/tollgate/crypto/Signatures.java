package tollgate.crypto;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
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

  /** The fewest for which the vectors are quicker, since they take as long when part empty. */
  private static volatile int vectorsFrom = Integer.MAX_VALUE;

  private Signatures() {}

  /** The places of the valid ones. */
  public static BitSet verify(List<Signed> all) {
    BitSet valid = new BitSet();
    int done = 0;
    while (all.size() - done >= vectorsFrom) {
      int start = done;
      done = Math.min(all.size(), start + FieldVector.LANES);
      VectorVerifier.ofThread().verify(all.subList(start, done)).stream()
          .forEach(lane -> valid.set(start + lane));
    }
    for (int i = done; i < all.size(); i++) {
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
    private long vectorNanos = Long.MAX_VALUE;
    private long libraryNanos = Long.MAX_VALUE;

    /** Runs both for a few milliseconds, and from now on uses whichever has had the best time. */
    public void run() {
      long begun = System.nanoTime();
      BitSet valid;
      do {
        long start = System.nanoTime();
        valid = VectorVerifier.ofThread().verify(samples);
        vectorNanos = Math.min(vectorNanos, System.nanoTime() - start);
      } while (System.nanoTime() - begun < RUN_NANOS);
      for (int i = 0; i < samples.size(); i++) {
        long start = System.nanoTime();
        Invariant.check(samples.get(i).isValid() == valid.get(i), "both verifiers agree");
        libraryNanos = Math.clamp(System.nanoTime() - start, 1, libraryNanos);
      }
      vectorsFrom = isWon() ? (int) (vectorNanos / libraryNanos) + 1 : Integer.MAX_VALUE;
    }

    /** Whether the vectors have been the quicker, which they are not until they are compiled. */
    public boolean isWon() {
      return vectorNanos / libraryNanos < samples.size();
    }

    @Override
    public String toString() {
      return "a signature takes %d µs in vectors of %d, and %d µs alone"
          .formatted(vectorNanos / samples.size() / 1000, samples.size(), libraryNanos / 1000);
    }

    /** Every other one is for another message. */
    private static Signed sample(int index) {
      SigningKey key = new SigningKey(Hash.ofText("trial " + index).toBytes());
      Bytes signature = Bytes.wrap(key.sign(new byte[0]));
      return new Signed(key.publicKey(), Bytes.wrap(new byte[index % 2]), signature);
    }
  }
}
