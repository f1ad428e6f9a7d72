package tollgate.crypto;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/** Times {@link Signatures}, and checks each verdict. journal/key-tables.md has the command. */
final class SignatureBench {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int USERS = 40_000;
  private static final int CHUNK = 19_200;
  private static final int SPOILT_ONE_IN = 97;

  private final Map<Integer, SigningKey> users = new ConcurrentHashMap<>();
  private final long seed;

  private SignatureBench(long seed) {
    this.seed = seed;
  }

  public static void main(String[] arguments) {
    SignatureBench bench = new SignatureBench(Long.parseLong(arguments[0]));
    Signatures.Trial trial = new Signatures.Trial();
    for (int i = 0; i < 500; i++) {
      trial.run();
    }
    Random random = new Random(bench.seed);
    // Zipf's law: the user of rank r signs in proportion to 1 / r.
    IntUnaryOperator uneven = _ -> (int) Math.pow(USERS + 1, random.nextDouble()) - 1;
    bench.time("uneven cold", 64, 10, uneven);
    bench.time("uneven", 64, 10, uneven);
    for (int batch : new int[] {12, 8, 4, 2, 1}) {
      bench.time("uneven", batch, 1, uneven);
    }
    bench.time("busiest 500", 64, 2, _ -> random.nextInt(500));
    bench.time("fresh", 64, 2, i -> 1_000_000 + i);
    bench.time("fresh", 1, 1, i -> 2_000_000 + i);
    bench.time("thrice", 64, 2, i -> 3_000_000 + i / 384 * 128 + i % 128);
    bench.time("thrice", 1, 1, i -> 4_000_000 + i / 3);
  }

  private void time(String name, int batch, int chunks, IntUnaryOperator userAt) {
    long nanos = 0;
    long bytes = 0;
    for (int from = 0; from < chunks * CHUNK; from += CHUNK) {
      int[] signers = IntStream.range(from, from + CHUNK).map(userAt).toArray();
      List<Signed> all =
          IntStream.range(0, CHUNK).parallel().mapToObj(i -> sign(signers[i], i)).toList();
      nanos -= THREADS.getCurrentThreadCpuTime();
      bytes -= THREADS.getCurrentThreadAllocatedBytes();
      for (int at = 0; at < CHUNK; at += batch) {
        BitSet valid = Signatures.verify(all.subList(at, at + batch));
        for (int i = 0; i < batch; i++) {
          Invariant.check(valid.get(i) == ((at + i) % SPOILT_ONE_IN != 0), "a verdict is right");
        }
      }
      nanos += THREADS.getCurrentThreadCpuTime();
      bytes += THREADS.getCurrentThreadAllocatedBytes();
    }
    System.out.printf(
        "%s by %d: %.2f us, %d B%n",
        name, batch, nanos / 1e3 / chunks / CHUNK, bytes / chunks / CHUNK);
  }

  private Signed sign(int user, int place) {
    SigningKey key = user < USERS ? users.computeIfAbsent(user, this::keyOf) : keyOf(user);
    byte[] message = Hash.ofText("message " + place).toBytes();
    byte[] signature = key.sign(message);
    if (place % SPOILT_ONE_IN == 0) {
      signature[place % signature.length] ^= 1;
    }
    PublicKey asDecoded = new PublicKey(Bytes.wrap(key.publicKey().bytes().array().clone()));
    return new Signed(asDecoded, Bytes.wrap(message), Bytes.wrap(signature));
  }

  private SigningKey keyOf(int user) {
    return new SigningKey(Hash.ofText(seed + " user " + user).toBytes());
  }
}
