package tollgate.state;

import java.util.List;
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
  /** Trials are free to their payers, so a cut begins none after so much of them. */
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
      return Ruling.Plain.ACCEPT;
    }
    long lackingUnits = units - freeUnits - setAsideUnits;
    if (Need.mayBeAWayOut(candidate.call().instance(), Pricing.mayStay(candidate))) {
      Ruling ruling =
          lackingUnits <= 0
              ? Ruling.Plain.DELAY
              : tryOut(candidate, lineup, Math.max(0, freeUnits));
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
    } else if (books.has(Reserves.ARE_KEPT) && !candidate.call().isDirect()) {
      pricing.setAside(roomOf(candidate));
    }
  }

  /** Whether an accepted candidate is to run first, and not in its place. */
  boolean isWayOut(Candidate candidate) {
    return tried != null && tried.id().equals(candidate.id());
  }

  /**
   * The cut's way out, if it has one among these rulings. That is tried again, since it may read
   * views that the cut's direct calls have changed, and its ruling becomes a refusal if it fails.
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

  /** Only one can run first, so the others wait for a later cut. */
  private Ruling tryOut(Candidate candidate, @Nullable Lineup lineup, long freeUnits) {
    if (hasWayOut
        || ticks >= TRIAL_TICKS_MAX
        || (lineup != null
            && Math.min(lineup.firstPlainMs(), books.machine().promptSinceMs())
                < lineup.timeOf(candidate))) {
      return Ruling.Plain.DELAY;
    }
    Accepted call = candidate.accepted(idOf.apply(candidate), pricing.imports());
    if (lineup != null) {
      direct.backdate(call.id(), lineup.timeOf(candidate));
    } else if (!books.has(Clock.KEEPS_ORDER)
        && new Deadlines(books, pricing.imports()).haveComeFor(candidate, timeMs)) {
      direct.backdate(call.id(), candidate.waited().sinceMs());
    }
    WayOut.Trial trial = trialOf(new WayOut(call, freeUnits));
    if (trial.verdict() == WayOut.Verdict.FITS) {
      tried = candidate;
      wayOut = new WayOut(call, trial.units());
      return Ruling.Plain.ACCEPT;
    }
    boolean mayWait = timeMs - candidate.waited().sinceMs() < HELD_UP_MS_MAX;
    return trial.verdict() == WayOut.Verdict.HELD_UP && mayWait
        ? Ruling.Plain.DELAY
        : refusalOf(candidate);
  }

  private WayOut.Trial trialOf(WayOut call) {
    WayOut.Trial trial = books.machine().tryOut(height, timeMs, call, direct.purses());
    ticks += TRIAL_TICKS + trial.ticks();
    return trial;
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
