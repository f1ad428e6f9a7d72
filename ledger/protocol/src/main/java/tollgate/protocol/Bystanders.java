package tollgate.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;

/**
 * The purses whose held money a receipt changes, and not their balance. Each is credited with 0,
 * which gives it items and puts the receipt into its history, in every client that knows items.
 */
final class Bystanders {
  /** Searching for so few is cheaper than making a set. */
  private static final int FEW_LEGS = 8;

  private Bystanders() {}

  static Receipt addTo(Receipt receipt, List<Leg> legs) {
    Movements sums = receipt.movements();
    if (legs.size() <= FEW_LEGS && namesAll(sums, legs)) {
      return receipt;
    }
    Set<Account> missing = new LinkedHashSet<>();
    for (Leg leg : legs) {
      missing.add(new Account(leg.asset(), leg.purse()));
      missing.add(new Account(leg.asset(), leg.payee()));
    }
    for (AssetFlow flow : sums.flows()) {
      flow.debits().forEach(it -> missing.remove(new Account(flow.asset(), it.purse())));
      flow.credits().forEach(it -> missing.remove(new Account(flow.asset(), it.purse())));
    }
    return missing.isEmpty() ? receipt : receipt.with(crediting(missing, sums), receipt.effects());
  }

  private static boolean namesAll(Movements sums, List<Leg> legs) {
    for (int i = 0; i < legs.size(); i++) {
      Leg leg = legs.get(i);
      if (!leg.asset().equals(Movements.TOKEN)
          || !sums.namesInTokens(leg.purse())
          || !sums.namesInTokens(leg.payee())) {
        return false;
      }
    }
    return true;
  }

  private static Movements crediting(Set<Account> accounts, Movements sums) {
    Map<Hash, AssetFlow> flows = new LinkedHashMap<>();
    for (AssetFlow it : sums.flows()) {
      List<Amount> credits = new ArrayList<>(it.credits());
      flows.put(
          it.asset(), new AssetFlow(it.asset(), it.debits(), credits, it.minted(), it.burnt()));
    }
    for (Account account : accounts) {
      flows
          .computeIfAbsent(
              account.asset(), it -> new AssetFlow(it, List.of(), new ArrayList<>(), 0, 0))
          .credits()
          .add(new Amount(account.purse(), 0));
    }
    List<AssetFlow> assets = new ArrayList<>(flows.values());
    AssetFlow tokens = assets.removeFirst();
    return new Movements(sums.debits(), tokens.credits(), sums.burnt(), assets);
  }
}
