package tollgate.load.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tollgate.client.Client;
import tollgate.load.plan.Action;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Shape;

/**
 * The clients through which a plan is sent. A rate that is too high for one client's thread is
 * split by region, so that each validator still gets the batches that one client would send it.
 */
final class Clients implements AutoCloseable {
  static final int RATE_EACH_MAX = 15_000;

  private final List<Client> usual = new ArrayList<>();

  /** Keeps no connection open. */
  private final @Nullable Client newcomers;

  /** The others are like the first, which stays the caller's to close. */
  Clients(Client first, Plan plan) {
    usual.add(first);
    while (plan.schedule().peakRate() > RATE_EACH_MAX
        && usual.size() < plan.population().regions()) {
      usual.add(Client.open(first.network(), first.options()));
    }
    newcomers =
        plan.extras().stream().anyMatch(extra -> extra.shape() == Shape.NEW_PROGRAMS)
            ? Client.open(first.network(), first.options().withIdleMs(0))
            : null;
  }

  Client of(Planned planned) {
    return newcomers != null && planned.action() instanceof Action.NewProgram
        ? newcomers
        : usual.get(planned.region() % usual.size());
  }

  CompletableFuture<?> caughtUp() {
    return CompletableFuture.allOf(
        usual.stream().map(Client::caughtUp).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    usual.stream().skip(1).forEach(Client::close);
    if (newcomers != null) {
      newcomers.close();
    }
  }
}
