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
import tollgate.load.record.Line;
import tollgate.load.record.RecordWriter;
import tollgate.load.record.Share;
import tollgate.load.report.Report;
import tollgate.load.workload.Workload;
import tollgate.protocol.DevelopmentPurses;

/** One process's share of a run, with the slow preparations done and only its start to fix. */
public final class LoadRun {
  private final Client client;
  private final Plan plan;
  private final Share share;
  private final NativeSigner signer = new NativeSigner();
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
    // A short run opens only one key, which loads the library.
    int users = plan.population().users();
    IntStream.range(0, plan.schedule().deployments() > users / 10 ? users : 1)
        .parallel()
        .forEach(user -> signer.sign(DevelopmentPurses.key(user), new byte[0]));
    count = StreamSupport.stream(plan.spliterator(), false).filter(share::holds).count();
    progress.accept("reading the opening balances");
    openingBalances = openings.balances(startHeight, nearbyValidators());
  }

  /**
   * Sends the share on schedule, and returns when all of it is answered or given up.
   *
   * @return how long work stood in the client's own queues
   */
  public Report.Lateness send(long startMs, int warmUpSeconds, Path recordFile)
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
        Clients clients = new Clients(client, plan)) {
      for (Line.Opening opening : openingBalances) {
        record.write(opening);
      }
      progress.accept(
          "sending %d deployments, starting in %d ms"
              .formatted(count, startMs - System.currentTimeMillis()));
      Report.Lateness clientLag =
          new Sender(
                  clients,
                  new LeaderWatch(client, nearbyValidators()),
                  signer,
                  client.network(),
                  header,
                  count)
              .run(record, progress);
      record.write(new Line.End(count));
      return clientLag;
    }
  }

  private List<Integer> nearbyValidators() {
    Integer region = share.region();
    return region != null
        ? Regions.of(client.network()).validators().get(region)
        : IntStream.range(0, client.network().validators().size()).boxed().toList();
  }
}
