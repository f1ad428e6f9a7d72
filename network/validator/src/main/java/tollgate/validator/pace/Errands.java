package tollgate.validator.pace;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.host.Loop;

/**
 * Clients' jobs for a worker that has more important ones. They go a few at a time, so the others
 * pass between them, and together they get a share of the worker's time. Those that are known to be
 * dear wait apart, and get half of that share while others wait.
 */
public final class Errands {
  public static final int QUEUED_MAX = 1024;

  /** More than the API has connections, since one that is refused would only come again. */
  static final int DEAR_QUEUED_MAX = 16_384;

  private static final long BURST_MICROS = 200_000;

  /** Waking two threads for each would take longer than most jobs do. */
  private static final long TRIP_MICROS = 300;

  private static final int TRIP_JOBS_MAX = 32;

  private record Trip(List<Runnable> answers, long micros) {}

  private static final class Line {
    final Queue<Supplier<Runnable>> jobs = new ArrayDeque<>();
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
    line.jobs.add(
        () -> {
          T result = job.get();
          return () -> done.accept(result);
        });
    startNextIfIdle();
    return true;
  }

  /** On the worker: runs the first, and others until the trip has taken its time. */
  private Trip run(List<Supplier<Runnable>> jobs) {
    long start = loop.nowMicros();
    List<Runnable> answers = new ArrayList<>(jobs.size());
    do {
      answers.add(jobs.get(answers.size()).get());
    } while (answers.size() < jobs.size() && loop.nowMicros() - start < TRIP_MICROS);
    return new Trip(answers, TokenBucket.workIn(loop.nowMicros() - start));
  }

  private void finish(Line line, Trip trip) {
    time.spend(trip.micros(), loop.nowMicros());
    line.servedMicros += trip.micros();
    trip.answers().forEach(_ -> line.jobs.remove());
    isRunning = false;
    startNextIfIdle();
    trip.answers().forEach(Runnable::run);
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
    List<Supplier<Runnable>> jobs = next.jobs.stream().limit(TRIP_JOBS_MAX).toList();
    loop.work(worker, () -> run(jobs), (Trip trip) -> finish(next, trip));
  }
}
