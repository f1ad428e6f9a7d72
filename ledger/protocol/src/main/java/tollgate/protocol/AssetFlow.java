package tollgate.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What one receipt's work did to the balances and the supply of an asset. Each list has a purse
 * once, and at most one of {@code minted} and {@code burnt} is above 0. The home of what is minted
 * or burnt is among the credits, if only with 0.
 */
public record AssetFlow(
    Hash asset, List<Amount> debits, List<Amount> credits, long minted, long burnt) {
  static AssetFlow decode(Decoder in) {
    return new AssetFlow(
        in.hash(),
        in.list(in.remaining(), Amount::decode),
        in.list(in.remaining(), Amount::decode),
        in.nat(),
        in.nat());
  }

  void encode(Encoder out) {
    out.hash(asset).list(debits, Amount::encode).list(credits, Amount::encode);
    out.nat(minted).nat(burnt);
  }

  /** By how much each balance has grown, in the order in which the purses are first named. */
  public Map<Hash, Long> changes() {
    Map<Hash, Long> changes = new LinkedHashMap<>();
    debits.forEach(it -> changes.merge(it.purse(), -it.tokens(), Long::sum));
    credits.forEach(it -> changes.merge(it.purse(), it.tokens(), Long::sum));
    return changes;
  }
}
