package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Site;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/**
 * The index of the calls that have begun, and may yet lead to an entry that their program tests
 * for. They are filed by author. An upgrade is known by the names of its first version that it
 * holds, so that a look-up in any version finds the calls in all.
 */
public final class Midway {
  private static final Gate IS_KEPT = Gate.since(5);

  private enum Kind {
    /** A task of a short run. */
    SHORT,
    LONG,
    /** A task that waits for room, or for the rest of its run. */
    ASIDE,
    /** A test that has an entry in hand, or its {@code else}. */
    HOLDER
  }

  private static final List<Kind> TASKS = List.of(Kind.SHORT, Kind.LONG, Kind.ASIDE);

  /** An upgrade is left out once so many later ones have receives waiting. */
  private static final int VERSIONS_MAX = 32;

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
    for (long group : groupsOf(task)) {
      table().file(keyOf(group, kindOf(task, run), task.run(), task.serial()), 0, isAdded);
    }
  }

  void file(Continuation parked, boolean isAdded) {
    if (!isKept) {
      return;
    }
    if (parked.site().holdsEntry()) {
      for (long group : groupsOf(parked)) {
        table().file(keyOf(group, Kind.HOLDER, 0, parked.serial()), 0, isAdded);
      }
    }
    for (long first : firstVersionsIn(parked)) {
      // The newest first.
      TableKey key = Part.SOLE.at(first, -parked.author().serial(), parked.serial(), 0);
      table().file(key, 0, isAdded);
    }
  }

  /**
   * Whether one is filed in a test's program, or in another version of it. Two holders do not count
   * for each other, since each may have what the other waits for.
   */
  public boolean hasAnyFor(Continuation test) {
    List<Kind> kinds = test.site().holdsEntry() ? TASKS : List.of(Kind.values());
    return first(groupsAround(test), kinds) != null;
  }

  /** A task of such a call around a contract that a run may not pass: a short run's, or its own. */
  public @Nullable Task firstNotToPass(Continuation contract, long run) {
    SortedSet<Long> groups = groupsAround(contract);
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

  private SortedSet<Long> groupsAround(Continuation receive) {
    SortedSet<Long> groups = groupsOf(receive);
    if (receive.author().code().flow().sharesNames()) {
      List.copyOf(groups).forEach(first -> addUpgradesOf(first, groups));
    }
    return groups;
  }

  /**
   * The ids of a first version's upgrades that have receives waiting, the newest first. It loads
   * none of their programs.
   */
  public List<Hash> upgradesOf(long first, int countMax) {
    List<Hash> ids = new ArrayList<>();
    Table.Entry next = table().first(Part.SOLE.at(first, Long.MIN_VALUE), 1);
    while (next != null && ids.size() < countMax) {
      ids.add(pager.shared().idOfAuthor(-next.key().b()));
      next = table().first(Part.SOLE.at(first, next.key().b() + 1), 1);
    }
    return ids;
  }

  private void addUpgradesOf(long first, Set<Long> groups) {
    Table.Entry next = table().first(Part.SOLE.at(first, Long.MIN_VALUE), 1);
    while (next != null && groups.size() < VERSIONS_MAX) {
      groups.add(-next.key().b());
      next = table().first(Part.SOLE.at(first, next.key().b() + 1), 1);
    }
  }

  private static SortedSet<Long> groupsOf(Continuation receive) {
    SortedSet<Long> groups = firstVersionsIn(receive);
    groups.add(receive.author().serial());
    return groups;
  }

  /** If it is an upgrade's, the publisher's earlier deployments whose private names it has. */
  private static SortedSet<Long> firstVersionsIn(Continuation receive) {
    SortedSet<Long> firsts = new TreeSet<>();
    Author upgrade = receive.author();
    if (upgrade.code().flow().isUpgrade()) {
      receive.ports().forEach(port -> addFirstVersion(port.anchor(), upgrade, firsts));
      receive.values().forEach(value -> addFirstVersion(value, upgrade, firsts));
    }
    return firsts;
  }

  private static void addFirstVersion(@Nullable Value value, Author upgrade, Set<Long> groups) {
    if (value instanceof Name kept
        && !kept.published()
        && kept.owner().serial() < upgrade.serial()
        && kept.owner().deployer().equals(upgrade.deployer())) {
      groups.add(kept.owner().serial());
    }
  }

  private static SortedSet<Long> groupsOf(Task task) {
    SortedSet<Long> groups = new TreeSet<>();
    switch (task.work()) {
      case Task.Start start when maySupply(start) -> {
        groups.add(start.author().serial());
        if (start.author().code().flow().isUpgrade()) {
          start.frame().forEach(value -> addFirstVersion(value, start.author(), groups));
        }
      }
      case Task.Firing firing when !isABeginning(firing) -> add(firing.continuation(), groups);
      case Task.Delivery delivery -> delivery.terms().forEach(term -> add(term, groups));
      default -> {}
    }
    return groups;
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

  private static Kind kindOf(Task task, Run run) {
    if (task.work() instanceof Task.Firing firing
        && firing.messages().isEmpty()
        && firing.continuation().site().holdsEntry()) {
      return Kind.HOLDER;
    }
    if (task.author() == Task.NO_AUTHOR || task.turn() != Task.Turn.USUAL) {
      return Kind.ASIDE;
    }
    return run.standing() == Run.Standing.LONG ? Kind.LONG : Kind.SHORT;
  }

  private static void add(Term term, Set<Long> groups) {
    if (term instanceof Continuation receive && receive.site().maySupply()) {
      groups.addAll(groupsOf(receive));
    } else if (term instanceof Message message && message.port().anchor() != null) {
      Name name = message.port().anchor();
      Author owner = name.owner();
      Message.Sender sender = message.sender();
      boolean isOfAnUpgrade =
          sender.author() > owner.serial() && sender.deployer().equals(owner.deployer());
      boolean maySupply =
          sender.author() == owner.serial()
              ? owner.code().flow().maySupplyAt(sender.at())
              : isOfAnUpgrade && !name.published();
      if (maySupply) {
        groups.add(owner.serial());
      }
    }
  }

  private static TableKey keyOf(long group, Kind kind, long run, long serial) {
    return Part.KEPT.at(group, kind.ordinal(), run, serial);
  }

  private Table table() {
    return pager.table(Pager.MIDWAY);
  }
}
