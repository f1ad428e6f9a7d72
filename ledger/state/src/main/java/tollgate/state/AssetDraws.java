package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance.AssetClaim;
import tollgate.kernel.service.AssetAccount;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.protocol.Refusal;
import tollgate.runtime.asset.AssetRecords;

/**
 * The accounts that one merge's candidates draw on. To the merge each is one more purse, whose
 * address is the account's key. So joint overdrafts of any asset are refused by the one rule.
 */
final class AssetDraws {
  private final Map<Hash, AssetAccount> accounts = new HashMap<>();

  AssetDraws(AssetRecords records, List<Candidate> candidates) {
    List<AssetClaim> claims = new ArrayList<>(0);
    for (Candidate candidate : candidates) {
      if (candidate.call().drawsAssets()) {
        claims.addAll(candidate.call().instance().assetDemand());
      }
    }
    if (!claims.isEmpty()) {
      List<Hash> keys = claims.stream().map(AssetDraws::keyOf).toList();
      records.prefetch(keys);
      for (int i = 0; i < keys.size(); i++) {
        AssetClaim claim = claims.get(i);
        accounts.computeIfAbsent(keys.get(i), _ -> records.account(claim.asset(), claim.purse()));
      }
    }
  }

  /** A claim as a part of a demand. */
  static Amount partOf(AssetClaim claim) {
    return new Amount(keyOf(claim), claim.amount());
  }

  /**
   * For the purses of demands. Anyone can pay tokens to an account's key, and those do not count.
   */
  long[] balances(List<Hash> purses, Balances tokens) {
    long[] balances = tokens.of(purses);
    for (int i = 0; !accounts.isEmpty() && i < balances.length; i++) {
      AssetAccount account = accounts.get(purses.get(i));
      balances[i] = account == null ? balances[i] : account.balance();
    }
    return balances;
  }

  boolean has(Hash key) {
    return accounts.containsKey(key);
  }

  /** Why a candidate may not draw, whatever its funds. */
  @Nullable Refusal refusalOf(Candidate candidate) {
    if (!candidate.call().drawsAssets()) {
      return null;
    }
    for (int part = 0; part < candidate.demand().size(); part++) {
      AssetAccount account = accounts.get(candidate.demand().purse(part));
      if (account != null && account.isFrozen()) {
        return new Refusal.Frozen(account.asset(), account.purse());
      }
    }
    return null;
  }

  List<Ruling> explained(List<Ruling> rulings) {
    return accounts.isEmpty()
        ? rulings
        : rulings.stream()
            .map(
                it ->
                    it instanceof Ruling.Refuse(Refusal why) ? new Ruling.Refuse(explain(why)) : it)
            .toList();
  }

  /** The merge's refusal, with the asset and the purse in place of an account's key. */
  Refusal explain(Refusal refusal) {
    if (refusal instanceof Refusal.ShortOfFunds it && accounts.containsKey(it.purse())) {
      AssetAccount account = Objects.requireNonNull(accounts.get(it.purse()));
      return new Refusal.ShortOfAsset(
          account.asset(), account.purse(), it.demand(), it.available(), it.outstanding());
    }
    return refusal instanceof Refusal.QueueFull(Hash key) && accounts.containsKey(key)
        ? new Refusal.QueueFull(Objects.requireNonNull(accounts.get(key)).purse())
        : refusal;
  }

  private static Hash keyOf(AssetClaim claim) {
    return AssetAccount.recordKey(claim.asset(), claim.purse());
  }
}
