package tollgate.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.asset.AssetMove.Kind;

/** Adds up what one deployment's work did with assets in one cut, for its receipt. */
final class AssetFlows {
  private AssetFlows() {}

  static List<AssetFlow> of(List<AssetMove> moves) {
    Map<Hash, List<AssetMove>> byAsset = new LinkedHashMap<>(2);
    for (AssetMove move : moves) {
      if (move.kind() != Kind.HOLD && move.kind() != Kind.FREEZE) {
        byAsset.computeIfAbsent(move.asset(), _ -> new ArrayList<>(4)).add(move);
      }
    }
    List<AssetFlow> flows = new ArrayList<>(byAsset.size());
    byAsset.forEach((asset, ofAsset) -> flows.add(flow(asset, ofAsset)));
    return flows;
  }

  /** What is minted and burnt again cancels, or a loop could overflow both sums. */
  private static AssetFlow flow(Hash asset, List<AssetMove> moves) {
    long minted = 0;
    for (AssetMove move : moves) {
      minted += move.kind() == Kind.ISSUE ? move.amount() : 0;
    }
    return new AssetFlow(
        asset,
        sums(Kind.DEBIT, moves),
        sums(Kind.CREDIT, moves),
        Math.max(0, minted),
        Math.max(0, -minted));
  }

  /** The home of what is minted or burnt is credited, if only with 0, so that its books tell. */
  private static List<Amount> sums(Kind kind, List<AssetMove> moves) {
    Map<Hash, Long> sums = new LinkedHashMap<>(4);
    for (AssetMove move : moves) {
      if (move.kind() == kind) {
        sums.merge(move.purse(), move.amount(), Math::addExact);
      } else if (kind == Kind.CREDIT && move.kind() == Kind.ISSUE) {
        sums.putIfAbsent(move.purse(), 0L);
      }
    }
    List<Amount> amounts = new ArrayList<>(sums.size());
    sums.forEach((purse, sum) -> amounts.add(new Amount(purse, sum)));
    return amounts;
  }
}
