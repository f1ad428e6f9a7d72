package tollgate.host.fake;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tollgate.codec.Workers;
import tollgate.host.Loop;

/** The threads of one run of one process. A restart takes a new loop. */
public final class FakeLoop implements Loop {
  private final World world;
  private final long[] busyUntilMicros = new long[Worker.values().length];
  private final long[] jobBeganMicros = new long[Worker.values().length];
  private final Queue<Runnable> heldByPause = new ArrayDeque<>();
  private final Line own = new Line();
  private final List<Line> workers =
      Stream.generate(Line::new).limit(busyUntilMicros.length).toList();
  private ToLongFunction<Object> resultMicros = _ -> 0;
  private long taskMicros;
  private Workers assistants = Workers.NONE;
  private ToLongFunction<Worker> jobMicros;
  private Consumer<RuntimeException> onFailure =
      failure -> {
        throw failure;
      };
  private long clockSkewMicros;
  private boolean isAlive = true;
  private boolean isPaused;

  public FakeLoop(World world) {
    this.world = world;
    this.jobMicros = _ -> world.random().nextLong(100, 2_000);
  }

  /** Sets how long each job takes. Its effects all happen at its end. */
  public void setJobMicros(ToLongFunction<Worker> jobMicros) {
    this.jobMicros = jobMicros;
  }

  /** Sets how much longer a job takes for the work that its result shows, after its effects. */
  public void setResultMicros(ToLongFunction<Object> resultMicros) {
    this.resultMicros = resultMicros;
  }

  /** Sets how long each frame, timer and result keeps the loop from the next. */
  public void setTaskMicros(long taskMicros) {
    this.taskMicros = taskMicros;
  }

  /** Sets who hears of an exception that halts the process. By default it ends the world's run. */
  public void setOnFailure(Consumer<RuntimeException> onFailure) {
    this.onFailure = onFailure;
  }

  public void setClockSkewMicros(long clockSkewMicros) {
    this.clockSkewMicros = clockSkewMicros;
  }

  public void setAssistants(Workers assistants) {
    this.assistants = assistants;
  }

  @Override
  public Workers assistants() {
    return assistants;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public void kill() {
    isAlive = false;
  }

  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    while (!heldByPause.isEmpty() && !isPaused) {
      run(heldByPause.remove());
    }
  }

  @Override
  public long wallMicros() {
    return world.nowMicros() + clockSkewMicros;
  }

  @Override
  public long nowMicros() {
    return world.nowMicros();
  }

  @Override
  public void after(long delayMicros, Runnable task) {
    world.after(delayMicros, () -> run(() -> own.add(() -> runOnLoop(task))));
  }

  private void runOnLoop(Runnable task) {
    task.run();
    if (taskMicros > 0) {
      own.holdFor(taskMicros, () -> {});
    }
  }

  @Override
  public <T> void work(Worker worker, Supplier<T> job, Consumer<T> done) {
    long start = Math.max(world.nowMicros(), busyUntilMicros[worker.ordinal()]);
    if (start == world.nowMicros()) {
      jobBeganMicros[worker.ordinal()] = start;
    }
    busyUntilMicros[worker.ordinal()] = start + jobMicros.applyAsLong(worker);
    world.after(
        busyUntilMicros[worker.ordinal()] - world.nowMicros(),
        () -> run(() -> workers.get(worker.ordinal()).add(() -> runOn(worker, job, done))));
  }

  private <T> void runOn(Worker worker, Supplier<T> job, Consumer<T> done) {
    T result = job.get();
    Runnable finish =
        () -> {
          jobBeganMicros[worker.ordinal()] = world.nowMicros();
          after(0, () -> done.accept(result));
        };
    long micros = resultMicros.applyAsLong(result);
    if (micros == 0) {
      finish.run();
    } else {
      busyUntilMicros[worker.ordinal()] =
          Math.max(busyUntilMicros[worker.ordinal()], world.nowMicros() + micros);
      workers.get(worker.ordinal()).holdFor(micros, finish);
    }
  }

  @Override
  public long jobAgeMicros(Worker worker) {
    long now = world.nowMicros();
    return now < busyUntilMicros[worker.ordinal()] ? now - jobBeganMicros[worker.ordinal()] : 0;
  }

  /** Runs a task now, if the process can. */
  public void run(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (isPaused) {
      heldByPause.add(task);
      return;
    }
    try {
      task.run();
    } catch (RuntimeException failure) {
      isAlive = false;
      onFailure.accept(failure);
    }
  }

  /** One thread's tasks, which queue while an earlier one takes its time. */
  private final class Line {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isHeld;

    void add(Runnable task) {
      tasks.add(task);
      drain();
    }

    void holdFor(long micros, Runnable then) {
      isHeld = true;
      world.after(micros, () -> run(() -> release(then)));
    }

    private void release(Runnable then) {
      isHeld = false;
      then.run();
      drain();
    }

    private void drain() {
      while (isAlive && !isHeld && !tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }
}
