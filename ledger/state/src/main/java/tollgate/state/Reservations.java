package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.Accepted;
import tollgate.machine.Clock;
import tollgate.machine.Need;
import tollgate.machine.WayOut;
import tollgate.machine.state.Reserves;
import tollgate.merge.Ruling;

/**
 * Treats room as fuel, for one cut: a plain deployment is accepted only if all that it could keep
 * can be set aside for it. A call that does not fit may still be a {@link WayOut}.
 */
final class Reservations {
  /** Trials are free to their payers, so a busy cut begins none after so much of them. */
  private static final long TRIAL_TICKS_MAX = 500_000;

  /** Finding and loading what a trial needs, and undoing it. */
  private static final long TRIAL_TICKS = 8_000;

  private static final long HELD_UP_MS_MAX = 10_000;

  private final Books books;
  private final Pricing pricing;
  private final DirectCalls direct;
  private final Function<Candidate, Hash> idOf;
  private final long height;
  private final long timeMs;
  private final Set<Hash> onTrial = new HashSet<>();
  private long ticks;

  /** Negative until it is needed. */
  private long runningUnits = -1;

  /** The last candidate to pass its trial, and how. */
  private @Nullable Candidate tried;

  private @Nullable WayOut wayOut;
  private boolean hasWayOut;

  /**
   * @param idOf the id that a candidate is to run under
   */
  Reservations(
      Books books,
      Pricing pricing,
      DirectCalls direct,
      Function<Candidate, Hash> idOf,
      long height,
      long timeMs) {
    this.books = books;
    this.pricing = pricing;
    this.direct = direct;
    this.idOf = idOf;
    this.height = height;
    this.timeMs = timeMs;
  }

  /** The work of this cut's trials. */
  long ticks() {
    return ticks;
  }

  /** Rules on a plain candidate that is within its limit by itself, given the ruling for a wait. */
  Ruling examine(Candidate candidate, @Nullable Lineup lineup, Function<Reason, Ruling> waitFor) {
    long units = roomOf(candidate);
    long freeUnits = Math.floorDiv(pricing.freeBytes(), Tariff.UNIT_BYTES);
    long setAsideUnits = pricing.setAsideUnits();
    if (units == 0 || (units <= freeUnits && isWithinItsLimit(candidate, setAsideUnits))) {
      boolean mustWait = lineup != null && lineup.isBehindATrial(candidate);
      return mustWait ? waitFor.apply(Reason.TURN) : Ruling.Plain.ACCEPT;
    }
    long lackingUnits = units - freeUnits - setAsideUnits;
    if (Need.mayBeAWayOut(candidate.call().instance(), Pricing.mayStay(candidate))) {
      if (lackingUnits <= 0) {
        return waitFor.apply(Reason.TIME);
      }
      Ruling ruling =
          lineup == null
              ? tryOut(candidate, Math.max(0, freeUnits))
              : acceptOnTrial(candidate, lineup);
      return ruling == Ruling.Plain.DELAY ? waitFor.apply(Reason.TIME) : ruling;
    }
    if (lackingUnits > runningUnits() || !isWithinItsLimit(candidate, 0)) {
      return refusalOf(candidate);
    }
    boolean isBrief = lackingUnits <= 0 || books.machine().promptSinceMs() != Long.MAX_VALUE;
    return waitFor.apply(isBrief ? Reason.TIME : Reason.ROOM);
  }

  /** Running deployments do not count here, or one vast deposit would shut all new programs out. */
  private boolean isWithinItsLimit(Candidate candidate, long moreUnits) {
    long reservedUnits = books.machine().reservedUnits();
    return pricing.fits(candidate, moreUnits + reservedUnits)
        || pricing.fits(candidate, moreUnits + Math.max(0, reservedUnits - runningUnits()));
  }

  void onAccepted(Candidate candidate) {
    if (wayOut != null && isWayOut(candidate)) {
      hasWayOut = true;
      pricing.setAside(wayOut.freeUnits());
    } else if (books.has(Reserves.ARE_KEPT)
        && !candidate.call().isDirect()
        && !isWayOut(candidate)) {
      pricing.setAside(roomOf(candidate));
    }
  }

  /** Whether an accepted candidate is to run first, and not in its place. */
  boolean isWayOut(Candidate candidate) {
    return (tried != null && tried.id().equals(candidate.id()))
        || (!onTrial.isEmpty() && onTrial.contains(candidate.id()));
  }

  /**
   * Under rules 8: the cut's way out, if it has one among these rulings. That is tried again, since
   * it may read views that the cut's direct calls have changed, and its ruling becomes a refusal if
   * it fails.
   */
  @Nullable WayOut confirm(List<Candidate> order, List<Ruling> rulings) {
    for (int position = 0; hasWayOut && wayOut != null && position < rulings.size(); position++) {
      if (rulings.get(position) == Ruling.Plain.ACCEPT && isWayOut(order.get(position))) {
        if (trialOf(wayOut).verdict() == WayOut.Verdict.FITS) {
          return wayOut;
        }
        rulings.set(position, refusalOf(order.get(position)));
      }
    }
    return null;
  }

  /**
   * It will run before the cut's other plain deployments, so none of an earlier time may be left.
   */
  private Ruling acceptOnTrial(Candidate candidate, Lineup lineup) {
    if (Math.min(lineup.firstPlainMs(), books.machine().promptSinceMs())
        < lineup.timeOf(candidate)) {
      return Ruling.Plain.DELAY;
    }
    onTrial.add(candidate.id());
    return Ruling.Plain.ACCEPT;
  }

  /**
   * Tries the calls that the merge accepted on trial, in their order, once the direct calls have
   * run. Returns those that are to run, if only to pay for a long trial that they have failed. Any
   * that it has not refused either must wait.
   *
   * @param idleTicks what the cut has left. Trials get half, since those that pass run again
   */
  List<WayOut> tryAll(
      List<Candidate> candidates, long idleTicks, BiConsumer<Candidate, Ruling> refuse) {
    long ticksMax = Math.max(TRIAL_TICKS_MAX, idleTicks / 2);
    List<Candidate> pending = new ArrayList<>(candidates);
    List<Accepted> calls = new ArrayList<>();
    pending.forEach(it -> calls.add(it.accepted(it.id(), pricing.imports())));
    List<WayOut> passed = new ArrayList<>();
    Map<Hash, WayOut> toRun = new HashMap<>();
    while (passed.size() < calls.size() && ticks < ticksMax) {
      passed.clear();
      List<WayOut.Trial> trials = trialsOf(calls, direct.unitsLeft(), true);
      for (WayOut.Trial trial : trials) {
        if (trial.verdict() == WayOut.Verdict.FITS) {
          passed.add(new WayOut(calls.get(passed.size()), trial.units()));
        }
      }
      if (passed.size() == trials.size() || mayWait(pending.get(passed.size()), trials.getLast())) {
        break;
      }
      Candidate failed = pending.remove(passed.size());
      Accepted call = calls.remove(passed.size());
      if (trials.getLast().owedSteps() > 0) {
        toRun.put(call.id(), new WayOut(call, 0, trials.getLast().owedSteps()));
      } else {
        refuse.accept(failed, refusalOf(failed));
      }
    }
    passed.forEach(it -> toRun.put(it.call().id(), it));
    return candidates.stream().map(it -> toRun.get(it.id())).filter(Objects::nonNull).toList();
  }

  /** For a dry run, and the merge of rules 8. Only one can run first, so the others wait. */
  private Ruling tryOut(Candidate candidate, long freeUnits) {
    if (hasWayOut || ticks >= TRIAL_TICKS_MAX) {
      return Ruling.Plain.DELAY;
    }
    Accepted call = candidate.accepted(idOf.apply(candidate), pricing.imports());
    if (!books.has(Clock.KEEPS_ORDER)
        && new Deadlines(books, pricing.imports()).haveComeFor(candidate, timeMs)) {
      direct.backdate(call.id(), candidate.waited().sinceMs());
    }
    WayOut.Trial trial = trialOf(new WayOut(call, freeUnits));
    if (trial.verdict() == WayOut.Verdict.FITS) {
      tried = candidate;
      wayOut = new WayOut(call, trial.units());
      return Ruling.Plain.ACCEPT;
    }
    return mayWait(candidate, trial) ? Ruling.Plain.DELAY : refusalOf(candidate);
  }

  private boolean mayWait(Candidate candidate, WayOut.Trial failed) {
    return failed.verdict() == WayOut.Verdict.HELD_UP
        && timeMs - candidate.waited().sinceMs() < HELD_UP_MS_MAX;
  }

  private WayOut.Trial trialOf(WayOut call) {
    return trialsOf(List.of(call.call()), call.freeUnits(), false).getFirst();
  }

  private List<WayOut.Trial> trialsOf(List<Accepted> calls, long freeUnits, boolean heedsTimers) {
    List<WayOut.Trial> trials =
        books
            .machine()
            .tryOut(
                height, timeMs, calls, freeUnits, TRIAL_TICKS_MAX, heedsTimers, direct.purses());
    ticks += TRIAL_TICKS + trials.stream().mapToLong(WayOut.Trial::ticks).sum();
    return trials;
  }

  /** What running deployments may soon give back. */
  private long runningUnits() {
    if (runningUnits < 0) {
      runningUnits = books.machine().unusedUnits(Tariff.units(Tariff.CAPACITY_BYTES_MAX));
    }
    return runningUnits;
  }

  private static long roomOf(Candidate candidate) {
    return Need.roomOf(candidate.call().instance(), candidate.deposit());
  }

  private Ruling refusalOf(Candidate candidate) {
    return new Ruling.Refuse(pricing.noRoomFor(candidate));
  }
}
