package tollgate.machine.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** The index of work to do: open runs by their standing, and each author's queue of tasks. */
public final class Agenda {
  /** The parts of an author's queue. Each is in order of rank, and then a run's calls in order. */
  public enum Tier {
    SHORT_UNDER_WAY,
    SHORT,
    LONG_UNDER_WAY,
    LONG;

    static Tier of(Run run, boolean isUnderWay) {
      if (run.standing() == Run.Standing.LONG) {
        return isUnderWay ? LONG_UNDER_WAY : LONG;
      }
      return isUnderWay ? SHORT_UNDER_WAY : SHORT;
    }
  }

  /** A task's place in its author's queue. One with no task is a bound to search from. */
  private record Entry(Tier tier, long rank, long run, @Nullable Task task)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      if (tier != other.tier) {
        return tier.compareTo(other.tier);
      }
      if (run != other.run) {
        return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(run, other.run);
      }
      return task == null || other.task == null
          ? Boolean.compare(task != null, other.task != null)
          : task.compareTo(other.task);
    }
  }

  private static final class Queue {
    final TreeSet<Entry> entries = new TreeSet<>();
    int deliveries;
  }

  /** What one payer has open. */
  public static final class Backlog {
    private static final Backlog NONE = new Backlog();

    private int promptRuns;
    private int slowRuns;

    public int promptRuns() {
      return promptRuns;
    }

    public int slowRuns() {
      return slowRuns;
    }
  }

  private static final Comparator<Run> BY_RANK =
      Comparator.comparingLong(Run::rank).thenComparingLong(Run::serial);

  private final SerialMap<Run> runs = new SerialMap<>();
  private final Map<Hash, Run> firstRuns = new HashMap<>();
  private final SerialMap<Queue> queues = new SerialMap<>();
  private final Map<Hash, Backlog> backlogs = new HashMap<>();
  private final TreeSet<Run> prompt = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> waiting = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> slow =
      new TreeSet<>(Comparator.comparingLong(Run::turn).thenComparingLong(Run::serial));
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

  /** The prompt run of the lowest rank. */
  public @Nullable Run firstPrompt() {
    return prompt.isEmpty() ? null : prompt.first();
  }

  public @Nullable Run firstWaiting() {
    return waiting.isEmpty() ? null : waiting.first();
  }

  /** Of the runs that are no longer prompt, the one whose turn is next. */
  public @Nullable Run firstSlow() {
    return slow.isEmpty() ? null : slow.first();
  }

  public int promptRuns() {
    return prompt.size();
  }

  public int slowRuns() {
    return slow.size();
  }

  public int tasks() {
    return tasks;
  }

  public Backlog backlog(Hash payer) {
    return backlogs.getOrDefault(payer, Backlog.NONE);
  }

  /** How many tasks wait under an author. */
  public int tasksOf(long author) {
    Queue queue = queues.get(author);
    return queue == null ? 0 : queue.entries.size();
  }

  public boolean hasDeliveries(long author) {
    Queue queue = queues.get(author);
    return queue != null && queue.deliveries > 0;
  }

  public @Nullable Task first(long author, Tier tier) {
    Entry found = from(author, new Entry(tier, Long.MIN_VALUE, Term.NO_RUN, null));
    return found == null ? null : found.task();
  }

  /** The next task of the call that a run has under way in an author's code. */
  public @Nullable Task underWay(long author, Run run) {
    Entry found = from(author, new Entry(Tier.of(run, true), run.rank(), run.serial(), null));
    return found == null || found.run() != run.serial() ? null : found.task();
  }

  /** Changes a run's place. The caller has it stored again. */
  public void move(Run run, Run.Standing standing, long turn) {
    List<Task> refiled = standing == run.standing() ? List.of() : List.copyOf(run.tasks.values());
    refiled.forEach(this::remove);
    file(run, -1);
    run.moveTo(standing, turn);
    file(run, 1);
    refiled.forEach(this::add);
  }

  void add(Run run) {
    runs.put(run.serial(), run);
    if (run.account() != null) {
      firstRuns.put(run.deployment(), run);
    }
    file(run, 1);
  }

  void remove(Run run) {
    runs.remove(run.serial());
    firstRuns.remove(run.deployment(), run);
    file(run, -1);
  }

  void add(Task task) {
    Run run = runOf(task);
    Queue queue = queues.getOrAdd(task.author(), Queue::new);
    queue.entries.add(entryOf(task, run));
    queue.deliveries += task.work() instanceof Task.Delivery ? 1 : 0;
    run.tasks.put(task.serial(), task);
    tasks++;
  }

  void remove(Task task) {
    Run run = runOf(task);
    Queue queue = Objects.requireNonNull(queues.get(task.author()), "a task is queued");
    queue.entries.remove(entryOf(task, run));
    queue.deliveries -= task.work() instanceof Task.Delivery ? 1 : 0;
    if (queue.entries.isEmpty()) {
      queues.remove(task.author());
    }
    run.tasks.remove(task.serial());
    tasks--;
  }

  private void file(Run run, int sign) {
    Backlog backlog = backlogs.computeIfAbsent(run.payer(), _ -> new Backlog());
    boolean isPrompt = run.standing().isPrompt();
    if (isPrompt) {
      backlog.promptRuns += sign;
    } else {
      backlog.slowRuns += sign;
    }
    if (backlog.promptRuns + backlog.slowRuns == 0) {
      backlogs.remove(run.payer());
    }
    if (sign > 0) {
      (isPrompt ? prompt : slow).add(run);
      if (run.standing() == Run.Standing.WAITING) {
        waiting.add(run);
      }
    } else {
      (isPrompt ? prompt : slow).remove(run);
      waiting.remove(run);
    }
  }

  private @Nullable Entry from(long author, Entry bound) {
    Queue queue = queues.get(author);
    Entry found = queue == null ? null : queue.entries.ceiling(bound);
    return found != null && found.tier() == bound.tier() ? found : null;
  }

  private static Entry entryOf(Task task, Run run) {
    return new Entry(Tier.of(run, task.isUnderWay()), run.rank(), run.serial(), task);
  }
}
