package tollgate.load.drive;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import tollgate.client.Client;
import tollgate.client.Fate;
import tollgate.client.Result;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.plan.Planned;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.load.record.RecordWriter;
import tollgate.load.workload.Order;
import tollgate.load.workload.Workload;
import tollgate.protocol.Deployment;
import tollgate.protocol.Refusal;

/** Signs, sends and records one process's share of a run. */
final class Sender {
  private static final int SIGNED_TOGETHER = 64;
  private static final int BATCHES_AHEAD = 64;
  private static final long PROGRESS_EVERY_MS = 5_000;

  private final Client client;
  private final Client newcomers;
  private final Line.Header header;
  private final long count;
  private final Routes routes;
  private final Timeline timeline;
  private final BlockingQueue<List<Signed>> signed = new ArrayBlockingQueue<>(BATCHES_AHEAD);
  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();

  private record Signed(Planned planned, Deployment deployment) {}

  private record Ended(Hash id, Planned planned, long sentAtMs, long endedAtMs, Result result) {}

  /**
   * The share must hold exactly {@code count} deployments. {@code newcomers} sends the new
   * programs.
   */
  Sender(Client client, Client newcomers, Line.Header header, long count) {
    this.client = client;
    this.newcomers = newcomers;
    this.header = header;
    this.count = count;
    routes = new Routes(Regions.of(client.network()).validators(), header.plan().seed());
    timeline = new Timeline(header.startMs());
  }

  /** Returns once every deployment has its line, or as soon as any of the three threads fails. */
  void run(RecordWriter record, Consumer<String> progress)
      throws ExecutionException, InterruptedException {
    ExecutorService threads =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("load-", 0).daemon().factory());
    try {
      var tasks = new ExecutorCompletionService<Long>(threads);
      tasks.submit(this::signAll);
      tasks.submit(this::sendAll);
      tasks.submit(() -> recordAll(record, progress));
      for (int i = 0; i < 3; i++) {
        tasks.take().get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private long signAll() throws InterruptedException {
    Workload workload = new Workload(header.plan(), client.network().domain(), header.startMs());
    Iterator<List<Order>> batches =
        workload
            .orders()
            .filter(order -> header.share().holds(order.planned()))
            .gather(Gatherers.windowFixed(SIGNED_TOGETHER))
            .iterator();
    while (batches.hasNext()) {
      // Other cores are called on only when one has fallen behind.
      List<Order> batch = batches.next();
      var orders = signed.size() < BATCHES_AHEAD / 2 ? batch.parallelStream() : batch.stream();
      signed.put(orders.map(order -> new Signed(order.planned(), workload.sign(order))).toList());
    }
    return count;
  }

  private long sendAll() throws InterruptedException {
    for (long sent = 0; sent < count; ) {
      for (Signed next : signed.take()) {
        Planned planned = next.planned();
        Hash id = next.deployment().id();
        timeline.sleepUntil(planned.atMs());
        long sentAtMs = timeline.nowMs();
        (planned.action() instanceof Action.NewProgram ? newcomers : client)
            .submit(next.deployment(), routes.of(planned.user(), planned.region()))
            .thenAccept(
                result -> ended.add(new Ended(id, planned, sentAtMs, timeline.nowMs(), result)));
        sent++;
      }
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

  private static Line.Sent lineOf(Ended ended) {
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
                .in(it.proof().form())
            : null;
    return new Line.Sent(ended.id(), planned, lateMs, answer, unserved);
  }
}
