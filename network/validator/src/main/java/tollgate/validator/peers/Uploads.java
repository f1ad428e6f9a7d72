package tollgate.validator.peers;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.validator.pace.TokenBucket;

/** Replies of one kind. Those who ask take turns, within a budget of bytes and one of time. */
final class Uploads {
  /**
   * The time that a member spends on replies, while cuts leave it none to spare. That is by the
   * clock, so the fuller its cores are, the less it serves, but never nothing.
   */
  private static final int BUSY_MICROS_PER_SECOND = 150_000;

  /** What a reply costs beyond its bytes, so that tiny requests are not free. */
  private static final int REPLY_OVERHEAD_BYTES = 16 << 10;

  record Upload<T>(Supplier<T> read, ToIntFunction<T> bytes, Consumer<T> done) {}

  private final Loop loop;
  private final Loop.@Nullable Worker worker;
  private final TokenBucket total;
  private final TokenBucket time;

  /** What each asker waits for, the one being read included. The first has the turn. */
  private final SequencedMap<Integer, Queue<Upload<?>>> waiting = new LinkedHashMap<>();

  private boolean mayHurry = true;

  /** With no worker, replies are made on the loop. */
  Uploads(Loop loop, Loop.@Nullable Worker worker, int bytesPerSecond, int busyBurstMicros) {
    this.loop = loop;
    this.worker = worker;
    this.total = new TokenBucket(bytesPerSecond, bytesPerSecond / 32.0, loop.nowMicros());
    this.time = new TokenBucket(BUSY_MICROS_PER_SECOND, busyBurstMicros, loop.nowMicros());
  }

  void setMayHurry(boolean now) {
    mayHurry = now;
  }

  /** Returns false, and does nothing, if so many of the asker's wait already. */
  boolean add(int asker, int queuedMax, Upload<?> upload) {
    boolean wasIdle = waiting.isEmpty();
    var queue = waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>());
    boolean hasRoom = queue.size() < queuedMax;
    if (hasRoom) {
      queue.add(upload);
    }
    if (wasIdle) {
      serveNext(upload);
    }
    return hasRoom;
  }

  private <T> void serveNext(Upload<T> next) {
    Supplier<Runnable> job =
        () -> {
          long begunMicros = loop.nowMicros();
          T read = next.read().get();
          long tookMicros = TokenBucket.workIn(loop.nowMicros() - begunMicros);
          return () -> finish(next, read, tookMicros);
        };
    long now = loop.nowMicros();
    loop.after(
        Math.max(total.waitMicros(0, now), time.waitMicros(0, now)),
        () -> {
          if (worker == null) {
            job.get().run();
          } else {
            loop.work(worker, job, Runnable::run);
          }
        });
  }

  private <T> void finish(Upload<T> upload, T read, long tookMicros) {
    time.spend(mayHurry ? 0 : tookMicros, loop.nowMicros());
    total.spend(REPLY_OVERHEAD_BYTES + upload.bytes().applyAsInt(read), loop.nowMicros());
    upload.done().accept(read);
    var served = waiting.pollFirstEntry();
    served.getValue().remove();
    if (!served.getValue().isEmpty()) {
      waiting.putLast(served.getKey(), served.getValue());
    }
    if (!waiting.isEmpty()) {
      serveNext(waiting.firstEntry().getValue().element());
    }
  }
}
