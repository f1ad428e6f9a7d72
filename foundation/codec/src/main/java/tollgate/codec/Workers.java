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
    int together = 16;
    forEach(
        Math.ceilDiv(count, together),
        group -> {
          int end = Math.min(count, (group + 1) * together);
          for (int i = group * together; i < end; i++) {
            job.accept(i);
          }
        });
  }
}
