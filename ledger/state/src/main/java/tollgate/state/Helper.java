package tollgate.state;

import java.util.function.Supplier;

/** Whoever may do a cut's pure hashing on the side. No result depends on where or when. */
public interface Helper {
  /** Leaves each job to the ledger's own thread. */
  Helper NONE =
      new Helper() {
        @Override
        public <T> Supplier<T> offer(Supplier<T> job) {
          return job;
        }
      };

  /** Returns the way to the job's result, which is asked for once. */
  <T> Supplier<T> offer(Supplier<T> job);
}
