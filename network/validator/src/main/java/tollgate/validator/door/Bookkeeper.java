package tollgate.validator.door;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.protocol.Amount;
import tollgate.protocol.Packed;
import tollgate.protocol.Receipt;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;

/** Tells the {@link Gate} what other lanes' blocks hold, and what final cuts made of it. */
final class Bookkeeper {
  /** A genesis with fewer is a treasury, and says nothing of what a user holds. */
  private static final int PURSES_MIN = 1_000;

  private static final int NOT_RUN_MAX = 8_192;

  private final Gate gate;
  private final int genesisPurses;
  private final Executor executor;

  /** The payers of what has not run in its own cut. The ledger may only have delayed it. */
  private final Recent<Hash, Hash> notRun = new Recent<>(NOT_RUN_MAX);

  private final Recent<Hash, Boolean> crowdedOut = new Recent<>(NOT_RUN_MAX);

  Bookkeeper(Gate gate, int genesisPurses, Executor executor) {
    this.gate = gate;
    this.genesisPurses = Math.max(genesisPurses, PURSES_MIN);
    this.executor = executor;
  }

  /** An entry whose window has closed may be an old one, sent again to burden its payer. */
  void onOthersBlock(CheckedBlock block) {
    Packed entries = block.entries();
    for (int i = 0; i < block.count(); i++) {
      if (entries.untilMs(i) >= executor.executedTimeMs()) {
        gate.onEntered(unconfirmedClaimOf(entries, i), block.lane());
      }
    }
  }

  void onExecuted(Executed cut) {
    gate.shares.setAverageBalance((double) cut.checkpoint().supply().genesis() / genesisPurses);
    gate.onRun(cut.height(), cut.times().finalMicros());
    Review review = new Review(cut);
    cut.applied().receipts().forEach(review::take);
    for (CheckedBlock block : cut.blocks()) {
      for (int i = 0; i < block.count(); i++) {
        review.take(block.entries(), i);
      }
    }
    // What is left ran later than its own cut.
    for (Hash id : review.ran.keySet()) {
      Optional.ofNullable(notRun.remove(id)).ifPresent(gate.shares::onRun);
    }
    weigh(List.copyOf(review.loaded));
  }

  /**
   * One cut's receipts, and then its entries. A method that runs once a cut is optimised only after
   * minutes, so these run for each.
   */
  private final class Review {
    final Map<Hash, Receipt> ran;
    final Set<Hash> loaded = new LinkedHashSet<>();
    private final Executed cut;
    private final Set<Hash> overdrawn = new HashSet<>();
    private final Map<Hash, Integer> unjudged;

    Review(Executed cut) {
      this.cut = cut;
      this.ran = HashMap.newHashMap(cut.applied().receipts().size());
      this.unjudged = unjudgedIn(cut);
    }

    void take(Receipt receipt) {
      if (receipt.isQueued()) {
        return;
      }
      gate.onDequeued(receipt.id(), cut.height());
      if (receipt.refusal() == null) {
        ran.putIfAbsent(receipt.id(), receipt);
      } else if (Drawable.foresees(receipt.refusal())) {
        overdrawn.add(receipt.id());
      }
      for (Amount credit : receipt.movements().credits()) {
        gate.shares.onReceived(credit.purse(), credit.tokens());
      }
    }

    void take(Packed entries, int index) {
      Hash id = entries.id(index);
      Optional<Claim> flown =
          cut.applied().queue().putOff().contains(id)
              ? gate.onQueued(id)
              : gate.onExecuted(id, cut.height(), cut.times().finalMicros());
      if (!unjudged.containsKey(id) || unjudged.merge(id, -1, Integer::sum) < 0) {
        boolean isConfirmed = flown.isPresent() && flown.get().payer().equals(entries.payer(index));
        Claim claim = isConfirmed ? flown.get() : claimOf(entries, index);
        Receipt run = ran.remove(id);
        onJudged(claim, run, overdrawn.contains(id));
        if (run == null || claim.isDear()) {
          loaded.add(claim.payer());
        }
      }
    }
  }

  private void onJudged(Claim claim, @Nullable Receipt run, boolean isOverdrawn) {
    gate.shares.onJudged(claim, run != null);
    if (run != null) {
      gate.onWoke(claim, Cost.ofWaking(run));
      return;
    }
    notRun.put(claim.id(), claim.payer());
    if (isOverdrawn && !gate.shares.hasRunLately(claim.payer())) {
      gate.overdrafts.onRefused();
    }
  }

  /** All doors must rank a payer with a load alike, or none would count it against spare room. */
  private void weigh(List<Hash> payers) {
    if (!payers.isEmpty()) {
      executor.ask(
          ledger -> payers.stream().map(it -> new Amount(it, ledger.balance(it))).toList(),
          balances ->
              balances
                  .orElse(List.of())
                  .forEach(it -> gate.shares.onBalance(it.purse(), it.tokens())));
    }
  }

  /**
   * How often each id was dropped for a cause that is not its payer's doing. Being crowded out
   * counts against a payer only once, since any lane can send the same deployment again.
   */
  private Map<Hash, Integer> unjudgedIn(Executed cut) {
    Map<Hash, Integer> counts = new HashMap<>();
    for (Dropped dropped : cut.applied().dropped()) {
      Hash id = dropped.entry().id();
      if (dropped.reason() == Dropped.Reason.CROWDED_OUT && crowdedOut.get(id) == null) {
        crowdedOut.put(id, true);
      } else {
        counts.merge(id, 1, Integer::sum);
      }
    }
    return counts;
  }

  /** Anyone can claim to sign for an account, so until a cut agrees it counts as a stranger's. */
  private Claim unconfirmedClaimOf(Packed entries, int index) {
    Claim claim = claimOf(entries, index);
    return entries.concernsOwners(index) ? new Claim(claim.id(), claim.id(), claim.cost()) : claim;
  }

  /** Any lane can attach a program that the ledger has, so its payer is not charged for that. */
  private Claim claimOf(Packed entries, int index) {
    boolean isNew =
        entries.programBytes(index) > 0
            && executor.ledger().flatMap(it -> it.program(entries.program(index))).isEmpty();
    return new Claim(entries.id(index), entries.payer(index), Cost.of(entries, index, isNew));
  }
}
