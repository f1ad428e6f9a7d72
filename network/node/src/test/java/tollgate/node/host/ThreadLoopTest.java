package tollgate.node.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tollgate.host.Loop.Worker;

class ThreadLoopTest {
  private final CompletableFuture<Throwable> halt = new CompletableFuture<>();
  @AutoClose private final ThreadLoop loop = new ThreadLoop(halt::complete);

  @Test
  void jobsRunOffTheLoopAndFinishOnItInOrder() throws Exception {
    List<Integer> finished = new ArrayList<>();
    CompletableFuture<List<Integer>> all = new CompletableFuture<>();
    for (int i = 0; i < 1_000; i++) {
      int job = i;
      loop.work(
          Worker.CHECK,
          () -> loop.eventLoop().inEventLoop() ? -1 : job,
          result -> finished.add(loop.eventLoop().inEventLoop() ? result : -1));
    }
    loop.work(Worker.CHECK, () -> finished, all::complete);
    assertThat(all.get(60, SECONDS)).isEqualTo(IntStream.range(0, 1_000).boxed().toList());
  }

  @Test
  void aTimerNeverFiresEarly() throws Exception {
    CompletableFuture<Long> fired = new CompletableFuture<>();
    long start = loop.nowMicros();
    loop.after(20_000, () -> fired.complete(loop.nowMicros()));
    assertThat(fired.get(60, SECONDS) - start).isGreaterThanOrEqualTo(20_000);
  }

  @Test
  void aDiskThatFailsAJobWhileTheLoopClosesIsReported() throws Exception {
    var failure = new UncheckedIOException(new IOException("cannot sync"));
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    loop.eventLoop().terminationFuture().addListener(_ -> closed.complete(null));
    Runnable failing =
        () -> {
          begun.complete(null);
          closed.join();
          throw failure;
        };
    loop.work(Worker.SYNC, failing, () -> {});
    begun.get(60, SECONDS);
    loop.close();
    loop.awaitClosed();
    assertThat(halt).isCompletedWithValue(failure);
  }

  @Test
  void aFailedJobHaltsAndNothingRunsAfterIt() throws Exception {
    Error failure = new StackOverflowError();
    AtomicBoolean ran = new AtomicBoolean();
    Runnable failing =
        () -> {
          throw failure;
        };
    loop.work(Worker.SYNC, failing, () -> ran.set(true));
    assertThat(halt.get(60, SECONDS)).isSameAs(failure);
    loop.after(0, () -> ran.set(true));
    assertThat(loop.eventLoop().submit(ran::get).get(60, SECONDS)).isFalse();
  }
}
