package tollgate.machine.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.TableKey.Part;

/**
 * The index of work to do. Open runs are in memory, by their standing, or else among the {@link
 * ShelvedRuns}. Asking for one of those brings it back, so only a cut or a dry run may ask. Their
 * tasks are in {@link TaskQueues}.
 */
public final class Agenda {
  /** The parts of an author's queue. Each is in order of rank, and then a run's calls in order. */
  public enum Tier {
    SHORT_UNDER_WAY(Part.SHORT_UNDER_WAY),
    SHORT(Part.SHORT),
    LONG_UNDER_WAY(Part.LONG_UNDER_WAY),
    LONG(Part.LONG);

    final Part part;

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

    /** Those in memory. */
    public int slowRuns() {
      return slowRuns;
    }
  }

  private static final Comparator<Run> BY_RANK =
      (a, b) ->
          a.rank() != b.rank()
              ? Long.compare(a.rank(), b.rank())
              : Long.compare(a.serial(), b.serial());
  private static final Comparator<Run> BY_TURN =
      Comparator.comparingLong(Run::turn).thenComparingLong(Run::serial);

  private final SerialMap<Run> runs = new SerialMap<>();
  private final Map<Hash, Run> firstRuns = new HashMap<>();
  private final Map<Hash, Backlog> backlogs = new HashMap<>();
  private final TreeSet<Run> prompt = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> inLine = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> waiting = new TreeSet<>(BY_RANK);
  private final TreeSet<Run> slow = new TreeSet<>(BY_TURN);
  private final TreeSet<Run> shortOfRoom = new TreeSet<>(BY_TURN);
  private final TaskQueues queues;
  private final ShelvedRuns shelved;
  private final Consumer<Run> storeAgain;
  private final Tally tally;

  Agenda(Edition edition, Pager pager, Terms terms, Tally tally, Consumer<Run> storeAgain) {
    this.queues = new TaskQueues(edition, pager, terms, tally, this::run);
    this.shelved = new ShelvedRuns(pager, tally);
    this.storeAgain = storeAgain;
    this.tally = tally;
  }

  /** The run with this serial, unless it has ended. */
  public @Nullable Run run(long serial) {
    Run run = runs.get(serial);
    if (run == null) {
      run = shelved.take(serial);
      if (run != null) {
        add(run);
        storeAgain.accept(run);
      }
    }
    return run;
  }

  public Run runOf(Task task) {
    return queues.runOf(task);
  }

  /** The run that accepting a deployment started, unless it has ended. */
  public @Nullable Run firstRun(Hash deployment) {
    Run run = firstRuns.isEmpty() ? null : firstRuns.get(deployment);
    long serial = run == null ? shelved.firstRunOf(deployment) : Term.NO_RUN;
    return serial == Term.NO_RUN ? run : run(serial);
  }

  /** Those in memory, in no particular order. */
  public Collection<Run> firstRuns() {
    return firstRuns.values();
  }

  /** The prompt run of the lowest rank. */
  public @Nullable Run firstPrompt() {
    return prompt.isEmpty() ? null : prompt.first();
  }

  /** The same among those that may meet others. */
  public @Nullable Run firstInLine() {
    return inLine.isEmpty() ? null : inLine.first();
  }

  public @Nullable Run lastInLine() {
    return inLine.isEmpty() ? null : inLine.last();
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
    Run first = shortOfRoom.isEmpty() ? null : shortOfRoom.first();
    ShelvedRuns.Turn other = shelved.firstTurn();
    return other != null && (first == null || other.isBefore(first)) ? run(other.serial()) : first;
  }

  public int promptRuns() {
    return prompt.size();
  }

  /** Those in memory. */
  public int slowRuns() {
    return slow.size() + shortOfRoom.size();
  }

  public int runsShortOfRoom() {
    return shortOfRoom.size();
  }

  public long shelvedRuns() {
    return tally.shelvedRuns;
  }

  public long shelvedRunsOf(Hash payer) {
    return shelved.runsOf(payer);
  }

  public long tasks() {
    return tally.tasks;
  }

  public long unshelvedTasks() {
    return tally.tasks - tally.shelvedTasks;
  }

  public Backlog backlog(Hash payer) {
    return backlogs.getOrDefault(payer, Backlog.NONE);
  }

  public Task oldestTask(Run run) {
    return queues.oldest(run);
  }

  /** Whether any task waits under an author. */
  public boolean hasTasks(long author) {
    return queues.hasTasks(author);
  }

  /**
   * Whether any task, wherever it waits, holds an author's code or a message that it sent itself.
   */
  public boolean hasWork(long author) {
    return queues.hasWork(author);
  }

  /** The authors that may have run out of work since this was last asked. */
  public SortedSet<Long> takeRelieved() {
    return queues.takeRelieved();
  }

  public void fileTasks() {
    queues.fileAll();
  }

  /** Whether a {@linkplain #fileTasks filed} task has a private name in such a cargo. */
  public boolean carries(Port port, Predicate<Cargo> test) {
    return queues.carries(port, test);
  }

  /** It files all tasks first. */
  public Midway midway() {
    queues.fileAll();
    return queues.midway();
  }

  /** Has the searches that stopped on an owner's names before a serial start again. */
  public void rewindSearches(long owner, long serial) {
    queues.rewindSearches(owner, serial);
  }

  /** That serial, or 0. */
  public long rewoundAt(long owner) {
    return queues.rewoundAt(owner);
  }

  public boolean hasDeliveries(long author) {
    return queues.hasDeliveries(author);
  }

  public @Nullable Task first(long author, Tier tier) {
    return queues.first(author, tier, null);
  }

  /** The next task of the call that a run has under way in an author's code. */
  public @Nullable Task underWay(long author, Run run) {
    return queues.first(author, Tier.of(run, true), run);
  }

  /** Changes a run's place. The caller has it stored again. */
  public void move(Run run, Run.Standing standing, long turn) {
    file(run, -1);
    if (standing == Run.Standing.LONG && run.standing() != standing) {
      queues.refile(run, () -> run.moveTo(standing, turn));
    } else {
      run.moveTo(standing, turn);
    }
    file(run, 1);
  }

  /**
   * Has a long run wait for room or, if it lacks none, for work. The caller has it stored again.
   */
  public void setLacking(Run run, long units, long turn) {
    file(run, -1);
    run.setLacking(units, turn);
    file(run, 1);
  }

  /**
   * Ends a deployment's first run, and leaves its tasks to a signer's share of the work. The caller
   * has it stored again.
   */
  public void handOver(Run run, Hash signer) {
    file(run, -1);
    firstRuns.remove(run.deployment());
    queues.refile(run, () -> run.handOver(signer));
    file(run, 1);
  }

  /** The oldest of a run's tasks that hold freed deposits. */
  public @Nullable Task firstFreed(Run run) {
    return queues.firstFreed(run);
  }

  /** A task of a run's that holds a freed deposit with this mark, or else with its channel. */
  public @Nullable Task freed(Run run, DepositMark mark, boolean isExact) {
    return queues.freed(run, mark, isExact);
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

  Run lastShortOfRoom() {
    return shortOfRoom.last();
  }

  /** Those in memory, by serial. */
  List<Run> runs() {
    return Stream.of(prompt, slow, shortOfRoom)
        .flatMap(TreeSet::stream)
        .sorted(Comparator.comparingLong(Run::serial))
        .toList();
  }

  ShelvedRuns shelved() {
    return shelved;
  }

  TaskQueues queues() {
    return queues;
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
      } else if (isPrompt && !run.isIsolated()) {
        inLine.add(run);
      }
    } else {
      queue.remove(run);
      waiting.remove(run);
      inLine.remove(run);
    }
  }
}
