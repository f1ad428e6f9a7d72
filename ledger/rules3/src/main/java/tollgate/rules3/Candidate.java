package tollgate.rules3;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.merge.Claim;
import tollgate.merge.Demand;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Surcharge;
import tollgate.rules3.machine.Booking;
import tollgate.rules3.machine.Bookings;
import tollgate.rules3.machine.Need;

/**
 * A deployment before the merge.
 *
 * @param booking its need at this cut's prices
 * @param sinceMs the time of the cut that brought it
 * @param origin absent if that was an earlier cut
 */
record Candidate(
    Call call,
    Need need,
    Booking booking,
    Demand demand,
    long cutsWaited,
    long sinceMs,
    @Nullable Origin origin)
    implements Claim {
  // A delayed candidate is examined again in every cut and pays nothing, so each thing to look up
  // takes room in the queue as well.
  private static final int LOOKUP_BYTES = 2048;
  private static final int LOOKUPS_PER_OPEN_NAME = 8;

  // It waits decoded, which takes up to 36 times its bytes.
  private static final int DECODED_BYTES = 16;

  record Origin(int lane, Authorized entry) {}

  /** One that arrives in the cut which these bookings are for. */
  static Candidate of(Call call, long sinceMs, @Nullable Origin origin, Bookings bookings) {
    return priced(call, needOf(call), 0, sinceMs, origin, bookings);
  }

  static Need needOf(Call call) {
    return Need.of(call.instance(), call.parties().caller());
  }

  static Candidate priced(
      Call call,
      Need need,
      long cutsWaited,
      long sinceMs,
      @Nullable Origin origin,
      Bookings bookings) {
    Booking booking = bookings.price(need);
    List<Amount> demand = call.demand();
    if (booking.tokens() > 0) {
      demand = new ArrayList<>(demand);
      demand.add(new Amount(call.parties().payer(), booking.tokens()));
    }
    return new Candidate(call, need, booking, Demand.of(demand), cutsWaited, sinceMs, origin);
  }

  Surcharge surcharge() {
    return booking.tokens() == 0 ? Surcharge.NONE : new Surcharge(booking.deposit(), booking.fee());
  }

  @Override
  public Hash id() {
    return call.id();
  }

  @Override
  public long untilMs() {
    return call.intent().window().untilMs();
  }

  @Override
  public int sizeBytes() {
    int opens = call.program().program().header().opens().size();
    int lookups = demand.size() + call.intent().imports().size() + LOOKUPS_PER_OPEN_NAME * opens;
    return LOOKUP_BYTES * lookups
        + DECODED_BYTES * (call.intent().arguments().length() + call.program().bytes().length);
  }
}
