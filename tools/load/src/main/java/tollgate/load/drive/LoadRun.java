package tollgate.load.drive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import tollgate.client.Client;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Shape;
import tollgate.load.record.Line;
import tollgate.load.record.RecordWriter;
import tollgate.load.record.Share;
import tollgate.load.workload.Workload;
import tollgate.protocol.DevelopmentPurses;

/** One process's share of a run, with the slow preparations done and only its start to fix. */
public final class LoadRun {
  private final Client client;
  private final Plan plan;
  private final Share share;
  private final long count;
  private final long startHeight;
  private final List<Line.Opening> openingBalances;
  private final Consumer<String> progress;

  /** Proves the programs, derives the keys and reads the opening balances. */
  public LoadRun(Client client, Plan plan, Share share, Consumer<String> progress)
      throws IOException {
    this.client = client;
    this.plan = plan;
    this.share = share;
    this.progress = progress;
    Openings openings = new Openings(client, plan, share);
    startHeight = openings.height();
    progress.accept("proving the programs and deriving the users' keys");
    Workload.PROGRAMS.parallelStream().forEach(it -> it.program(plan.contractsOrPlain()));
    if (plan.schedule().deployments() > plan.population().users() / 10) {
      IntStream.range(0, plan.population().users()).parallel().forEach(DevelopmentPurses::key);
    }
    count = StreamSupport.stream(plan.spliterator(), false).filter(share::holds).count();
    progress.accept("reading the opening balances");
    openingBalances = openings.balances(startHeight, nearbyValidators());
  }

  /** Sends the share on schedule, and returns when all of it is answered or given up. */
  public void send(long startMs, int warmUpSeconds, Path recordFile)
      throws IOException, ExecutionException, InterruptedException {
    Line.Header header =
        new Line.Header(
            Line.VERSION,
            client.network().networkId(),
            plan,
            startMs,
            startHeight,
            warmUpSeconds,
            Regions.of(client.network()).names(),
            share);
    try (RecordWriter record = new RecordWriter(recordFile, header);
        Client newcomers =
            hasNewcomers() ? Client.open(client.network(), client.options().withIdleMs(0)) : null) {
      for (Line.Opening opening : openingBalances) {
        record.write(opening);
      }
      progress.accept(
          "sending %d deployments, starting in %d ms"
              .formatted(count, startMs - System.currentTimeMillis()));
      new Sender(client, newcomers == null ? client : newcomers, header, count)
          .run(record, progress);
      record.write(new Line.End(count));
    }
  }

  private boolean hasNewcomers() {
    return plan.extras().stream().anyMatch(extra -> extra.shape() == Shape.NEW_PROGRAMS);
  }

  private List<Integer> nearbyValidators() {
    Integer region = share.region();
    return region != null
        ? Regions.of(client.network()).validators().get(region)
        : IntStream.range(0, client.network().validators().size()).boxed().toList();
  }
}
