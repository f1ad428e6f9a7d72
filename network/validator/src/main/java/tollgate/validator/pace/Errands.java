package tollgate.validator.pace;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.host.Loop;

/**
 * Clients' jobs for a worker that has more important ones. They go one at a time, so the others
 * pass between them, and together they get a share of the worker's time. Those that are known to be
 * dear wait apart, and get half of that share while others wait.
 */
public final class Errands {
  public static final int QUEUED_MAX = 1024;

  /** More than the API has connections, since one that is refused would only come again. */
  static final int DEAR_QUEUED_MAX = 16_384;

  private static final long BURST_MICROS = 200_000;

  private record Timed<T>(T result, long micros) {}

  private static final class Line {
    final Queue<Runnable> jobs = new ArrayDeque<>();
    final int jobsMax;
    long servedMicros;

    Line(int jobsMax) {
      this.jobsMax = jobsMax;
    }
  }

  private final Loop loop;
  private final Loop.Worker worker;
  private final TokenBucket time;
  private final Line usual = new Line(QUEUED_MAX);
  private final Line dear = new Line(DEAR_QUEUED_MAX);
  private boolean isRunning;

  public Errands(Loop loop, Loop.Worker worker, long microsPerSecond) {
    this.loop = loop;
    this.worker = worker;
    this.time = new TokenBucket(microsPerSecond, BURST_MICROS, loop.nowMicros());
  }

  /** Returns false, and does nothing, if too many wait. */
  public <T> boolean add(Supplier<T> job, Consumer<T> done) {
    return add(usual, job, done);
  }

  /** As {@link #add}. */
  public <T> boolean addDear(Supplier<T> job, Consumer<T> done) {
    return add(dear, job, done);
  }

  private <T> boolean add(Line line, Supplier<T> job, Consumer<T> done) {
    if (line.jobs.size() == line.jobsMax) {
      return false;
    }
    line.jobs.add(() -> loop.work(worker, () -> timed(job), timed -> finish(line, timed, done)));
    startNextIfIdle();
    return true;
  }

  private <T> Timed<T> timed(Supplier<T> job) {
    long start = loop.nowMicros();
    T result = job.get();
    return new Timed<>(result, loop.nowMicros() - start);
  }

  private <T> void finish(Line line, Timed<T> timed, Consumer<T> done) {
    time.spend(timed.micros(), loop.nowMicros());
    line.servedMicros += timed.micros();
    line.jobs.remove();
    isRunning = false;
    startNextIfIdle();
    done.accept(timed.result());
  }

  private void startNextIfIdle() {
    if (!isRunning && !(usual.jobs.isEmpty() && dear.jobs.isEmpty())) {
      isRunning = true;
      loop.after(time.waitMicros(0, loop.nowMicros()), this::runNext);
    }
  }

  private void runNext() {
    boolean isDearDue = !dear.jobs.isEmpty() && dear.servedMicros < usual.servedMicros;
    Line next = isDearDue || usual.jobs.isEmpty() ? dear : usual;
    // A line earns no credit while it is empty.
    usual.servedMicros = Math.max(usual.servedMicros, next.servedMicros);
    dear.servedMicros = Math.max(dear.servedMicros, next.servedMicros);
    next.jobs.element().run();
  }
}
