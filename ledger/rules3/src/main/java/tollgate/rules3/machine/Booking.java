package tollgate.rules3.machine;

import java.util.List;
import tollgate.codec.Hash;

/**
 * A need with its price in one cut. The payer is debited both sums on top of the proved demand.
 *
 * @param deposit held for the room, until the deployment keeps nothing or the room has emptied
 * @param newPurses the payees that have no purse in a crowded ledger, and are given one at once
 * @param fee what those cost in all. Each gets one token of it, and no one gets the rest
 * @param pinned the addresses that keep their places for as long as the reservation lasts
 */
public record Booking(Need need, long deposit, List<Hash> newPurses, long fee, List<Hash> pinned) {
  /** Where fees go. It is the hash of no policy, so no one can spend it. */
  public static final Hash NO_ONE = Hash.ZERO;

  public long tokens() {
    return deposit + fee;
  }
}
