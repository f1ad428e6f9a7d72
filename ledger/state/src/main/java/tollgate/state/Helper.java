package tollgate.state;

import java.util.function.Supplier;

/** Whoever may do a cut's pure hashing on the side. No result depends on where or when. */
public interface Helper {
  /** Does each job at once on the ledger's own thread, while its input is still in the cache. */
  Helper NONE =
      new Helper() {
        @Override
        public <T> Supplier<T> offer(Supplier<T> job) {
          T result = job.get();
          return () -> result;
        }
      };

  /** Returns the way to the job's result, which is asked for once. */
  <T> Supplier<T> offer(Supplier<T> job);
}
