package tollgate.validator.door;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Loop;
import tollgate.protocol.Amount;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Packed;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;

/** Tells the {@link Gate} what other lanes' blocks hold, and what final cuts made of it. */
final class Bookkeeper {
  /** A genesis with fewer is a treasury, and says nothing of what a user holds. */
  private static final int PURSES_MIN = 1_000;

  private static final int NOT_RUN_MAX = 8_192;

  /** So many entries' rows are fetched together, and are still in the cache when they are used. */
  private static final int BATCH = 64;

  private final Gate gate;
  private final int genesisPurses;
  private final Executor executor;
  private final Loop loop;

  // What the blocks of this turn of the loop have brought. In a large committee each has one or
  // two.
  private final List<Claim> arrived = new ArrayList<>(BATCH);
  private final int[] arrivedLanes = new int[BATCH];
  private long arrivedWork;
  private boolean isEntryDue;

  /** The payers of what has not run in its own cut. The ledger may only have delayed it. */
  private final Recent<Hash, Hash> notRun = new Recent<>(NOT_RUN_MAX);

  private final Recent<Hash, Boolean> crowdedOut = new Recent<>(NOT_RUN_MAX);

  Bookkeeper(Gate gate, int genesisPurses, Executor executor, Loop loop) {
    this.loop = loop;
    this.gate = gate;
    this.genesisPurses = Math.max(genesisPurses, PURSES_MIN);
    this.executor = executor;
  }

  /** An entry whose window has closed may be an old one, sent again to burden its payer. */
  void onOthersBlock(CheckedBlock block) {
    Packed entries = block.entries();
    arrivedWork += entries.work();
    for (int i = 0; i < block.count(); i++) {
      if (entries.untilMs(i) >= executor.executedTimeMs()) {
        arrivedLanes[arrived.size()] = block.lane();
        arrived.add(unconfirmedClaimOf(entries, i));
        if (arrived.size() == BATCH) {
          enterArrived();
        }
      }
    }
    if (!isEntryDue && !arrived.isEmpty()) {
      isEntryDue = true;
      loop.after(0, this::onEntryDue);
    }
  }

  private void onEntryDue() {
    isEntryDue = false;
    enterArrived();
  }

  private void enterArrived() {
    gate.prefetch(arrived, Claim::id);
    gate.shares.prefetch(arrived, Claim::payer);
    gate.clock.holdFor(
        () -> {
          gate.queueRoom.onEntered(arrivedWork, /* isOurs= */ false);
          arrivedWork = 0;
          for (int i = 0; i < arrived.size(); i++) {
            gate.onEntered(arrived.get(i), arrivedLanes[i]);
          }
        });
    arrived.clear();
  }

  /** Forgets what is under way. */
  void clear() {
    arrived.clear();
    gate.clear();
  }

  void onExecuted(Executed cut, EncodedReceipts receipts) {
    enterArrived();
    gate.shares.setAverageBalance((double) cut.checkpoint().supply().genesis() / genesisPurses);
    gate.onRun(cut.height(), cut.times().finalMicros());
    Review review = new Review(cut, receipts);
    gate.clock.holdFor(review::takeAll);
    weigh(List.copyOf(review.loaded));
  }

  /**
   * One cut's receipts, and then those of its entries for which that did not do. A method that runs
   * once a cut is optimised only after minutes, so most of these run for each.
   */
  private final class Review {
    final Set<Hash> loaded = new LinkedHashSet<>();
    private final Executed cut;
    private final EncodedReceipts receipts;
    private final List<Hash> ids = new ArrayList<>(BATCH);
    private final List<Claim> landed = new ArrayList<>(BATCH);
    private final long[] wakingCosts = new long[BATCH];
    private int landedCount;

    // Of the other receipts.
    private final Map<Hash, Receipt> ran = new HashMap<>();
    private final Set<Hash> overdrawn = new HashSet<>();
    private final Map<Hash, Integer> unjudged;

    Review(Executed cut, EncodedReceipts receipts) {
      this.receipts = receipts;
      this.cut = cut;
      this.unjudged = unjudgedIn(cut);
    }

    void takeAll() {
      for (int from = 0; from < receipts.size(); from += BATCH) {
        takeReceipts(from, Math.min(receipts.size(), from + BATCH));
      }
      int entryCount = 0;
      long work = 0;
      for (CheckedBlock block : cut.blocks()) {
        entryCount += block.count();
        work += block.entries().work();
      }
      gate.queueRoom.onCut(work, cut.applied().queue());
      if (landedCount != entryCount) {
        cut.blocks().forEach(this::takeEntries);
      }
      // What is left ran later than its own cut.
      for (Hash id : ran.keySet()) {
        Optional.ofNullable(notRun.remove(id)).ifPresent(gate.shares::onRun);
      }
    }

    private void takeReceipts(int from, int to) {
      ids.clear();
      for (int i = from; i < to; i++) {
        ids.add(receipts.idOf(i));
      }
      gate.prefetch(ids, id -> id);
      for (int i = from; i < to; i++) {
        take(ids.get(i - from), i);
      }
      gate.shares.prefetch(landed, Claim::payer);
      for (int i = 0; i < landed.size(); i++) {
        onRan(landed.get(i), wakingCosts[i]);
      }
      landedCount += landed.size();
      landed.clear();
    }

    /** The usual receipt's objects are not read. They have left the cache. */
    private void take(Hash id, int index) {
      boolean isUsual = receipts.isUsual(index, gate.shares.smallCreditMax());
      if (!isUsual || !tryToLand(id, 0)) {
        take(receipts.get(index));
      }
    }

    private boolean tryToLand(Hash id, long wakingCost) {
      Claim claim = gate.tryToLand(id, cut.height());
      if (claim != null) {
        wakingCosts[landed.size()] = wakingCost;
        landed.add(claim);
      }
      return claim != null;
    }

    private void take(Receipt receipt) {
      if (receipt.isQueued()) {
        return;
      }
      List<Amount> credits = receipt.movements().credits();
      for (int i = 0; i < credits.size(); i++) {
        gate.shares.onReceived(credits.get(i).purse(), credits.get(i).tokens());
      }
      Refusal refusal = receipt.refusal();
      if (refusal == null
          && receipt.status() != Receipt.Status.FOLLOW_UP
          && tryToLand(receipt.id(), Cost.ofWaking(receipt))) {
        return;
      }
      gate.onDequeued(receipt.id(), cut.height());
      if (refusal == null) {
        ran.putIfAbsent(receipt.id(), receipt);
      } else if (Drawable.foresees(refusal)) {
        overdrawn.add(receipt.id());
      }
    }

    private void takeEntries(CheckedBlock block) {
      for (int i = 0; i < block.count(); i++) {
        take(block.entries(), i);
      }
    }

    private void take(Packed entries, int index) {
      Hash id = entries.id(index);
      if (gate.isSettledAt(id, cut.height())) {
        return;
      }
      Optional<Claim> flown =
          cut.applied().queue().putOff().contains(id)
              ? gate.onQueued(id)
              : gate.onExecuted(id, cut.height(), cut.times().finalMicros());
      if (!unjudged.containsKey(id) || unjudged.merge(id, -1, Integer::sum) < 0) {
        boolean isConfirmed = flown.isPresent() && flown.get().payer().equals(entries.payer(index));
        Claim claim = isConfirmed ? flown.get() : claimOf(entries, index);
        Receipt run = ran.remove(id);
        if (run != null) {
          onRan(claim, Cost.ofWaking(run));
        } else {
          onNotRun(claim, overdrawn.contains(id));
          loaded.add(claim.payer());
        }
      }
    }

    private void onRan(Claim claim, long wakingCost) {
      gate.shares.onJudged(claim, true);
      gate.onWoke(claim, wakingCost);
      if (claim.isDear()) {
        loaded.add(claim.payer());
      }
    }
  }

  private void onNotRun(Claim claim, boolean isOverdrawn) {
    gate.shares.onJudged(claim, false);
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
    return entries.concernsOwners(index) ? claim.unconfirmed() : claim;
  }

  /** Any lane can attach a program that the ledger has, so its payer is not charged for that. */
  private Claim claimOf(Packed entries, int index) {
    boolean isNew =
        entries.programBytes(index) > 0
            && executor.ledger().flatMap(it -> it.program(entries.program(index))).isEmpty();
    return new Claim(entries.id(index), entries.payer(index), Cost.of(entries, index, isNew));
  }
}
