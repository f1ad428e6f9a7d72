package tollgate.rules3.machine.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.SerialMap;

/**
 * The index of work to do: open runs, each author's queue of tasks, and the carry queue's turns.
 */
public final class Agenda {
  private final SerialMap<Run> runs = new SerialMap<>();
  private final Map<Hash, Run> firstRuns = new HashMap<>();
  private final SerialMap<TreeSet<Task>> queues = new SerialMap<>();
  private final TreeMap<Long, Term.Turn> turns = new TreeMap<>();
  private int tasks;

  Agenda() {}

  /** The run with this serial, unless it has ended. */
  public @Nullable Run run(long serial) {
    return runs.get(serial);
  }

  public Run runOf(Task task) {
    return Objects.requireNonNull(runs.get(task.run()), "a task outlived its run");
  }

  /** The run that accepting a deployment started, unless it has ended. */
  public @Nullable Run firstRun(Hash deployment) {
    return firstRuns.get(deployment);
  }

  /** In no particular order. */
  public Collection<Run> firstRuns() {
    return firstRuns.values();
  }

  public @Nullable Task nextTask(long author) {
    TreeSet<Task> queue = queues.get(author);
    return queue == null ? null : queue.first();
  }

  /** The turn of the author who has waited longest. */
  public Term.@Nullable Turn nextTurn() {
    return turns.isEmpty() ? null : turns.firstEntry().getValue();
  }

  public int tasks() {
    return tasks;
  }

  void add(Run run) {
    runs.put(run.serial(), run);
    if (run.account() != null) {
      firstRuns.put(run.deployment(), run);
    }
  }

  void remove(Run run) {
    runs.remove(run.serial());
    firstRuns.remove(run.deployment(), run);
  }

  void add(Task task) {
    queues.getOrAdd(task.author(), TreeSet::new).add(task);
    runOf(task).tasks++;
    tasks++;
  }

  void remove(Task task) {
    TreeSet<Task> queue = Objects.requireNonNull(queues.get(task.author()), "a task is queued");
    queue.remove(task);
    if (queue.isEmpty()) {
      queues.remove(task.author());
    }
    runOf(task).tasks--;
    tasks--;
  }

  void add(Term.Turn turn) {
    turns.put(turn.serial(), turn);
  }

  void remove(Term.Turn turn) {
    turns.remove(turn.serial());
  }
}
