package tollgate.validator.door;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance.AssetClaim;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Refusal;
import tollgate.state.Ledger;

/**
 * What a deployment could draw, read before its program is known.
 *
 * @param balances by each purse's address, and by each account's key. A frozen one has nothing
 */
record Drawable(Map<Hash, Long> balances) {
  /** A draw on any further account counts as short. */
  private static final int ACCOUNTS_MAX = 64;

  static Drawable of(Intent intent, Ledger ledger) {
    List<Hash> purses = intent.purses().stream().map(Purse::address).distinct().toList();
    Map<Hash, Long> balances = new HashMap<>();
    purses.forEach(purse -> balances.put(purse, ledger.balance(purse)));
    argumentsOf(intent).stream()
        .filter(it -> it instanceof Data.Blob && it.size() == Hash.BYTES)
        .map(it -> Hash.read(((Data.Blob) it).value().array(), 0))
        .distinct()
        .limit(ACCOUNTS_MAX)
        .filter(id -> ledger.asset(id).isPresent())
        .flatMap(asset -> purses.stream().map(purse -> ledger.account(asset, purse)))
        .limit(ACCOUNTS_MAX)
        .forEach(
            it ->
                balances.put(
                    AssetAccount.recordKey(it.asset(), it.purse()),
                    it.isFrozen() ? 0 : it.balance()));
    return new Drawable(balances);
  }

  /** Those that do not decode are refused by the next check. */
  private static List<Data> argumentsOf(Intent intent) {
    try {
      return intent.readArguments();
    } catch (MalformedException _) {
      return List.of();
    }
  }

  /** Whether this check spares the merge such a refusal. */
  static boolean foresees(Refusal refusal) {
    return refusal instanceof Refusal.ShortOfFunds
        || refusal instanceof Refusal.ShortOfAsset
        || refusal instanceof Refusal.Frozen;
  }

  static String tooLittle(Hash purse, long balance, String purpose) {
    return "purse " + purse + " holds " + balance + " here, too little for " + purpose;
  }

  Optional<String> lackOf(Call call) {
    for (Amount demand : call.demand()) {
      long balance = balances.getOrDefault(demand.purse(), Long.MAX_VALUE);
      if (demand.tokens() > balance) {
        return Optional.of(tooLittle(demand.purse(), balance, "what is drawn"));
      }
    }
    for (AssetClaim claim : call.instance().assetDemand()) {
      long balance =
          balances.getOrDefault(AssetAccount.recordKey(claim.asset(), claim.purse()), 0L);
      if (claim.amount() > balance) {
        return Optional.of(
            "purse %s is frozen here, or has too little of asset %s for what is drawn"
                .formatted(claim.purse(), claim.asset()));
      }
    }
    return Optional.empty();
  }
}
