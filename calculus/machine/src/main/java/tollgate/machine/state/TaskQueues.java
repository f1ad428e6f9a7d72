package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda.Tier;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Name;

/**
 * The tasks that wait. Each is filed in its run's table and in its author's queue. But nearly all
 * are performed as soon as they are made, so the latest few stay in a list until a slice ends.
 */
final class TaskQueues {
  /** A program's state may travel in a task that waits for room, or in another's queue. */
  private static final Gate TRACES_WORK_ELSEWHERE = Gate.since(5);

  private static final int UNFILED_MAX = 8;

  private record Unfiled(Task task, Run run, Stored stored) {
    boolean isIn(long author, Tier tier) {
      return task.author() == author && Tier.of(run, task.isUnderWay()) == tier;
    }
  }

  private final List<Unfiled> unfiled = new ArrayList<>(UNFILED_MAX);
  private final Pager pager;
  private final Terms terms;
  private final Tally tally;
  private final LongFunction<@Nullable Run> runs;
  private final Midway midway;
  private final boolean tracesWork;

  /** The authors that a filed task has left in this cut. */
  private SortedSet<Long> relieved = new TreeSet<>();

  TaskQueues(
      Edition edition, Pager pager, Terms terms, Tally tally, LongFunction<@Nullable Run> runs) {
    this.tracesWork = edition.has(TRACES_WORK_ELSEWHERE);
    this.pager = pager;
    this.terms = terms;
    this.tally = tally;
    this.runs = runs;
    this.midway = new Midway(edition, pager, terms);
  }

  Task oldest(Run run) {
    Task oldest = null;
    int seen = 0;
    for (int i = 0; i < unfiled.size(); i++) {
      Task task = unfiled.get(i).task;
      if (task.run() == run.serial()) {
        oldest = oldest == null || task.serial() < oldest.serial() ? task : oldest;
        seen++;
      }
    }
    Table.Entry filed = seen == run.tasks ? null : firstFiled(run.serial(), Part.TASK.first(), 0);
    if (filed != null && (oldest == null || filed.key().a() < oldest.serial())) {
      return (Task) ((Stored) filed.value()).term();
    }
    return Objects.requireNonNull(oldest, "the run has no task");
  }

  boolean hasTasks(long author) {
    for (int i = 0; i < unfiled.size(); i++) {
      if (unfiled.get(i).task.author() == author) {
        return true;
      }
    }
    Table.Entry first = firstFiled(author, Part.SHORT_UNDER_WAY.first(), TableKey.ANY_PART);
    return first != null && first.key().part().compareTo(Part.LONG) <= 0;
  }

  boolean hasWork(long author) {
    if (hasTasks(author)) {
      return true;
    }
    return tracesWork
        && (unfiled.stream().anyMatch(it -> otherAuthorsOf(it.task).contains(author))
            || firstFiled(author, Part.ELSEWHERE.first(), 0) != null);
  }

  SortedSet<Long> takeRelieved() {
    SortedSet<Long> taken = relieved;
    relieved = new TreeSet<>();
    for (long owner : taken) {
      if (!hasDeliveries(owner)) {
        pager.table(owner).remove(Part.REWOUND.first());
      }
    }
    return taken;
  }

  /** Traces the tasks that rules 4 filed for a run. */
  void traceAll(Run run) {
    filedTasksOf(run).forEach(task -> trace(task, true));
  }

  /** Whether a filed task has a private name in a cargo that passes a test. */
  boolean carries(Port port, Predicate<Cargo> test) {
    Name name = Cargo.privateNameOf(port);
    if (name == null || tally.tasks == 0) {
      return false;
    }
    TableKey first = Part.CARRIED.at(name.run(), name.index());
    for (Iterator<Table.Entry> all = pager.table(port.owner()).from(first, 2); all.hasNext(); ) {
      TableKey key = all.next().key();
      if (test.test(Cargo.of(terms.task(key.d(), key.c())))) {
        return true;
      }
    }
    return false;
  }

  Midway midway() {
    return midway;
  }

  void rewindSearches(long owner, long serial) {
    fileAll();
    if (hasDeliveries(owner)) {
      pager.table(owner).put(Part.REWOUND.first(), serial);
    }
  }

  long rewoundAt(long owner) {
    return pager.table(owner).get(Part.REWOUND.first()) instanceof Long serial ? serial : 0;
  }

  boolean hasDeliveries(long author) {
    for (int i = 0; i < unfiled.size(); i++) {
      Task task = unfiled.get(i).task;
      if (task.author() == author && task.work() instanceof Task.Delivery) {
        return true;
      }
    }
    return firstFiled(author, Part.DELIVERY.first(), 0) != null;
  }

  /** The first in a tier of an author's queue: of one run's tasks, or with no run of all. */
  @Nullable Task first(long author, Tier tier, @Nullable Run only) {
    Table.Entry filed =
        only == null
            ? firstFiled(author, tier.part.first(), 0)
            : firstFiled(author, tier.part.at(only.rank(), only.serial()), 2);
    Task first = filed == null ? null : terms.task(filed.key().b(), filed.key().d());
    for (int i = 0; i < unfiled.size(); i++) {
      Unfiled next = unfiled.get(i);
      if (next.isIn(author, tier)
          && (only == null || only.serial() == next.task.run())
          && (first == null || isBefore(next.task, first))) {
        first = next.task;
      }
    }
    return first;
  }

  @Nullable Task firstFreed(Run run) {
    Table.Entry first = firstFiled(run.serial(), Part.TASK.at(Task.Turn.LAST.serial(0)), 0);
    return first == null ? null : terms.task(run.serial(), first.key().a());
  }

  @Nullable Task freed(Run run, DepositMark mark, boolean isExact) {
    TableKey key = mark.key(0);
    Table.Entry first =
        isExact
            ? firstFiled(run.serial(), key, 3)
            : firstFiled(run.serial(), Part.FREED.at(key.a(), key.b(), Long.MIN_VALUE, 0), 2);
    return first == null ? null : terms.task(run.serial(), first.key().d());
  }

  void add(Task task, Stored stored) {
    if (unfiled.size() == UNFILED_MAX) {
      fileAll();
    }
    Run run = runOf(task);
    count(run, 1);
    unfiled.add(new Unfiled(task, run, stored));
    if (task.turn() == Task.Turn.LAST) {
      fileAll();
    }
  }

  Stored remove(Task task) {
    count(runOf(task), -1);
    for (int i = 0; i < unfiled.size(); i++) {
      if (unfiled.get(i).task.serial() == task.serial()) {
        return unfiled.remove(i).stored;
      }
    }
    queue(task, false);
    return terms.remove(task);
  }

  void fileAll() {
    for (int i = 0; i < unfiled.size(); i++) {
      terms.put(unfiled.get(i).stored);
      queue(unfiled.get(i).task, true);
    }
    unfiled.clear();
  }

  /** Moves a run's tasks to the tier that some change puts them in. */
  void refile(Run run, Runnable change) {
    List<Task> tasks = filedTasksOf(run);
    tasks.forEach(task -> queue(task, false));
    change.run();
    tasks.forEach(task -> queue(task, true));
  }

  void undo() {
    unfiled.clear();
    relieved.clear();
  }

  Run runOf(Task task) {
    return Objects.requireNonNull(runs.apply(task.run()), "a task outlived its run");
  }

  private List<Task> filedTasksOf(Run run) {
    List<Task> tasks = new ArrayList<>();
    for (Iterator<Table.Entry> all = pager.table(run.serial()).from(Part.TASK.first(), 0);
        all.hasNext(); ) {
      tasks.add((Task) ((Stored) all.next().value()).term());
    }
    return tasks;
  }

  private Table.@Nullable Entry firstFiled(long table, TableKey from, int numbers) {
    return tally.tasks == unfiled.size() ? null : pager.table(table).first(from, numbers);
  }

  /** The order of their keys in a tier. */
  private boolean isBefore(Task task, Task other) {
    if (task.run() != other.run()) {
      long sign = runOf(task).rank() - runOf(other).rank();
      return sign != 0 ? sign < 0 : task.run() < other.run();
    }
    return task.call() != other.call()
        ? task.call() < other.call()
        : task.serial() < other.serial();
  }

  private void count(Run run, int tasks) {
    run.tasks += tasks;
    tally.tasks += tasks;
  }

  private void trace(Task task, boolean isAdded) {
    midway.file(task, runOf(task), isAdded);
    for (Name name : Cargo.of(task).names()) {
      TableKey key = Part.CARRIED.at(name.run(), name.index(), task.serial(), task.run());
      pager.table(name.owner().serial()).file(key, 0, isAdded);
    }
    for (long author : otherAuthorsOf(task)) {
      pager.table(author).file(Part.ELSEWHERE.at(task.serial()), 0, isAdded);
      if (!isAdded) {
        relieved.add(author);
      }
    }
    if (!isAdded && task.author() != Task.NO_AUTHOR) {
      relieved.add(task.author());
    }
  }

  /** Those whose code a task holds, or a message that they sent themselves, beside its queue's. */
  private static SortedSet<Long> otherAuthorsOf(Task task) {
    SortedSet<Long> authors = new TreeSet<>();
    switch (task.work()) {
      case Task.Start start -> authors.add(start.author().serial());
      case Task.Firing firing -> authors.add(firing.continuation().author().serial());
      case Task.Delivery delivery -> {
        for (Term term : delivery.terms()) {
          if (term instanceof Continuation parked) {
            authors.add(parked.author().serial());
          } else if (term instanceof Message sent
              && sent.port().owner() == sent.sender().author()) {
            authors.add(sent.port().owner());
          }
        }
      }
      case Task.Payment _, Task.Chore _ -> {}
    }
    authors.remove(task.author());
    return authors;
  }

  private void queue(Task task, boolean isAdded) {
    if (tracesWork) {
      trace(task, isAdded);
    }
    if (task.turn() == Task.Turn.LAST) {
      DepositMark mark = Objects.requireNonNull(DepositMark.on(task.stacks().getFirst().run(0)));
      pager.table(task.run()).file(mark.key(task.serial()), 0, isAdded);
    }
    if (task.author() == Task.NO_AUTHOR) {
      return;
    }
    Run run = runOf(task);
    Table queue = pager.table(task.author());
    Part tier = Tier.of(run, task.isUnderWay()).part;
    queue.file(tier.at(run.rank(), run.serial(), task.call(), task.serial()), 0, isAdded);
    if (task.work() instanceof Task.Delivery) {
      queue.file(Part.DELIVERY.at(task.serial()), 0, isAdded);
    }
  }
}
