package tollgate.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Lines on their way to the log, which a thread of its own writes. Whoever reads the log can stall,
 * and no other thread may wait for that. So past a limit the oldest lines are dropped, and counted.
 */
final class LogQueue {
  static final int CHARS_MAX = 1 << 20;

  private final Consumer<String> out;
  private final LongFunction<String> noticeOfDropped;
  private final Queue<String> lines = new ArrayDeque<>();
  private long chars;
  private long dropped;
  private boolean isWriting;

  private LogQueue(Consumer<String> out, LongFunction<String> noticeOfDropped) {
    this.out = out;
    this.noticeOfDropped = noticeOfDropped;
  }

  static LogQueue start(Consumer<String> out, LongFunction<String> noticeOfDropped) {
    LogQueue queue = new LogQueue(out, noticeOfDropped);
    Thread.ofPlatform().name("log").daemon().start(queue::writeForEver);
    return queue;
  }

  synchronized void add(String line) {
    while (!lines.isEmpty() && chars + line.length() > CHARS_MAX) {
      chars -= lines.remove().length();
      dropped++;
    }
    lines.add(line);
    chars += line.length();
    notifyAll();
  }

  /** Waits until all is written, or the time is up, and says which. */
  synchronized boolean awaitWritten(Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    try {
      while ((isWriting || !lines.isEmpty()) && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return !isWriting && lines.isEmpty();
  }

  private void writeForEver() {
    try {
      while (true) {
        out.accept(next());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized String next() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (lines.isEmpty()) {
      wait();
    }
    isWriting = true;
    String notice = dropped == 0 ? "" : noticeOfDropped.apply(dropped);
    dropped = 0;
    chars -= lines.element().length();
    return notice + lines.remove();
  }
}
