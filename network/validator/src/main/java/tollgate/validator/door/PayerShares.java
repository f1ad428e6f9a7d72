package tollgate.validator.door;

import java.util.HashMap;
import java.util.Map;
import tollgate.codec.Hash;

/**
 * Keeps any one payer to a share of a busy network, however many doors it uses.
 *
 * <p>No door knows what the others are being offered. But all see the same cuts, so all arrive at
 * the same fraction of that payer's submissions to let in, and correct it twice a second.
 */
final class PayerShares {
  static final long PERIOD_MS = 500;

  /** Entries in a period. Up to this many in all, one payer may have them all. */
  static final int QUIET_ENTRIES = 500;

  /** Entries in a period that any payer may have. Beyond it, half as many as all the others. */
  static final int ENTRIES_ANYWAY = 125;

  private static final double FRACTION_MIN = 0.001;
  private static final double GROWTH_MAX = 1.5;

  private Map<Hash, Integer> entries = new HashMap<>();
  private Map<Hash, Double> fractions = new HashMap<>();
  private int total;
  private long periodStartMs;

  /** The fraction of a payer's submissions to admit. */
  double fractionFor(Hash payer) {
    return fractions.getOrDefault(payer, 1.0);
  }

  void count(Hash payer) {
    entries.merge(payer, 1, Integer::sum);
    total++;
  }

  void onCutEnd(long timeMs) {
    if (timeMs - periodStartMs < PERIOD_MS) {
      return;
    }
    double periods = (double) (timeMs - periodStartMs) / PERIOD_MS;
    fractions.keySet().forEach(payer -> entries.putIfAbsent(payer, 0));
    Map<Hash, Double> next = new HashMap<>();
    entries.forEach(
        (payer, count) -> {
          double others = (total - count) / periods;
          double share = Math.max(ENTRIES_ANYWAY, Math.max(QUIET_ENTRIES - others, others / 2));
          double fraction = fractionFor(payer) * Math.min(GROWTH_MAX, share * periods / count);
          if (fraction < 1) {
            next.put(payer, Math.max(FRACTION_MIN, fraction));
          }
        });
    fractions = next;
    entries = new HashMap<>();
    total = 0;
    periodStartMs = timeMs;
  }
}
