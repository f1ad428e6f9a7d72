package tollgate.machine;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;

/**
 * Prints the machine's figures for the journal, in CPU time. Run it from the repository's root on
 * this module's test class path.
 */
final class Measurements {
  private static final int ROUNDS = 6;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Measurements() {}

  public static void main(String[] args) throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      bids();
    }
  }

  /** Cuts of 40 bids on 500 auctions from the examples. */
  private static void bids() throws IOException {
    World world = new World();
    VerifiedProgram auction = world.prove(Files.readString(Path.of("examples/auction.rho")));
    Data proceeds = new Data.Blob(Bytes.wrap(Hash.ZERO.toBytes()));
    for (int lot = 0; lot < 500; lot++) {
      world.deploy(
          "seller", auction, new Data.Text("" + lot), proceeds, number(1), number(1L << 50));
    }
    world.settle();
    VerifiedProgram bid =
        world.prove("param n: Nat\npurse wallet\nimport bid = \"bid/0\"\nbid!(draw(wallet, n))");
    Random random = new Random(1);
    long nanos = 0;
    long changes = 0;
    long allocated = 0;
    int cuts = 5_000;
    for (int cut = 0; cut < cuts; cut++) {
      List<Accepted> bids = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        Hash bidder = World.address("" + random.nextInt(40_000));
        var lot = world.machine.published(World.address("seller"), "bid/" + random.nextInt(500));
        List<Hash> purses = List.of(bidder, World.address("wallet " + i));
        var instance = bid.instantiate(List.of(number(cut + random.nextInt(20))), purses);
        Hash id = Hash.ofText(cut + " " + i);
        bids.add(
            new Accepted(
                id,
                instance.instanceOrThrow(),
                List.of(lot.orElseThrow()),
                List.of(bidder),
                Deposit.NONE));
      }
      allocated -= THREADS.getCurrentThreadAllocatedBytes();
      nanos -= cpuNanos();
      Outcome outcome = world.machine.run(cut + 2, cut + 100, bids, World.PURSES);
      nanos += cpuNanos();
      allocated += THREADS.getCurrentThreadAllocatedBytes();
      changes += outcome.changes().size();
      outcome.changes().forEach(it -> world.records.compute(it.key(), (_, _) -> it.value()));
    }
    System.out.printf(
        "a bid: %,d ns, %,d bytes allocated, %.2f records%n",
        nanos / cuts / 40, allocated / cuts / 40, changes / 40.0 / cuts);
  }

  private static Data number(long value) {
    return new Data.Int(value);
  }

  static long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }
}
