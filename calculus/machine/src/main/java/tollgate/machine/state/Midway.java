package tollgate.machine.state;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Flow;
import tollgate.machine.flow.Site;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.state.Timetable.Alarm;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/**
 * The index of the calls that have begun, and may yet lead to an entry that their program tests
 * for. They are filed by author, and an upgrade's by its publisher, since a first version does not
 * know its successors.
 */
public final class Midway {
  private static final Gate IS_KEPT = Gate.since(5);

  /** A holder is a test that has an entry in hand. */
  private enum Kind {
    SHORT,
    LONG,
    ELSE_OF_HOLDER,
    PARKED_HOLDER
  }

  private static final List<Kind> TASKS = List.of(Kind.SHORT, Kind.LONG);

  private final boolean isKept;
  private final Pager pager;
  private final Terms terms;

  Midway(Edition edition, Pager pager, Terms terms) {
    this.isKept = edition.has(IS_KEPT);
    this.pager = pager;
    this.terms = terms;
  }

  void file(Task task, Run run, boolean isAdded) {
    if (!isKept) {
      return;
    }
    Kind ofRun = run.standing() == Run.Standing.LONG ? Kind.LONG : Kind.SHORT;
    Kind kind = isElseOfHolder(task) ? Kind.ELSE_OF_HOLDER : ofRun;
    SortedSet<Long> groups = groupsOf(task);
    if (!groups.isEmpty() && !waitsForAWholeCall(task)) {
      groups.forEach(it -> table().file(keyOf(it, kind, task.run(), task.serial()), 0, isAdded));
    }
  }

  void file(Continuation parked, boolean isAdded) {
    if (isKept && parked.site().holdsEntry()) {
      TableKey key = keyOf(groupOf(parked.author()), Kind.PARKED_HOLDER, 0, parked.serial());
      table().file(key, 0, isAdded);
    }
  }

  /** Whether a task is of such a call, or would be once it is under way. */
  public static boolean isOfACall(Task task) {
    return !groupsOf(task).isEmpty();
  }

  /**
   * Whether one is filed in a test's program, or in another version of it. Two holders do not count
   * for each other, since each may have what the other waits for.
   */
  public boolean hasAnyFor(Continuation test) {
    List<Kind> kinds = test.site().holdsEntry() ? TASKS : List.of(Kind.values());
    return first(groupsAround(test.author(), test), kinds) != null;
  }

  /** A filed task of such a call, around another task and its {@linkplain Task#host host}. */
  public @Nullable Task firstAround(Task task, Author host) {
    Continuation fired = task.work() instanceof Task.Firing firing ? firing.continuation() : null;
    List<Kind> kinds =
        isElseOfHolder(task) ? TASKS : List.of(Kind.SHORT, Kind.LONG, Kind.ELSE_OF_HOLDER);
    return taskAt(first(groupsAround(host, fired), kinds));
  }

  /** The same around a contract, of those that a run may not pass: short runs' and its own. */
  public @Nullable Task firstNotToPass(Continuation contract, long run) {
    SortedSet<Long> groups = groupsAround(contract.author(), contract);
    for (long group : groups) {
      Table.Entry own = table().first(keyOf(group, Kind.LONG, run, 0), 3);
      if (own != null) {
        return taskAt(own.key());
      }
    }
    return taskAt(first(groups, List.of(Kind.SHORT)));
  }

  private @Nullable Task taskAt(@Nullable TableKey key) {
    return key == null ? null : terms.task(key.c(), key.d());
  }

  private @Nullable TableKey first(SortedSet<Long> groups, List<Kind> kinds) {
    for (Kind kind : kinds) {
      for (long group : groups) {
        Table.Entry first = table().first(keyOf(group, kind, 0, 0), 2);
        if (first != null) {
          return first.key();
        }
      }
    }
    return null;
  }

  private static SortedSet<Long> groupsAround(Author author, @Nullable Continuation receive) {
    Flow flow = author.code().flow();
    SortedSet<Long> groups = new TreeSet<>(Set.of(author.serial()));
    if (flow.sharesNames()) {
      groups.add(upgradesBy(author));
    }
    if (flow.isUpgrade() && receive != null) {
      receive.ports().forEach(port -> addFirstVersion(port.anchor(), author, groups));
      receive.values().forEach(value -> addFirstVersion(value, author, groups));
    }
    return groups;
  }

  private static void addFirstVersion(@Nullable Value value, Author upgrade, Set<Long> groups) {
    if (value instanceof Name kept && kept.owner().deployer().equals(upgrade.deployer())) {
      groups.add(kept.owner().serial());
    }
  }

  private static SortedSet<Long> groupsOf(Task task) {
    SortedSet<Long> groups = new TreeSet<>();
    switch (task.work()) {
      case Task.Start start when maySupply(start) -> groups.add(groupOf(start.author()));
      case Task.Firing firing when !isABeginning(firing) -> add(firing.continuation(), groups);
      case Task.Delivery delivery -> delivery.terms().forEach(term -> add(term, groups));
      default -> {}
    }
    return groups;
  }

  /** Such a task is served after the call that is under way, which must not wait for it in turn. */
  private static boolean waitsForAWholeCall(Task task) {
    Author host = task.isUnderWay() ? null : task.host();
    Flow flow = host == null ? null : host.code().flow();
    return flow != null && flow.needsWholeCalls() && !flow.sharesNames();
  }

  private static boolean maySupply(Task.Start start) {
    Code code = start.author().code();
    return code.flow().maySupply(code.site(start.siteIndex()));
  }

  /** Tests must not keep one another in doubt for ever. */
  private static boolean isABeginning(Task.Firing firing) {
    Site site = firing.continuation().site();
    return firing.messages().isEmpty()
        ? site.testsAbsence() && !site.holdsEntry()
        : firing.beginsACall();
  }

  private static boolean isElseOfHolder(Task task) {
    return task.work() instanceof Task.Firing firing
        && firing.messages().isEmpty()
        && firing.continuation().site().holdsEntry();
  }

  private static void add(Term term, Set<Long> groups) {
    if (term instanceof Continuation receive && receive.site().maySupply()) {
      groups.add(groupOf(receive.author()));
    } else if (term instanceof Message message && message.port().anchor() != null) {
      Name name = message.port().anchor();
      Author owner = name.owner();
      Message.Sender sender = message.sender();
      boolean isOfAnUpgrade =
          sender.author() > owner.serial() && sender.deployer().equals(owner.deployer());
      if (isOfAnUpgrade && !name.published()) {
        groups.add(owner.serial());
      } else if (sender.author() == owner.serial()
          && owner.code().flow().maySupplyAt(sender.at())) {
        groups.add(groupOf(owner));
      }
    }
  }

  private static long groupOf(Author author) {
    return author.code().flow().isUpgrade() ? upgradesBy(author) : author.serial();
  }

  /** No serial is negative. */
  private static long upgradesBy(Author publisher) {
    return ~Alarm.signerOf(publisher.deployer());
  }

  private static TableKey keyOf(long group, Kind kind, long run, long serial) {
    return Part.KEPT.at(group, kind.ordinal(), run, serial);
  }

  private Table table() {
    return pager.table(Pager.MIDWAY);
  }
}
