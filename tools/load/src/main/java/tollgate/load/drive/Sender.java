package tollgate.load.drive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import tollgate.client.Fate;
import tollgate.client.Result;
import tollgate.codec.Hash;
import tollgate.load.plan.Planned;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.load.record.RecordWriter;
import tollgate.load.record.Trip;
import tollgate.load.report.Durations;
import tollgate.load.report.Report;
import tollgate.load.workload.Order;
import tollgate.load.workload.Workload;
import tollgate.protocol.Deployment;
import tollgate.protocol.Refusal;
import tollgate.schema.NetworkFile;

/** Signs, sends and records one process's share of a run. */
final class Sender {
  private static final int SIGNED_TOGETHER = 64;
  private static final int BATCHES_AHEAD_MIN = 64;
  private static final int BATCHES_AHEAD_MAX = 1024;
  private static final long PROBE_EVERY_MS = 20;
  private static final long PROGRESS_EVERY_MS = 5_000;

  private final Clients clients;
  private final Line.Header header;
  private final long count;
  private final NativeSigner signer;
  private final Workload workload;
  private final Routes routes;
  private final LeaderWatch leaders;
  private final Timeline timeline;
  private final BlockingQueue<Future<List<Signed>>> signed;
  private final Durations clientLagMs = new Durations();
  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();

  private record Signed(Planned planned, Deployment deployment) {}

  private record Ended(Hash id, Planned planned, long sentAtMs, long endedAtMs, Result result) {}

  /** The share must hold exactly {@code count} deployments. */
  Sender(
      Clients clients,
      LeaderWatch leaders,
      NativeSigner signer,
      NetworkFile network,
      Line.Header header,
      long count) {
    this.clients = clients;
    this.leaders = leaders;
    this.signer = signer;
    this.header = header;
    this.count = count;
    workload = new Workload(header.plan(), network.domain(), header.startMs());
    routes = new Routes(Regions.of(network).validators(), header.plan().seed());
    timeline = new Timeline(header.startMs());
    int peakRate = header.plan().schedule().peakRate();
    signed =
        new ArrayBlockingQueue<>(
            Math.clamp(peakRate / SIGNED_TOGETHER, BATCHES_AHEAD_MIN, BATCHES_AHEAD_MAX));
  }

  /**
   * Returns once every deployment has its line, or as soon as any of the threads fails.
   *
   * @return how long work stood in the client's own queues, after the warm-up
   */
  Report.Lateness run(RecordWriter record, Consumer<String> progress)
      throws ExecutionException, InterruptedException {
    ExecutorService threads =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("load-", 0).daemon().factory());
    // The other cores are for the threads whose delays count in every wait.
    ExecutorService signers =
        Executors.newFixedThreadPool(
            Math.ceilDiv(5 * Runtime.getRuntime().availableProcessors(), 8),
            Thread.ofPlatform().name("signer-", 0).daemon().factory());
    try {
      var tasks = new ExecutorCompletionService<Long>(threads);
      tasks.submit(() -> signAll(signers));
      tasks.submit(this::probeClient);
      tasks.submit(this::sendAll);
      tasks.submit(() -> recordAll(record, progress));
      for (int i = 0; i < 4; i++) {
        tasks.take().get();
      }
      return Report.Lateness.of(clientLagMs);
    } finally {
      threads.shutdownNow();
      signers.shutdownNow();
    }
  }

  private long signAll(ExecutorService signers) throws InterruptedException {
    Iterator<List<Order>> batches =
        workload
            .orders()
            .filter(order -> header.share().holds(order.planned()))
            .gather(Gatherers.windowFixed(SIGNED_TOGETHER))
            .iterator();
    while (batches.hasNext()) {
      List<Order> batch = batches.next();
      signed.put(signers.submit(() -> batch.stream().map(this::sign).toList()));
    }
    return count;
  }

  private Signed sign(Order order) {
    return new Signed(order.planned(), workload.sign(order, signer::sign));
  }

  private long sendAll() throws ExecutionException, InterruptedException {
    for (long sent = 0; sent < count; ) {
      for (Signed next : signed.take().get()) {
        Planned planned = next.planned();
        Hash id = next.deployment().id();
        timeline.sleepUntil(planned.atMs());
        long sentAtMs = timeline.nowMs();
        // It calls only what this load deploys, so there is no stranger's code to review.
        clients
            .of(planned)
            .submitAllowingFaults(next.deployment(), routes.of(planned.user(), planned.region()))
            .thenAccept(
                result -> ended.add(new Ended(id, planned, sentAtMs, timeline.nowMs(), result)));
        sent++;
      }
    }
    return count;
  }

  /**
   * In an open loop too: a probe that waited for the last would add that one's delay to its own.
   */
  private long probeClient() throws ExecutionException, InterruptedException {
    Queue<Future<Long>> probes = new ArrayDeque<>();
    long endMs = 1000L * header.plan().schedule().seconds();
    for (long atMs = 1000L * header.warmUpSeconds(); atMs < endMs; atMs += PROBE_EVERY_MS) {
      long dueMs = atMs;
      timeline.sleepUntil(dueMs);
      leaders.onTime(dueMs);
      probes.add(clients.caughtUp().thenApply(_ -> timeline.nowMs() - dueMs));
      while (!probes.isEmpty() && probes.element().isDone()) {
        clientLagMs.add(probes.remove().get());
      }
    }
    for (Future<Long> probe : probes) {
      clientLagMs.add(probe.get());
    }
    return count;
  }

  private long recordAll(RecordWriter record, Consumer<String> progress)
      throws IOException, InterruptedException {
    long unserved = 0;
    long longestWaitMs = 0;
    long nextProgressMs = PROGRESS_EVERY_MS;
    for (long recorded = 1; recorded <= count; recorded++) {
      Ended next = ended.take();
      Line.Sent line = lineOf(next);
      record.write(line);
      unserved += line.answer() == null ? 1 : 0;
      longestWaitMs = Math.max(longestWaitMs, next.endedAtMs() - next.planned().atMs());
      if (next.endedAtMs() >= nextProgressMs) {
        progress.accept(
            "%d s: %d of %d ended, %d unserved; longest recent wait %d ms"
                .formatted(next.endedAtMs() / 1000, recorded, count, unserved, longestWaitMs));
        nextProgressMs =
            next.endedAtMs() - next.endedAtMs() % PROGRESS_EVERY_MS + PROGRESS_EVERY_MS;
        longestWaitMs = 0;
      }
    }
    return count;
  }

  private Trip tripOf(Ended ended, Fate.Final fate) {
    long atMs = ended.planned().atMs();
    return new Trip(
        ended.result().door(),
        ended.sentAtMs() + ended.result().admissionMs() - atMs,
        fate.receipt().timeMs() - header.startMs() - atMs,
        leaders.leader());
  }

  private Line.Sent lineOf(Ended ended) {
    Planned planned = ended.planned();
    Result result = ended.result();
    long lateMs = ended.sentAtMs() - planned.atMs();
    String unserved =
        switch (result.fate()) {
          case Fate.Final it ->
              it.receipt().refusal() instanceof Refusal.Expired ? Line.Sent.EXPIRED : null;
          case Fate.Expired _ -> Line.Sent.EXPIRED;
          case Fate.Invalid it -> it.problem().reason();
          case Fate.Unknown it -> it.lastProblem().reason();
        };
    long waitMs = ended.endedAtMs() - planned.atMs();
    Answer answer =
        unserved == null && result.fate() instanceof Fate.Final it
            ? Answer.of(it.receipt(), waitMs, result.validator(), result.attempts())
                .with(it.proof().form(), tripOf(ended, it))
            : null;
    return new Line.Sent(ended.id(), planned, lateMs, answer, unserved);
  }
}
