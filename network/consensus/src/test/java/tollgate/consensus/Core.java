package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.host.fake.FakeLoop;

/**
 * A loop on one simulated core, or on a {@link Machine}: tasks take the time that they are charged,
 * and queue for it.
 */
final class Core implements Loop {
  private final FakeLoop process;
  private final Costs costs;
  private final @Nullable Machine machine;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private boolean isBusy;
  private double taskMicros;
  long busyMicros;

  Core(FakeLoop process, Costs costs, @Nullable Machine machine) {
    this.machine = machine;
    this.process = process;
    this.costs = costs;
  }

  /** How far into its task the core is. */
  long taskMicros() {
    return machine == null || taskMicros == 0 ? (long) taskMicros : machine.takes(taskMicros);
  }

  void charge(double micros) {
    taskMicros += micros;
  }

  void submit(Runnable task) {
    queue.add(task);
    if (!isBusy) {
      setBusy(true);
      charge(costs.scale() * Costs.WAKE_MICROS);
      drain();
    }
  }

  private void drain() {
    while (!queue.isEmpty()) {
      costs.running = this;
      queue.remove().run();
      long micros = taskMicros();
      busyMicros += (long) taskMicros;
      taskMicros = 0;
      if (micros > 0) {
        process.after(micros, this::drain);
        return;
      }
    }
    setBusy(false);
  }

  private void setBusy(boolean now) {
    isBusy = now;
    if (machine != null) {
      machine.running += now ? 1 : -1;
    }
  }

  @Override
  public long wallMicros() {
    return process.wallMicros() + taskMicros();
  }

  @Override
  public long nowMicros() {
    return process.nowMicros() + taskMicros();
  }

  @Override
  public void after(long delayMicros, Runnable task) {
    process.after(taskMicros() + delayMicros, () -> submit(task));
  }

  @Override
  public <T> void work(Worker worker, Supplier<T> job, Consumer<T> done) {
    costs.charge(Costs.HAND_OFF_MICROS);
    process.after(
        taskMicros(), () -> process.work(worker, job, value -> submit(() -> done.accept(value))));
  }
}
