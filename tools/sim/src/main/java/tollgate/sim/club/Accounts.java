package tollgate.sim.club;

import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;
import tollgate.sim.world.BrokenPromise;

/** What the club owes each payee, from the calls that ran, and what receipts have paid them. */
final class Accounts {
  private final Map<Hash, Errand> errands;
  private final long endMs;
  private final Map<Payee, Long> owed = new EnumMap<>(Payee.class);

  /** Those that are yet to be swept, by the height that paid them. */
  private final SortedMap<Long, Long> gifts = new TreeMap<>();

  private long saved;
  private int calls;

  Accounts(Map<Hash, Errand> errands, long endMs) {
    this.errands = errands;
    this.endMs = endMs;
  }

  void enter(Receipt receipt) {
    Errand errand = errands.get(receipt.id());
    if (errand != null && receipt.status() == Receipt.Status.FOLLOW_UP) {
      expect(
          paid(receipt, Payee.PROMISEE) == 0 || receipt.timeMs() >= errand.dueMs(),
          "a timer fired early",
          receipt);
    } else if (errand != null
        && receipt.status() != Receipt.Status.REFUSED
        && !receipt.isQueued()) {
      boolean aborts = errand.aborts(receipt.timeMs(), endMs);
      expect(
          aborts == (receipt.status() == Receipt.Status.FAULTED),
          "a call had the wrong outcome",
          receipt);
      calls++;
      if (!aborts) {
        run(errand, receipt.height());
      }
    }
    long ended = paid(receipt, Payee.WINNER) + paid(receipt, Payee.HEIR);
    expect(ended == 0 || receipt.timeMs() >= endMs, "it ended early", receipt);
    for (Payee payee : Payee.values()) {
      owe(payee, -paid(receipt, payee));
    }
    expect(
        owed.getOrDefault(Payee.SAVER, 0L) == 0,
        "a withdrawal was not what the bank held",
        receipt);
    expect(
        owed.getOrDefault(Payee.SWEEPER, 0L) == 0,
        "a sweep was not what earlier cuts had paid",
        receipt);
  }

  /** Returns how many calls ran. */
  int close() {
    gifts.values().forEach(it -> owe(Payee.HEIR, it));
    owed.values().removeIf(it -> it == 0);
    BrokenPromise.unless(owed.isEmpty(), "the club has ended, and owes " + owed);
    return calls;
  }

  private void run(Errand errand, long height) {
    switch (errand.kind()) {
      case SAVE -> saved += errand.amount();
      case WITHDRAW -> {
        owe(Payee.SAVER, saved);
        saved = 0;
      }
      case GIFT -> gifts.merge(height, errand.amount(), Long::sum);
      case SWEEP -> {
        gifts.headMap(height).values().forEach(it -> owe(Payee.SWEEPER, it));
        gifts.headMap(height).clear();
      }
      case PROMISE -> owe(Payee.PROMISEE, errand.amount());
      case STAKE -> owe(Payee.WINNER, errand.amount());
      case TIP -> owe(Payee.WAITER, errand.amount());
    }
  }

  private void owe(Payee payee, long tokens) {
    owed.merge(payee, tokens, Long::sum);
  }

  private static long paid(Receipt receipt, Payee payee) {
    Hash address = payee.address();
    return receipt.movements().credits().stream()
        .filter(it -> it.purse().equals(address))
        .mapToLong(Amount::tokens)
        .sum();
  }

  private static void expect(boolean holds, String otherwise, Receipt receipt) {
    BrokenPromise.unless(holds, "in the club " + otherwise + ": " + receipt.id());
  }
}
