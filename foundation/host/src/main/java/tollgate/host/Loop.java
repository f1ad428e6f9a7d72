package tollgate.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.codec.Workers;

/**
 * The one thread that owns a validator's state, with its clock and its background workers.
 *
 * <p>An exception that escapes a task or a job halts the validator.
 */
public interface Loop {
  /** The background workers. Each runs its jobs one at a time, in the order given. */
  enum Worker {
    /** Syncs the consensus log, and nothing slower: votes wait for it. */
    SYNC,
    /** Checks the signatures and proofs in blocks. */
    CHECK,
    /** Merges and runs final cuts. It alone touches the ledger. */
    EXECUTE,
    /** Checks what clients submit. */
    DOOR,
    /** Slow disk work: snapshots, pruning and serving old data. */
    BULK,
    /** Merges recent changes for peers that are behind. */
    SERVE
  }

  /** Microseconds since 1970 by this machine's clock, which may be wrong and may jump. */
  long wallMicros();

  /** Microseconds since some moment, never decreasing. Timeouts and paces use this. */
  long nowMicros();

  /** Runs a task on the loop after a delay, which may be zero. Any thread may call this. */
  void after(long delayMicros, Runnable task);

  /** Runs a job on a worker, and then hands its result to {@code done} on the loop. */
  <T> void work(Worker worker, Supplier<T> job, Consumer<T> done);

  /** Runs a job on a worker, and then {@code done} on the loop. */
  default void work(Worker worker, Runnable job, Runnable done) {
    work(
        worker,
        () -> {
          job.run();
          return done;
        },
        Runnable::run);
  }

  /** How long a worker has been at its present job, or 0 if it has none. */
  default long jobAgeMicros(Worker worker) {
    return 0;
  }

  /** Who shares a large cut's work with {@link Worker#EXECUTE}. Any thread may call this. */
  default Workers assistants() {
    return Workers.NONE;
  }
}
