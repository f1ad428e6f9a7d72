package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.TableKey.Part;

/**
 * The index of work to do. Open runs are in memory, by their standing. Their tasks are in their own
 * tables, and each author's queue is in the author's.
 */
public final class Agenda {
  /** The parts of an author's queue. Each is in order of rank, and then a run's calls in order. */
  public enum Tier {
    SHORT_UNDER_WAY(Part.SHORT_UNDER_WAY),
    SHORT(Part.SHORT),
    LONG_UNDER_WAY(Part.LONG_UNDER_WAY),
    LONG(Part.LONG);

    private final Part part;

    Tier(Part part) {
      this.part = part;
    }

    static Tier of(Run run, boolean isUnderWay) {
      if (run.standing() == Run.Standing.LONG) {
        return isUnderWay ? LONG_UNDER_WAY : LONG;
      }
      return isUnderWay ? SHORT_UNDER_WAY : SHORT;
    }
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
  private static final Comparator<Run> BY_TURN =
      Comparator.comparingLong(Run::turn).thenComparingLong(Run::serial);

  private final SerialMap<Run> runs = new SerialMap<>();
  private final Map<Hash, Run> firstRuns = new HashMap<>();
  private final Map<Hash, Backlog> backlogs = new HashMap<>();
  private final TreeSet<Run> prompt = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> waiting = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> slow = new TreeSet<>(BY_TURN);
  private final TreeSet<Run> shortOfRoom = new TreeSet<>(BY_TURN);
  private final Pager pager;
  private final Terms terms;
  private final Tally tally;

  Agenda(Pager pager, Terms terms, Tally tally) {
    this.pager = pager;
    this.terms = terms;
    this.tally = tally;
  }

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

  /** Of the runs that wait to be lent room, the one whose turn is next. */
  public @Nullable Run firstShortOfRoom() {
    return shortOfRoom.isEmpty() ? null : shortOfRoom.first();
  }

  public int promptRuns() {
    return prompt.size();
  }

  public int slowRuns() {
    return slow.size() + shortOfRoom.size();
  }

  public long tasks() {
    return tally.tasks;
  }

  public Backlog backlog(Hash payer) {
    return backlogs.getOrDefault(payer, Backlog.NONE);
  }

  public Task oldestTask(Run run) {
    Table.Entry first = pager.table(run.serial()).first(Part.TASK.first(), 0);
    return (Task) ((Stored) Objects.requireNonNull(first, "the run has no task").value()).term;
  }

  /** Whether any task waits under an author. The tiers are the last parts of a table. */
  public boolean hasTasks(long author) {
    return pager.table(author).first(Part.SHORT_UNDER_WAY.first(), TableKey.ANY_PART) != null;
  }

  public boolean hasDeliveries(long author) {
    return pager.table(author).first(Part.DELIVERY.first(), 0) != null;
  }

  public @Nullable Task first(long author, Tier tier) {
    return taskOf(pager.table(author).first(tier.part.first(), 0));
  }

  /** The next task of the call that a run has under way in an author's code. */
  public @Nullable Task underWay(long author, Run run) {
    TableKey from = Tier.of(run, true).part.at(run.rank(), run.serial());
    return taskOf(pager.table(author).first(from, 2));
  }

  /** Changes a run's place. The caller has it stored again. */
  public void move(Run run, Run.Standing standing, long turn) {
    List<Task> refiled = new ArrayList<>();
    if (standing == Run.Standing.LONG && run.standing() != standing) {
      pager
          .table(run.serial())
          .from(Part.TASK.first(), 0)
          .forEachRemaining(entry -> refiled.add((Task) ((Stored) entry.value()).term));
    }
    refiled.forEach(task -> file(task, false));
    file(run, -1);
    run.moveTo(standing, turn);
    file(run, 1);
    refiled.forEach(task -> file(task, true));
  }

  /**
   * Has a long run wait for room or, if it lacks none, for work. The caller has it stored again.
   */
  public void setLacking(Run run, long units, long turn) {
    file(run, -1);
    run.setLacking(units, turn);
    file(run, 1);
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

  void file(Task task, boolean isAdded) {
    Run run = runOf(task);
    run.tasks += isAdded ? 1 : -1;
    tally.tasks += isAdded ? 1 : -1;
    if (task.author() == Task.NO_AUTHOR) {
      return;
    }
    Table queue = pager.table(task.author());
    Part tier = Tier.of(run, task.isUnderWay()).part;
    queue.file(tier.at(run.rank(), run.serial(), task.call(), task.serial()), 0, isAdded);
    if (task.work() instanceof Task.Delivery) {
      queue.file(Part.DELIVERY.at(task.serial()), 0, isAdded);
    }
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
    TreeSet<Run> queue = isPrompt ? prompt : run.isShortOfRoom() ? shortOfRoom : slow;
    if (sign > 0) {
      queue.add(run);
      if (run.standing() == Run.Standing.WAITING) {
        waiting.add(run);
      }
    } else {
      queue.remove(run);
      waiting.remove(run);
    }
  }

  private @Nullable Task taskOf(Table.@Nullable Entry queued) {
    return queued == null ? null : terms.task(queued.key().b(), queued.key().d());
  }
}
