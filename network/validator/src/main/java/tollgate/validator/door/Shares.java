package tollgate.validator.door;

import java.util.List;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.codec.RecentRows;
import tollgate.validator.pace.DecayingSum;

/**
 * Ranks a claim by its payer's load over its payer's weight. Lower ranks are served first.
 *
 * <p>Loads are read off blocks and final cuts, so all doors agree on them, and only a payer's own
 * signature can add to its load. Splitting a balance among keys splits its weight too.
 */
final class Shares {
  /** Each rank stands for twice the load of the one before. */
  static final int RANKS = 24;

  /** From a load of 1,024 for each unit of weight, a payer is past its share. */
  static final int FIRST_RANK_PAST_SHARE = 11;

  /** So many recent runs weigh as much as an average balance, and more add nothing. */
  static final int RUNS_PER_WEIGHT = 64;

  static final long MEMORY_MICROS = 20_000_000;
  private static final long SECOND_MICROS = 1_000_000;

  /** A payer's sums fade in steps of this long, so that a burst of uses costs one. */
  private static final long STEP_MICROS = 250;

  /** A run makes up for this much waste, which is eight refused payments. */
  private static final long RUN_CREDIT = 1_000;

  /** Even what ran and paid counts for this much, so that busy payers come after quiet ones. */
  private static final double PAID_FRACTION = 0.01;

  private static final int PAYERS_MAX = 32_768;

  // The fields of a payer's row. The first four fade, and the first of them within a second.
  private static final int LAST_SECOND = 0;
  private static final int EXCESS = 1;
  private static final int WASTE = 2;
  private static final int RUNS = 3;
  private static final int FADED_MICROS = 4;

  /** Of what is in some lane, and in no final cut yet. */
  private static final int PENDING_EXCESS = 5;

  /** In average balances, less one. It is read when a payer comes to this door, or has a load. */
  private static final int STAKE_PAST_AVERAGE = 6;

  private static final int COPIED_UNTIL_MICROS = 7;
  private static final int FIELDS = 8;

  private final Clock clock;
  private final RecentRows payers = new RecentRows(PAYERS_MAX, FIELDS);
  private final Recent<Hash, DecayingSum> received = new Recent<>(PAYERS_MAX);
  private double averageBalance = 1;

  Shares(Clock clock) {
    this.clock = clock;
  }

  <T> void prefetch(List<T> items, Function<T, Hash> payerOf) {
    payers.prefetch(items, payerOf);
  }

  int rankOf(Claim claim) {
    int payer = find(claim.payer());
    double rate = read(payer, LAST_SECOND) + claim.cost();
    double load = Math.max(PAID_FRACTION * rate, read(payer, WASTE));
    if (claim.isDear()) {
      load += read(payer, EXCESS) + read(payer, PENDING_EXCESS) + claim.excess();
    }
    double stake = 1 + read(payer, STAKE_PAST_AVERAGE);
    double weight = stake + Math.min(1, (1 + read(payer, RUNS)) / RUNS_PER_WEIGHT);
    return Math.clamp(Math.getExponent(load / weight) + 1, 0, RANKS - 1);
  }

  /** Whether it has paid for a run in about the last span of memory. */
  boolean hasRunLately(Hash payer) {
    return read(find(payer), RUNS) > 1 / Math.E;
  }

  /** Whether it has lately sent one deployment to many doors at once. */
  boolean sendsCopies(Hash payer) {
    return clock.nowMicros() < read(find(payer), COPIED_UNTIL_MICROS);
  }

  void setAverageBalance(double tokens) {
    averageBalance = Math.max(1, tokens);
  }

  /** Tokens weigh nothing for a span of memory after they come, or they could serve many keys. */
  void onBalance(Hash payer, long balance) {
    DecayingSum lately = received.get(payer);
    double settled = balance - (lately == null ? 0 : Math.E * lately.get(clock.nowMicros()));
    payers.setDouble(open(payer), STAKE_PAST_AVERAGE, Math.max(0, settled) / averageBalance - 1);
  }

  /** A credit up to this weighs no more than a run, and is not remembered. */
  long smallCreditMax() {
    return (long) (averageBalance / RUNS_PER_WEIGHT);
  }

  void onReceived(Hash purse, long tokens) {
    if (tokens > smallCreditMax()) {
      received.getOrAdd(purse, () -> new DecayingSum(MEMORY_MICROS)).add(tokens, clock.nowMicros());
    }
  }

  /** A claim has entered a lane ({@code sign} 1), or has left it (-1). */
  void countPending(Claim claim, int sign) {
    if (sign > 0 || claim.isDear()) {
      int payer = open(claim.payer());
      add(payer, LAST_SECOND, Math.max(0, sign * claim.cost()));
      long pending = (long) read(payer, PENDING_EXCESS);
      add(payer, PENDING_EXCESS, Math.max(-pending, sign * claim.excess()));
    }
  }

  void onJudged(Claim claim, boolean hasRun) {
    int payer = open(claim.payer());
    add(payer, EXCESS, claim.excess());
    if (hasRun) {
      creditRun(payer);
    } else {
      add(payer, WASTE, claim.cost());
    }
  }

  void onRun(Hash payer) {
    creditRun(open(payer));
  }

  void onWoke(Hash payer, long cost) {
    add(open(payer), WASTE, cost);
  }

  /** Anyone can copy a deployment, so copies add nothing to its payer's load. */
  void onCopied(Hash payer) {
    payers.setDouble(
        open(payer), COPIED_UNTIL_MICROS, (double) (clock.nowMicros() + MEMORY_MICROS));
  }

  private void creditRun(int payer) {
    add(payer, WASTE, -RUN_CREDIT);
    add(payer, RUNS, 1);
  }

  private int find(Hash address) {
    int payer = payers.find(address);
    return payer == RecentRows.ABSENT ? payer : faded(payer);
  }

  private int open(Hash address) {
    return faded(payers.open(address));
  }

  private int faded(int payer) {
    long elapsedMicros = clock.nowMicros() - payers.get(payer, FADED_MICROS);
    if (elapsedMicros >= STEP_MICROS) {
      payers.set(payer, FADED_MICROS, payers.get(payer, FADED_MICROS) + elapsedMicros);
      // StrictMath gives the same bits before and after compilation, so simulations replay.
      scale(payer, LAST_SECOND, StrictMath.exp((double) -elapsedMicros / SECOND_MICROS));
      double kept = StrictMath.exp((double) -elapsedMicros / MEMORY_MICROS);
      for (int field = EXCESS; field <= RUNS; field++) {
        scale(payer, field, kept);
      }
    }
    return payer;
  }

  /** A stranger's fields are all zero. */
  private double read(int payer, int field) {
    return payer == RecentRows.ABSENT ? 0 : payers.getDouble(payer, field);
  }

  private void add(int payer, int field, long amount) {
    payers.setDouble(payer, field, payers.getDouble(payer, field) + amount);
  }

  private void scale(int payer, int field, double factor) {
    payers.setDouble(payer, field, payers.getDouble(payer, field) * factor);
  }
}
