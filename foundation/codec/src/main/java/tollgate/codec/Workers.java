package tollgate.codec;

import java.util.function.IntConsumer;

/** Whoever may run jobs that are independent of each other. No result depends on who, or when. */
public interface Workers {
  /** The calling thread does each job in turn. */
  Workers NONE =
      (count, job) -> {
        for (int i = 0; i < count; i++) {
          job.accept(i);
        }
      };

  /** Runs a job once for each number below a count, and returns when all have ended. */
  void forEach(int count, IntConsumer job);

  /** The same for jobs of a microsecond or so, which are handed out several at a time. */
  default void forEachSmall(int count, IntConsumer job) {
    forEachRange(
        count,
        16,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            job.accept(i);
          }
        });
  }

  /** Covers the numbers below a count with ranges of up to so many, and runs a job for each. */
  default void forEachRange(int count, int together, RangeJob job) {
    forEach(
        Math.ceilDiv(count, together),
        range -> job.run(range * together, Math.min(count, (range + 1) * together)));
  }

  /** Runs two jobs, either of which may hand out more. */
  default void both(Runnable first, Runnable second) {
    forEach(2, job -> (job == 0 ? first : second).run());
  }

  /** Whether other threads would save more than waking them costs, for so many deployments. */
  default boolean helpWith(int deployments) {
    return false;
  }

  /** Lets another thread begin a job now, if there is one. The job may also never be run. */
  default void offer(Runnable job) {}

  /** A job for the numbers from one up to, but without, another. */
  interface RangeJob {
    void run(int from, int to);
  }
}
