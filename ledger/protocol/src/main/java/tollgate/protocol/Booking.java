package tollgate.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * A {@link Reference}, and the one payment that it is for. Its event names no payer, so that is
 * told from the amounts. One emitter's references on a payment never add up to more than it.
 *
 * @param from whose payment, or null if the amounts do not tell
 */
public record Booking(Reference reference, @Nullable Hash from) {
  private record Rest(@Nullable Hash from, long amount) {}

  /** Each of the receipt's references once, in their order. */
  public static List<Booking> of(Receipt receipt) {
    return Reference.batchesOf(receipt).stream().flatMap(it -> sharedOut(it).stream()).toList();
  }

  /** Whether an item, the payee's or the payer's, is its payment. */
  public boolean isOn(Item item) {
    Hash payer = item.amount() > 0 ? item.counterparty() : item.purse();
    Hash payee = item.amount() > 0 ? item.purse() : item.counterparty();
    return item.kind() == Item.Kind.PAYMENT
        && item.asset().equals(reference.asset())
        && reference.payee().equals(payee)
        && from != null
        && from.equals(payer);
  }

  /** Places the largest first, for as long as each fits into just one payment. */
  static List<Booking> sharedOut(Reference.Batch batch) {
    List<Reference> references = batch.references();
    List<Booking> bookings = new ArrayList<>();
    references.forEach(it -> bookings.add(new Booking(it, null)));
    PriorityQueue<Rest> rests = new PriorityQueue<>(Comparator.comparingLong(it -> -it.amount));
    batch.payments().forEach(it -> rests.add(new Rest(it.counterparty(), it.amount())));
    List<Integer> largestFirst =
        IntStream.range(0, references.size())
            .boxed()
            .sorted(Comparator.comparingLong(i -> -references.get(i).amount()))
            .toList();
    for (int index : largestFirst) {
      Reference reference = references.get(index);
      Rest most = rests.remove();
      Rest next = rests.peek();
      if (most.amount < reference.amount() || (next != null && next.amount >= reference.amount())) {
        break;
      }
      bookings.set(index, new Booking(reference, most.from));
      rests.add(new Rest(most.from, most.amount - reference.amount()));
    }
    return bookings;
  }
}
