package tollgate.runtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * The services that one cut knows to have a turn due, filed in every line that the turn touches.
 */
final class DueTurns {
  /** Reading when a service's turn is, or finding the first in a line. */
  private static final int LOOK_TICKS = 40;

  /**
   * A service's next turn.
   *
   * @param placeMs it comes after the calls of earlier times, and before the others. It is later
   *     than {@code dueMs} if something may have passed the turn
   */
  record Due(long placeMs, long dueMs, Hash service, List<Hash> lines) {}

  /** What the records say of a service's next turn. */
  private record Stored(long dueMs, boolean hasLeftItsLine, List<Hash> lines) {}

  static final Comparator<Due> IN_ORDER =
      Comparator.comparingLong(Due::placeMs)
          .thenComparingLong(Due::dueMs)
          .thenComparing(Due::service);

  private final ServiceCut cut;
  private final World world;
  private final Map<Hash, Due> byService = new HashMap<>();
  private final Map<Hash, NavigableSet<Due>> byLine = new HashMap<>();
  private final Set<Hash> seen = new HashSet<>();
  private final Set<Hash> changed = new LinkedHashSet<>();
  private final Set<Hash> passed = new HashSet<>();
  private long crowdedMs;

  // The last reading, since each turn is asked about four times before it runs.
  private @Nullable Stored read;
  private @Nullable Hash readService;
  private long readAtVersion;

  DueTurns(ServiceCut cut, World world) {
    this.cut = cut;
    this.world = world;
    this.crowdedMs = cut.services.cutTimes.crowdedMs();
  }

  boolean isEmpty() {
    return byService.isEmpty() && changed.isEmpty();
  }

  /** Its next turn may be another now. */
  void onChanged(Hash service) {
    changed.add(service);
  }

  /**
   * Some turn that is due holds nothing back, so none may be given an earlier time than this cut's.
   */
  void onCrowded() {
    if (crowdedMs < cut.timeMs) {
      crowdedMs = cut.timeMs;
      cut.services.cutTimes.setCrowdedMs(crowdedMs);
    }
  }

  /** Lets the rest of this cut go before a service's turns. */
  void pass(Hash service) {
    onCrowded();
    passed.add(service);
    remove(service);
  }

  /** The first that touches any of some lines. */
  @Nullable Due firstIn(List<Hash> lines) {
    for (Hash line : lines) {
      if (!seen.contains(line) && !line.equals(Services.PLAIN_LINE)) {
        changed.add(line);
      }
    }
    changed.forEach(this::renew);
    changed.clear();
    Due first = null;
    for (Hash line : lines) {
      Due next = firstIn(line);
      first = first == null || (next != null && IN_ORDER.compare(next, first) < 0) ? next : first;
    }
    return first;
  }

  /** Its place is worked out again, since that moves on as calls run. */
  private @Nullable Due firstIn(Hash line) {
    for (NavigableSet<Due> turns = byLine.get(line); turns != null && !turns.isEmpty(); ) {
      Due first = turns.first();
      if (first.equals(renew(first.service()))) {
        return first;
      }
    }
    return null;
  }

  /** Files a service's next turn, if that is due, and returns it. */
  @Nullable Due renew(Hash id) {
    cut.count(LOOK_TICKS);
    seen.add(id);
    boolean mayBeDue = !passed.contains(id) && cut.services.catalog.turnMsOf(id) <= cut.timeMs + 1;
    Deployed service = mayBeDue ? cut.services.catalog.find(id) : null;
    Due due = service == null || service.hasLeftItsLine(cut.timeMs) ? null : nextOf(service);
    if (due != null && due.placeMs() > cut.timeMs) {
      due = null;
    }
    if (!Objects.equals(due, byService.get(id))) {
      remove(id);
      if (due != null) {
        add(due);
      }
    }
    return due;
  }

  /**
   * Absent unless the service has code to run whose time has come, and that has not been put off.
   */
  @Nullable Due nextOf(Deployed service) {
    long version = cut.services.records.version();
    if (version != readAtVersion || !service.id().equals(readService)) {
      read = read(service);
      readService = service.id();
      readAtVersion = version;
    }
    Stored turn = read;
    if (turn == null) {
      return null;
    }
    // Whatever touches a service looks at its own turns, so only a turn that reaches out is passed.
    long unseenMs = turn.lines().size() > 1 ? crowdedMs : 0;
    long passedMs = turn.hasLeftItsLine() ? cut.timeMs : unseenMs;
    // What waits for the service itself has held all that it touches.
    long placeMs = Math.max(turn.dueMs(), Math.min(passedMs, world.awaitedSinceMs(service.id())));
    return new Due(placeMs, turn.dueMs(), service.id(), turn.lines());
  }

  private @Nullable Stored read(Deployed service) {
    if (Agenda.turnMsOf(service.state()) > cut.timeMs + 1 || service.isWindingUp()) {
      return null;
    }
    return new Stored(
        service.placeMs(), service.hasLeftItsLine(cut.timeMs), cut.services.linesOf(service.id()));
  }

  private void add(Due due) {
    byService.put(due.service(), due);
    due.lines()
        .forEach(line -> byLine.computeIfAbsent(line, _ -> new TreeSet<>(IN_ORDER)).add(due));
    cut.count((long) LOOK_TICKS * due.lines().size());
  }

  private void remove(Hash service) {
    Due old = byService.remove(service);
    if (old != null) {
      old.lines().forEach(line -> Objects.requireNonNull(byLine.get(line)).remove(old));
    }
  }
}
