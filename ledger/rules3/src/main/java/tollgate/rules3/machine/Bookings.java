package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.rules3.machine.state.State;

/**
 * Sells room and places for purses to one cut's deployments, before any of them runs. Prices come
 * from the state before the cut. Both are free until they are crowded.
 */
public final class Bookings {
  /** Whether a booking can be had. */
  public enum Answer {
    FITS,
    /** Others in this cut have taken what there is at this price. */
    NOT_YET,
    NO_ROOM,
    NO_PURSES,
    OVER_FEE_MAX,
    OVER_DEPOSIT_MAX
  }

  /** A token has no unit but the supply, so the base price of a byte is this power of 2 of it. */
  private static final int SUPPLY_TO_BYTE_PRICE_BITS = 44;

  /** A fee is for ever, and a deposit is not, so a purse costs about five times its bytes. */
  private static final long PURSE_PRICE_BYTES = 256;

  /**
   * Small bookings have a step of each cut to themselves. Room that is booked and not used is free
   * again after the cut, so a few large ones could otherwise delay every auction, for nothing.
   */
  private static final int SMALL_BYTES_MAX = 128 * 1024;

  private final State state;
  private final Budget budget;
  private final Homes homes;
  private final Tariff roomTariff;
  private final Tariff purseTariff;
  private final long bytePrice;
  private final long keptBytes;
  private final long keptProgramBytes;
  private final Set<Hash> bookedPrograms = new HashSet<>();
  private final Set<Hash> bookedPurses = new HashSet<>();
  private long bookedBytes;
  private long bookedProgramBytes;
  private long bookedPlaces;

  Bookings(State state, Budget budget, Homes homes, long supply) {
    this.state = state;
    this.budget = budget;
    this.homes = homes;
    this.roomTariff = budget.roomTariff();
    this.purseTariff = budget.purseTariff();
    this.bytePrice = Math.max(1, supply >> SUPPLY_TO_BYTE_PRICE_BITS);
    this.keptBytes = state.occupancy().totalBytes();
    this.keptProgramBytes = state.occupancy().programBytes();
  }

  public Booking price(Need need) {
    boolean isCrowded = arePursesCrowded(need);
    if (!isCrowded && !need.keeps()) {
      return new Booking(need, 0, List.of(), 0, List.of());
    }
    List<Hash> newPurses = isCrowded ? homes.newAmong(need.payees()) : List.of();
    long multiple = purseTariff.multiple(homes.purses() + newPurses.size());
    long fee = newPurses.size() * PURSE_PRICE_BYTES * bytePrice * Math.max(1, multiple);
    if (!need.keeps()) {
      return new Booking(need, 0, newPurses, fee, List.of());
    }
    List<Hash> parties = new ArrayList<>(need.parties());
    if (isCrowded) {
      parties.removeAll(homes.newAmong(parties));
    }
    List<Hash> pinned = Stream.concat(need.payees().stream(), parties.stream()).distinct().toList();
    return new Booking(need, deposit(need), newPurses, fee, pinned);
  }

  /** Looks at a booking beside those that this cut has {@linkplain #take taken}. */
  public Answer examine(Booking booking) {
    Need need = booking.need();
    if (need.isNothing()) {
      return Answer.FITS;
    }
    if (need.keeps()
        && (bytesWith(need) > roomTariff.full() || need.floorBytes() > budget.floorBytesMax())) {
      return Answer.NO_ROOM;
    }
    long places = places(booking);
    if (places > 0 && homes.purses() + places > purseTariff.full()) {
      return Answer.NO_PURSES;
    }
    if (booking.fee() > need.feeMax()) {
      return Answer.OVER_FEE_MAX;
    }
    if (booking.deposit() > need.depositMax()) {
      return Answer.OVER_DEPOSIT_MAX;
    }
    boolean fitsPurses =
        places == 0
            || (homes.purses() + bookedPlaces + places
                    <= purseTariff.cutLimit(homes.purses() + places, 1)
                // In the next cut that purse exists, and costs nothing.
                && Collections.disjoint(bookedPurses, booking.newPurses()));
    return fitsPurses && (!need.keeps() || fitsRoom(need)) ? Answer.FITS : Answer.NOT_YET;
  }

  /** Whether a call to a name must wait, since it would queue and queues have used up the room. */
  public boolean mustWaitFor(Publication callee) {
    return keptBytes > (roomTariff.full() + budget.roomBytes()) / 2
        && state.agenda().nextTask(callee.owner()) != null;
  }

  public void take(Booking booking) {
    Need need = booking.need();
    if (need.isNothing()) {
      return;
    }
    if (need.keeps()) {
      long programBytes = unbookedProgramBytes(need);
      bookedBytes += need.ownBytes() + programBytes;
      bookedProgramBytes += programBytes;
      bookedPrograms.add(need.program().hash());
    }
    bookedPlaces += places(booking);
    bookedPurses.addAll(booking.newPurses());
    homes.open(need.keeps() ? booking.pinned() : need.payees());
  }

  Homes homes() {
    return homes;
  }

  long bookedBytes() {
    return bookedBytes;
  }

  /**
   * Each pays for its program even if it is shared, or a second deployment would keep it there for
   * nothing. Large programs past their quarter pay the most, so a flood of them leaves the rest
   * alone.
   */
  private long deposit(Need need) {
    long multiple =
        isPastQuarter(need, absentProgramBytes(need))
            ? Tariff.MULTIPLE_MAX
            : roomTariff.multiple(bytesWith(need));
    // What is too large to fit is refused, and its price must not overflow first.
    long bytes = Math.min(need.ownBytes() + need.programBytes(), budget.roomBytes());
    return bytes * bytePrice * multiple;
  }

  private boolean fitsRoom(Need need) {
    long programBytes = unbookedProgramBytes(need);
    boolean isPricedTooLow =
        programBytes > 0
            && isPastQuarter(need, bookedProgramBytes + programBytes)
            && !isPastQuarter(need, programBytes);
    long bytes = need.ownBytes() + programBytes;
    return !isPricedTooLow
        && keptBytes + bookedBytes + bytes
            <= roomTariff.cutLimit(bytesWith(need), bytes <= SMALL_BYTES_MAX ? 2 : 1);
  }

  private boolean isPastQuarter(Need need, long moreProgramBytes) {
    return need.programBytes() > Room.SMALL_PROGRAM_BYTES_MAX
        && moreProgramBytes > 0
        && keptProgramBytes + moreProgramBytes > budget.programBytesMax();
  }

  private long bytesWith(Need need) {
    return keptBytes + need.ownBytes() + absentProgramBytes(need);
  }

  private long absentProgramBytes(Need need) {
    return state.occupancy().code(need.program().hash()) == null ? need.programBytes() : 0;
  }

  private long unbookedProgramBytes(Need need) {
    return bookedPrograms.contains(need.program().hash()) ? 0 : absentProgramBytes(need);
  }

  /** A look-up misses the cache, so until the ledger is crowded every address is taken as new. */
  private long places(Booking booking) {
    Need need = booking.need();
    return arePursesCrowded(need) ? booking.newPurses().size() : addresses(need);
  }

  /**
   * Homes and pins count here, since they can become purses. They raise no price and refuse no one,
   * since anyone can make many for the price of room alone.
   */
  private boolean arePursesCrowded(Need need) {
    return homes.count() + addresses(need) > purseTariff.free();
  }

  private static int addresses(Need need) {
    return need.payees().size() + need.parties().size();
  }
}
