package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.value.Author;
import tollgate.machine.value.Stack;
import tollgate.rules3.machine.state.Keeper;
import tollgate.rules3.machine.state.Occupancy;
import tollgate.rules3.machine.state.State;
import tollgate.rules3.machine.state.Term;

/** Honours one cut's bookings, and gives back the deposits that are no longer due. */
final class Reservations {
  /** How many deposits go home in one cut because the room has emptied. */
  static final int REFUNDS_MAX = 64;

  private record Booked(Author author, Booking booking, Stack deposit) {}

  private final State state;
  private final Books books;

  /** Most keep nothing by the end of the cut, and are never stored. */
  private final List<Booked> booked = new ArrayList<>();

  Reservations(State state, Books books) {
    this.state = state;
    this.books = books;
  }

  /** Opens a deployment's new purses, and sets its room aside. Its run is being served. */
  void begin(Author author, Hash payer, Booking booking) {
    if (booking.fee() > 0) {
      for (Hash purse : booking.newPurses()) {
        books.deposit(Stack.of(author.id(), payer, 1), purse);
      }
      long rest = booking.fee() - booking.newPurses().size();
      books.deposit(Stack.of(author.id(), payer, rest), Booking.NO_ONE);
    }
    if (booking.need().keeps()) {
      state.occupancy().admit(author, booking.need().floorBytes());
      booked.add(new Booked(author, booking, Stack.of(author.id(), payer, booking.deposit())));
    }
  }

  /** Call it once the cut's terms are stored, since only then is it known who still keeps any. */
  void settle(Budget budget) {
    Occupancy occupancy = state.occupancy();
    for (Term.Reservation ended : occupancy.takeVacated()) {
      state.remove(ended);
      end(ended);
    }
    for (Booked each : booked) {
      if (occupancy.isLive(each.author().serial())) {
        state.add(reservation(each));
      } else if (occupancy.lodgedBytes(each.author().serial()) > 0) {
        end(reservation(each));
      } else {
        refund(each.author().id(), each.deposit());
      }
    }
    // A program that never retires would otherwise pay for ever for a flood that has passed.
    if (occupancy.totalBytes() <= budget.roomBytes() / 2) {
      for (Term.Reservation paid : state.reserved().oldestWithDeposits(REFUNDS_MAX)) {
        state.remove(paid);
        state.add(paid.withoutDeposit());
        refund(paid.deployment(), paid.fuel());
      }
    }
  }

  /** Were lodgings to hold none of the deposit, they could fill the priced room for nothing. */
  private void end(Term.Reservation ended) {
    long lodgedBytes = state.occupancy().lodgedBytes(ended.tenant().author());
    Term.Reservation rest = ended.forLodgings(lodgedBytes);
    if (lodgedBytes > 0) {
      state.add(rest);
    }
    refund(ended.deployment(), ended.fuel().split(rest.tokens()).rest());
  }

  private Term.Reservation reservation(Booked booked) {
    Author author = booked.author();
    return new Term.Reservation(
        state.takeSerial(),
        Keeper.of(author),
        author.id(),
        author.code().program().hash(),
        booked.booking().need().floorBytes(),
        booked.booking().pinned(),
        booked.deposit());
  }

  private void refund(Hash deployment, Stack deposit) {
    if (deposit.tokens() > 0) {
      books.turnTo(deployment);
      books.sendHome(deposit);
    }
  }
}
