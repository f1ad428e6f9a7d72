package tollgate.runtime;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.runtime.DueTurns.Due;

/**
 * Keeps timers, upgrades and ends in their places among calls. Each service has a line, and a turn
 * stands in those of all the services that it may call. It waits for the earlier calls there, and
 * whatever is later runs it first.
 *
 * <p>Anyone can set timers without end, so a call spends a bounded effort on the turns before it.
 * If that was not enough and it has waited for them for long, the slowest of its own services
 * leaves its line. It passes the turns of other services once a cut's share for them is spent. A
 * turn that was passed loses its time, so that it shows no service a time which that one has left
 * behind.
 */
final class TurnOrder {
  /** The least that anything waits for slow turns of its own services. */
  static final long PATIENCE_MS = 10_000;

  private final ServiceCut cut;
  private final World world;
  private final DueTurns due;

  /** What one call or turn may spend on the turns before it, and all on those of other services. */
  private final long effortTicks;

  private long othersTicks;

  /** Whether all turns that are due are among those known. */
  private boolean knowsAll;

  TurnOrder(ServiceCut cut, World world, long effortTicks) {
    this.cut = cut;
    this.world = world;
    this.due = new DueTurns(cut, world);
    this.effortTicks = effortTicks;
  }

  /** Looks up the turns that earlier cuts have left, so that no later one goes before them. */
  void begin(long previousMs) {
    long awaitedMs = world.awaitedSinceMs();
    CutTimes times = cut.services.cutTimes;
    boolean hasWaited =
        awaitedMs <= previousMs
            || times.firstFrom(previousMs - PATIENCE_MS, cut.timeMs) < cut.timeMs;
    times.begin(
        previousMs,
        awaitedMs,
        hasWaited && cut.services.agenda.dueAt(previousMs + 1, 0, Agenda.HEAVIEST) != null);
    long ticksMax = cut.ticks() + effortTicks / 2;
    if (hasWaited
        && !cut.services.agenda.visitDueAt(
            previousMs + 1,
            id -> {
              due.renew(id);
              return cut.ticks() < ticksMax;
            })) {
      due.onCrowded();
    }
  }

  /** Call it when the cut's share for turns is spent, or none is left to try. */
  void onShareUsed() {
    knowsAll = cut.services.agenda.dueAt(cut.timeMs, 0, Agenda.HEAVIEST) == null;
    if (!knowsAll) {
      due.onCrowded();
    }
  }

  /** Whether no turn can stand before any call. */
  boolean isClear() {
    return knowsAll && due.isEmpty();
  }

  void onChanged(Hash service) {
    due.onChanged(service);
  }

  /** The time of the first turn that may send to plain contracts, or never. */
  long plainSinceMs() {
    Due first = due.firstIn(List.of(Services.PLAIN_LINE));
    return first == null ? Long.MAX_VALUE : timeOf(first);
  }

  /** Takes a service's next turn, after those before it. Returns false if it has to wait. */
  boolean take(Deployed service, Consumer<Result> results) {
    Due next = due.nextOf(service);
    if (next == null) {
      new Turn(cut, service).take().ifPresent(results);
      return true;
    }
    due.onChanged(service.id());
    if (isAwaited(next) || !runBefore(next, next.dueMs(), results)) {
      return false;
    }
    // Those may have changed it, and it is then taken up afresh.
    return !next.equals(due.nextOf(cut.current(service))) || run(next, results);
  }

  /** Runs the turns that come before a call of some time. Returns false if it has to wait. */
  boolean runBefore(List<Hash> lines, long timeMs, boolean hasTime, Consumer<Result> results) {
    Due call = new Due(timeMs, Long.MAX_VALUE, Hash.ZERO, lines);
    return hasTime ? runBefore(call, timeMs, results) : firstBefore(call) == null;
  }

  private boolean runBefore(Due later, long sinceMs, Consumer<Result> results) {
    Map<Hash, Long> ticksByService = new LinkedHashMap<>();
    long ownTicks = 0;
    for (Due next = firstToRunBefore(later); next != null; next = firstToRunBefore(later)) {
      boolean isOwn = later.lines().contains(next.service());
      if (!isOwn && othersTicks >= effortTicks) {
        due.pass(next.service());
        continue;
      }
      if (ownTicks >= effortTicks) {
        Hash slowest =
            Collections.max(ticksByService.entrySet(), Map.Entry.comparingByValue()).getKey();
        if (!isPatientWith(slowest, sinceMs)) {
          putAside(slowest);
        }
      }
      if (ownTicks >= effortTicks || isAwaited(next) || cut.hasFullReceipt()) {
        return false;
      }
      long start = cut.ticks();
      if (!run(next, results)) {
        if (isOwn && isPatientWith(next.service(), sinceMs)) {
          return false;
        }
        due.pass(next.service());
      }
      long ticks = cut.ticks() - start;
      if (isOwn) {
        ownTicks += ticks;
        ticksByService.merge(next.service(), ticks, Long::sum);
      } else {
        othersTicks += ticks;
      }
    }
    return true;
  }

  /** Time that one spent behind other calls does not count, or strangers could use it up. */
  private boolean isPatientWith(Hash slow, long sinceMs) {
    long stalledMs = new Stalls(cut.services.records).note(slow, cut.height, cut.timeMs);
    return cut.timeMs - Math.max(sinceMs, stalledMs) < PATIENCE_MS;
  }

  /** It gets a {@link HeldClock}, and so holds nothing back until it has caught up. */
  private void putAside(Hash slowest) {
    Due next = due.renew(slowest);
    if (next != null) {
      new HeldClock(serviceOf(next).state(), cut.timeMs).stopAt(timeOf(next));
      due.onChanged(slowest);
    }
  }

  /** One that stands before it, or before such a one, and that no other stands before. */
  private @Nullable Due firstToRunBefore(Due later) {
    Due first = null;
    for (Due next = firstBefore(later); next != null; next = firstBefore(next)) {
      first = next;
    }
    return first;
  }

  private @Nullable Due firstBefore(Due later) {
    Due first = due.firstIn(later.lines());
    return first != null && DueTurns.IN_ORDER.compare(first, later) < 0 ? first : null;
  }

  private boolean isAwaited(Due turn) {
    return awaitedMs(turn) < turn.placeMs();
  }

  private long awaitedMs(Due turn) {
    long sinceMs = Long.MAX_VALUE;
    for (Hash line : turn.lines()) {
      sinceMs = Math.min(sinceMs, world.awaitedSinceMs(line));
    }
    return sinceMs;
  }

  private long timeOf(Due turn) {
    long firstCutMs = cut.services.cutTimes.firstFrom(turn.placeMs(), cut.timeMs);
    return Math.min(firstCutMs, Math.max(turn.placeMs(), awaitedMs(turn)));
  }

  private Deployed serviceOf(Due turn) {
    return Objects.requireNonNull(cut.services.catalog.find(turn.service()));
  }

  private boolean run(Due turn, Consumer<Result> results) {
    Deployed service = serviceOf(turn);
    if (cut.mustWaitToSend(service)) {
      due.onCrowded();
      return false;
    }
    cut.at(timeOf(turn), turn.lines(), () -> new Turn(cut, service).take()).ifPresent(results);
    due.onChanged(turn.service());
    return true;
  }
}
