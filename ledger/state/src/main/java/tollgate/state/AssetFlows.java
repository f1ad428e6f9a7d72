package tollgate.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.asset.AssetMove.Kind;

/** Adds up what one deployment's work did with assets in one cut, for its receipt. */
final class AssetFlows {
  private AssetFlows() {}

  static List<AssetFlow> of(List<AssetMove> moves) {
    return moves.stream()
        .filter(move -> move.kind() != Kind.HOLD && move.kind() != Kind.FREEZE)
        .collect(Collectors.groupingBy(AssetMove::asset, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(each -> flow(each.getKey(), each.getValue()))
        .toList();
  }

  /** What is minted and burnt again cancels, or a loop could overflow both sums. */
  private static AssetFlow flow(Hash asset, List<AssetMove> moves) {
    long minted =
        moves.stream().filter(move -> move.kind() == Kind.ISSUE).mapToLong(AssetMove::amount).sum();
    return new AssetFlow(
        asset,
        sums(Kind.DEBIT, moves),
        sums(Kind.CREDIT, moves),
        Math.max(0, minted),
        Math.max(0, -minted));
  }

  /** The home of what is minted or burnt is credited, if only with 0, so that its books tell. */
  private static List<Amount> sums(Kind kind, List<AssetMove> moves) {
    Map<Hash, Long> sums = new LinkedHashMap<>();
    for (AssetMove move : moves) {
      if (move.kind() == kind) {
        sums.merge(move.purse(), move.amount(), Math::addExact);
      } else if (kind == Kind.CREDIT && move.kind() == Kind.ISSUE) {
        sums.putIfAbsent(move.purse(), 0L);
      }
    }
    return sums.entrySet().stream().map(it -> new Amount(it.getKey(), it.getValue())).toList();
  }
}
