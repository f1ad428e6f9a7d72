package tollgate.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.state.store.RecordKind;

/**
 * Brings what rules 8 left in the queue into its lines. Each keeps the time that it came at for its
 * place, and so is in time for the same deadlines. But later calls may have passed it, so its
 * {@code now()} is that of the last cut of rules 8.
 */
final class Adoption {
  private static final Hash TIME_KEY = Hash.ofText("the queue's adoption");

  private Adoption() {}

  /** It finds nothing to do after the first cut of rules 9. */
  static void adoptQueue(Books books, Pricing pricing, long lastMs) {
    FinalQueue queue = books.queue();
    List<FinalQueue.Place> places = queue.withoutTickets();
    if (places.isEmpty()) {
      return;
    }
    books.store().put(RecordKind.SWITCH, TIME_KEY, new Encoder().nat(lastMs).toArray());
    Touches touches = new Touches(books);
    Tickets tickets = new Tickets(books, pricing.imports());
    Map<Hash, VerifiedProgram> programs = new HashMap<>();
    for (FinalQueue.Place place : places) {
      VerifiedProgram program = programs.computeIfAbsent(place.program(), queue::program);
      Call call = Call.of(queue.intentAt(place), program).orThrow();
      queue.change(call, touches.ownLinesOf(call), tickets.adopted(call));
    }
  }

  /** That of the last cut of rules 8, or 0 if nothing was queued then. */
  static long timeMs(Books books) {
    byte[] record = books.store().get(RecordKind.SWITCH, TIME_KEY);
    return record == null ? 0 : new Decoder(record).nat();
  }
}
