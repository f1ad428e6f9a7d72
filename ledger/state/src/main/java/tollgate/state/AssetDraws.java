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
import tollgate.merge.Demand;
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
    List<Candidate> drawing = new ArrayList<>(0);
    for (Candidate candidate : candidates) {
      if (candidate.call().drawsAssets()) {
        drawing.add(candidate);
      }
    }
    if (!drawing.isEmpty()) {
      read(records, drawing);
    }
  }

  /** The reads overlap, with those of the accounts that new calls are likely to pay. */
  private void read(AssetRecords records, List<Candidate> drawing) {
    Map<Hash, AssetClaim> claims = new HashMap<>();
    List<Hash> keys = new ArrayList<>();
    for (Candidate candidate : drawing) {
      List<AssetClaim> own = candidate.call().instance().assetDemand();
      Demand demand = candidate.demand();
      for (int i = 0; i < own.size(); i++) {
        claims.put(demand.purse(demand.size() - own.size() + i), own.get(i));
      }
      if (candidate.origin() != null) {
        Hash asset = own.getFirst().asset();
        Entries.likelyPayees(candidate.call())
            .forEach(it -> keys.add(AssetAccount.recordKey(asset, it)));
      }
    }
    keys.addAll(claims.keySet());
    records.prefetch(keys);
    claims.forEach((key, it) -> accounts.put(key, records.account(key, it.asset(), it.purse())));
  }

  /** A claim as a part of a demand. */
  static Amount partOf(AssetClaim claim) {
    return new Amount(keyOf(claim), claim.amount());
  }

  /**
   * For the purses of demands. Anyone can pay tokens to an account's key, and those do not count.
   */
  long[] balances(List<Hash> purses, Balances tokens) {
    if (accounts.isEmpty()) {
      return tokens.of(purses);
    }
    long[] ofTokens = tokens.of(purses.stream().filter(it -> !has(it)).toList());
    long[] balances = new long[purses.size()];
    for (int i = 0, next = 0; i < balances.length; i++) {
      AssetAccount account = accounts.get(purses.get(i));
      balances[i] = account == null ? ofTokens[next++] : account.balance();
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
    return accounts.isEmpty() ? rulings : Ruling.reworded(rulings, this::explain);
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
