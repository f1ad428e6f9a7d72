package tollgate.validator.door;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Entry;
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
    for (Entry entry : block.entries()) {
      if (entry.authorized().deployment().window().untilMs() >= executor.executedTimeMs()) {
        gate.onEntered(claimOf(entry), block.lane());
      }
    }
  }

  void onExecuted(Executed cut) {
    Shares shares = gate.shares;
    shares.setAverageBalance((double) cut.checkpoint().supply().genesis() / genesisPurses);
    Map<Hash, Receipt> ran = new HashMap<>();
    Set<Hash> overdrawn = new HashSet<>();
    for (Receipt receipt : cut.applied().receipts()) {
      if (receipt.refusal() == null) {
        ran.putIfAbsent(receipt.id(), receipt);
        Optional.ofNullable(notRun.remove(receipt.id())).ifPresent(shares::onRun);
      } else if (receipt.refusal() instanceof Refusal.ShortOfFunds) {
        overdrawn.add(receipt.id());
      }
      receipt.movements().credits().forEach(sum -> shares.onReceived(sum.purse(), sum.tokens()));
    }
    Map<Hash, Integer> unjudged = unjudgedIn(cut);
    long finalMicros = cut.times().finalMicros();
    Map<Hash, Claim> claims = new HashMap<>();
    for (CheckedBlock block : cut.blocks()) {
      for (Entry entry : block.entries()) {
        Claim claim =
            claims.computeIfAbsent(
                entry.id(),
                id ->
                    gate.onExecuted(id, cut.height(), finalMicros).orElseGet(() -> claimOf(entry)));
        if (unjudged.merge(entry.id(), -1, Integer::sum) < 0) {
          Receipt run = ran.get(entry.id());
          shares.onJudged(claim, run != null);
          if (run != null) {
            gate.onWoke(claim, Cost.ofWaking(run));
          } else {
            notRun.put(entry.id(), claim.payer());
          }
          if (overdrawn.contains(entry.id()) && !shares.hasRunLately(claim.payer())) {
            gate.overdrafts.onRefused();
          }
        }
      }
    }
    weigh(
        claims.values().stream()
            .filter(claim -> unjudged.getOrDefault(claim.id(), 0) < 0)
            .filter(claim -> claim.isDear() || !ran.containsKey(claim.id()))
            .map(Claim::payer)
            .distinct()
            .toList());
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

  /** Any lane can attach a program that the ledger has, so its payer is not charged for that. */
  private Claim claimOf(Entry entry) {
    Authorized call = entry.authorized();
    Optional<VerifiedProgram> known =
        executor.ledger().flatMap(ledger -> ledger.program(call.deployment().programHash()));
    long bound =
        known
            .or(() -> Optional.ofNullable(entry.attached()))
            .map(program -> Cost.boundOf(call, program))
            .orElse(0L);
    boolean isNew = known.isEmpty() && entry.attached() != null;
    return new Claim(
        entry.id(), call.payer(), Cost.of(call.deployment(), entry.bytes(), bound, isNew));
  }
}
