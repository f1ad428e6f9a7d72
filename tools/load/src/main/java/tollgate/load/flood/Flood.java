package tollgate.load.flood;

import java.net.URI;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.codec.Hash;
import tollgate.load.plan.Population;
import tollgate.load.workload.Example;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;

/** A flood aimed at validators of one network file. */
public final class Flood {
  private static final int RATE_PER_HOSE = 2_500;
  private static final int HOSES_MAX = 16;
  private static final int LOOK_UPS_AT_ONCE = 100;
  private static final long RECEIPT_WAIT_MS = 2_000;

  private final FloodPlan plan;
  private final Tally tally = new Tally();
  private final List<Hose> hoses = new ArrayList<>();
  private final List<FutureTask<Boolean>> running = new ArrayList<>();

  /** Builds the hostile programs, which takes a few seconds. */
  public Flood(FloodPlan plan, NetworkFile network, Population population) {
    this.plan = plan;
    Armoury armoury = Armoury.of(plan);
    List.of(Example.TRANSFER, Example.BID).forEach(Example::program);
    List<URI> targets =
        plan.targets().stream().map(i -> network.validators().get(i).api()).toList();
    // Not the run's seed, which other processes share: their floods would be mere duplicates.
    SecureRandom seeds = new SecureRandom();
    for (int i = 0; i < Math.min(HOSES_MAX, Math.ceilDiv(plan.pace().rate(), RATE_PER_HOSE)); i++) {
      Forger forger = new Forger(plan, armoury, population, network.domain(), seeds.nextLong());
      hoses.add(new Hose(plan, targets, forger, tally));
    }
  }

  /** Returns at once. */
  public void start(long startMs) {
    for (Hose hose : hoses) {
      int first = running.size();
      FutureTask<Boolean> task =
          new FutureTask<>(
              () -> {
                hose.run(first, hoses.size(), startMs);
                return true;
              });
      running.add(task);
      Thread.ofPlatform().name("flood-forger-" + first).daemon().start(task);
    }
  }

  /** Waits for the end, and then looks up the receipts of some that were admitted. */
  public FloodReport finish(Client client) throws ExecutionException, InterruptedException {
    for (FutureTask<Boolean> task : running) {
      task.get();
    }
    return tally.report(
        ids ->
            ids.stream()
                .gather(Gatherers.mapConcurrent(LOOK_UPS_AT_ONCE, id -> fateOf(id, client)))
                .toList());
  }

  private String fateOf(Hash id, Client client) {
    return client
        .validator(plan.targets().get(Math.floorMod(id.w0(), plan.targets().size())))
        .receipt(id, RECEIPT_WAIT_MS)
        .thenApply(certified -> Json.word(certified.receipt().status()))
        .exceptionally(thrown -> ApiException.problemOf(thrown).reason())
        .join();
  }
}
