package tollgate.load.drive;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tollgate.client.Client;
import tollgate.client.ValidatorApi;
import tollgate.codec.Hash;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.record.Line;
import tollgate.load.record.Share;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.Balances;
import tollgate.schema.Status;

/** Looks at the network before a run, which gives the audit somewhere to start. */
record Openings(Client client, Plan plan, Share share) {
  /** A balance with its proof takes over a kilobyte. The busy purses are among the first used. */
  static final int PURSES_MAX = 50_000;

  private static final int READS_AT_ONCE = 16;
  private static final long STATUS_WAIT_MS = 3_000;
  private static final long BALANCES_WAIT_MS = 10_000;

  /** The median of the validators' heights. Asking also opens the connections. */
  long height() throws IOException {
    long[] heights =
        IntStream.range(0, client.network().validators().size())
            .mapToObj(validator -> within(STATUS_WAIT_MS, client.validator(validator).status()))
            .toList()
            .stream()
            .flatMap(status -> status.join().stream())
            .mapToLong(Status::height)
            .sorted()
            .toArray();
    if (heights.length > 0) {
      return heights[heights.length / 2];
    }
    // At a handover none answers for a moment. A read waits for as long as the client's patience.
    return within(client.options().patienceMs(), client.read(ValidatorApi::status))
        .join()
        .orElseThrow(() -> new IOException("no validator answers: is the network running?"))
        .height();
  }

  /** The balances of the purses that this share will use. A stalled network gives none. */
  List<Line.Opening> balances(long minHeight, List<Integer> nearby) {
    List<List<Integer>> batches =
        purses().stream().gather(Gatherers.windowFixed(Balances.PURSES_MAX)).toList();
    return IntStream.range(0, batches.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE, i -> read(batches.get(i), minHeight, nearby.get(i % nearby.size()))))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  private Optional<Line.Opening> read(List<Integer> purses, long minHeight, int validator) {
    List<Hash> addresses =
        purses.parallelStream().map(purse -> plan.population().purse(purse).address()).toList();
    return within(
            BALANCES_WAIT_MS,
            client.read(List.of(validator), api -> api.balances(addresses, minHeight)))
        .join()
        .map(
            read ->
                new Line.Opening(
                    read.certified().checkpoint().height(),
                    purses,
                    read.proofs().stream().map(BalanceProof::balance).toList()));
  }

  private Set<Integer> purses() {
    Population population = plan.population();
    Set<Integer> purses = new LinkedHashSet<>();
    IntStream.range(0, DevelopmentPurses.COMPANIES)
        .forEach(company -> purses.add(population.companyPurse(company)));
    for (Planned planned : plan) {
      if (purses.size() >= PURSES_MAX) {
        break;
      }
      if (share.holds(planned)) {
        purses.add(population.fuelPurse(planned.user()));
        planned.action().draws().forEach(sum -> purses.add(sum.purse()));
        planned.action().deposits().forEach(sum -> purses.add(sum.purse()));
      }
    }
    return purses;
  }

  private static <T> CompletableFuture<Optional<T>> within(long ms, CompletableFuture<T> answer) {
    return answer
        .thenApply(Optional::of)
        .orTimeout(ms, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty());
  }
}
