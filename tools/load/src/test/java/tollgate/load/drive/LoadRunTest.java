package tollgate.load.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.EventExecutor;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.Client;
import tollgate.client.Options;
import tollgate.client.http.Clock;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.report.Report;
import tollgate.load.workload.Workload;

class LoadRunTest {
  private static final Plan PLAN = new Plan(1, Schedule.steady(500, 2), new Population(400, 4));

  @TempDir Path folder;

  @Test
  void aStalledClientIsReportedAndStillAllOfThePlanIsRecorded() throws Exception {
    Path record = folder.resolve("record");
    LoopFinder clock = new LoopFinder();
    try (EchoNetwork network = new EchoNetwork(400);
        Client client = Client.open(network.file, Options.DEFAULT, clock)) {
      LoadRun run = new LoadRun(client, PLAN, Share.ALL, _ -> {});
      Workload other = new Workload(PLAN, network.file.domain(), System.currentTimeMillis());
      CompletableFuture<Long> stalledFromMs = new CompletableFuture<>();
      client.submit(other.sign(other.iterator().next())).join();
      clock
          .loop
          .join()
          .execute(
              () -> {
                stalledFromMs.complete(System.currentTimeMillis());
                stallUntil(stalledFromMs.join() + 3000);
              });
      // The stall is on the client's thread, and covers this run's first second.
      long startMs = stalledFromMs.join() + 2000;
      Report.Lateness lag = run.send(startMs, 0, record);

      assertThat(lag.p99Ms()).isGreaterThan(900);
      assertThat(lag.matters()).isTrue();
      Workload workload = new Workload(PLAN, network.file.domain(), startMs);
      assertThat(Run.read(List.of(record)).sent())
          .allMatch(sent -> sent.answer() != null)
          .map(Line.Sent::id)
          .isEqualTo(workload.orders().map(order -> workload.intent(order).id()).toList());
    }
  }

  @Test
  void theNativeSignerGivesTheSameBytesOnAnyThread() {
    Workload workload = new Workload(PLAN, new Domain(Hash.ZERO, 0), 1);
    NativeSigner signer = new NativeSigner();
    assertThat(
            workload.orders().toList().parallelStream()
                .map(it -> workload.sign(it, signer::sign).toBytes()))
        .containsExactlyElementsOf(
            workload.orders().map(it -> workload.sign(it).toBytes()).toList());
  }

  @Test
  void aRampRisesToJustShortOfTheRateInTheTimeGiven() {
    for (int seconds = 0; seconds < 40; seconds++) {
      List<Schedule.Step> ramp = Schedule.ramp(1000, seconds);
      assertThat(ramp.stream().mapToInt(Schedule.Step::seconds).sum()).isEqualTo(seconds);
      assertThat(ramp).map(Schedule.Step::rate).isSorted().allMatch(rate -> rate < 1000);
    }
  }

  /** The real clock, which shows the client's own thread. No callback runs there. */
  private static final class LoopFinder implements Clock {
    final CompletableFuture<EventExecutor> loop = new CompletableFuture<>();

    @Override
    public long nanos() {
      return SYSTEM.nanos();
    }

    @Override
    public long timeMs() {
      return SYSTEM.timeMs();
    }

    @Override
    public Future<?> schedule(EventExecutor on, Runnable task, long delay, TimeUnit unit) {
      loop.complete(on);
      return SYSTEM.schedule(on, task, delay, unit);
    }
  }

  private static void stallUntil(long timeMs) {
    while (System.currentTimeMillis() < timeMs) {
      LockSupport.parkUntil(timeMs);
    }
  }
}
