package tollgate.validator.door;

import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Loop;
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

  /** A run makes up for this much waste, which is eight refused payments. */
  private static final long RUN_CREDIT = 1_000;

  /** Even what ran and paid counts for this much, so that busy payers come after quiet ones. */
  private static final double PAID_FRACTION = 0.01;

  private static final int PAYERS_MAX = 32_768;

  private static final class Payer {
    final DecayingSum lastSecond = new DecayingSum(SECOND_MICROS);
    final DecayingSum excess = new DecayingSum(MEMORY_MICROS);
    final DecayingSum waste = new DecayingSum(MEMORY_MICROS);
    final DecayingSum runs = new DecayingSum(MEMORY_MICROS);

    /** Of what is in some lane, and in no final cut yet. */
    long pendingExcess;

    /** In average balances. It is read when a payer comes to this door, or has a load. */
    double stake = 1;

    long copiedUntilMicros = Long.MIN_VALUE;
  }

  private final Loop loop;
  private final Recent<Hash, Payer> payers = new Recent<>(PAYERS_MAX);
  private final Recent<Hash, DecayingSum> received = new Recent<>(PAYERS_MAX);
  private final Payer stranger = new Payer();
  private double averageBalance = 1;

  Shares(Loop loop) {
    this.loop = loop;
  }

  int rankOf(Claim claim) {
    Payer payer = find(claim.payer());
    long now = loop.nowMicros();
    double rate = payer.lastSecond.get(now) + claim.cost();
    double load = Math.max(PAID_FRACTION * rate, payer.waste.get(now));
    if (claim.isDear()) {
      load += payer.excess.get(now) + payer.pendingExcess + claim.excess();
    }
    double weight = payer.stake + Math.min(1, (1 + payer.runs.get(now)) / RUNS_PER_WEIGHT);
    return Math.clamp(Math.getExponent(load / weight) + 1, 0, RANKS - 1);
  }

  /** Whether it has paid for a run in about the last span of memory. */
  boolean hasRunLately(Hash payer) {
    return find(payer).runs.get(loop.nowMicros()) > 1 / Math.E;
  }

  /** Whether it has lately sent one deployment to many doors at once. */
  boolean sendsCopies(Hash payer) {
    return loop.nowMicros() < find(payer).copiedUntilMicros;
  }

  void setAverageBalance(double tokens) {
    averageBalance = Math.max(1, tokens);
  }

  /** Tokens weigh nothing for a span of memory after they come, or they could serve many keys. */
  void onBalance(Hash payer, long balance) {
    DecayingSum lately = received.get(payer);
    double settled = balance - (lately == null ? 0 : Math.E * lately.get(loop.nowMicros()));
    open(payer).stake = Math.max(0, settled) / averageBalance;
  }

  void onReceived(Hash purse, long tokens) {
    if (tokens > averageBalance / RUNS_PER_WEIGHT) {
      received.getOrAdd(purse, () -> new DecayingSum(MEMORY_MICROS)).add(tokens, loop.nowMicros());
    }
  }

  /** A claim has entered a lane ({@code sign} 1), or has left it (-1). */
  void countPending(Claim claim, int sign) {
    Payer payer = open(claim.payer());
    payer.lastSecond.add(Math.max(0, sign * claim.cost()), loop.nowMicros());
    payer.pendingExcess = Math.max(0, payer.pendingExcess + sign * claim.excess());
  }

  void onJudged(Claim claim, boolean hasRun) {
    Payer payer = open(claim.payer());
    long now = loop.nowMicros();
    payer.excess.add(claim.excess(), now);
    if (hasRun) {
      onRun(claim.payer());
    } else {
      payer.waste.add(claim.cost(), now);
    }
  }

  void onRun(Hash address) {
    Payer payer = open(address);
    payer.waste.add(-RUN_CREDIT, loop.nowMicros());
    payer.runs.add(1, loop.nowMicros());
  }

  void onWoke(Hash payer, long cost) {
    open(payer).waste.add(cost, loop.nowMicros());
  }

  /** Anyone can copy a deployment, so copies add nothing to its payer's load. */
  void onCopied(Hash payer) {
    open(payer).copiedUntilMicros = loop.nowMicros() + MEMORY_MICROS;
  }

  private Payer find(Hash address) {
    Payer known = payers.get(address);
    return known == null ? stranger : known;
  }

  private Payer open(Hash address) {
    return payers.getOrAdd(address, Payer::new);
  }
}
