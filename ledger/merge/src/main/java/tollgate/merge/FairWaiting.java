package tollgate.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import tollgate.codec.Hash;
import tollgate.protocol.Refusal;

/**
 * Shares the room for claims that wait for the ledger, which anyone can make for nothing. Each
 * payer gets a portion before any gets another, and within a round the newest claims come first. An
 * honest claim waits for a few cuts, so a flood from many payers has to be renewed that often.
 */
final class FairWaiting {
  static final int PORTION_BYTES = 32 << 10;

  private record Waiter(int position, Claim claim, long round) {}

  private final List<Waiter> waiters = new ArrayList<>();

  /** Takes every claim for now. They come in merge order, so the oldest is first. */
  boolean add(int position, Claim claim) {
    return waiters.add(new Waiter(position, claim, 0));
  }

  /** Gives the position of each claim that has no room, with its refusal. */
  void turnAway(ObjIntConsumer<Ruling> refused) {
    Map<Hash, Long> bytesByPayer = new HashMap<>();
    List<Waiter> ranked = new ArrayList<>(waiters.size());
    for (Waiter waiter : waiters.reversed()) {
      Claim claim = waiter.claim();
      long bytes = bytesByPayer.merge(payer(claim), (long) claim.sizeBytes(), Long::sum);
      ranked.add(new Waiter(waiter.position(), claim, Math.ceilDiv(bytes, PORTION_BYTES)));
    }
    ranked.sort(Comparator.comparingLong(Waiter::round));
    Room room = new Room();
    for (Waiter waiter : ranked) {
      if (!room.take(waiter.claim())) {
        Refusal full = new Refusal.QueueFull(payer(waiter.claim()));
        refused.accept(new Ruling.Refuse(full), waiter.position());
      }
    }
  }

  private static Hash payer(Claim claim) {
    return claim.demand().purse(0);
  }
}
