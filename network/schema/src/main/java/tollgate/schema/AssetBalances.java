package tollgate.schema;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.AssetProof;
import tollgate.protocol.CertifiedCheckpoint;

/**
 * What one purse has of some assets, at one height. Each account is proved, but that none is left
 * out of a list is the validator's word.
 *
 * @param proofs in the order of their assets' ids
 * @param more whether the purse has assets after the last of these
 */
public record AssetBalances(List<AssetProof> proofs, boolean more, CertifiedCheckpoint certified) {
  public static final int ASSETS_MAX = 100;

  /** Before these rules there is no asset, and a validator may not know the question. */
  public static final int FIRST_RULES = 6;

  private static final int VERSION = 1;

  public static AssetBalances decode(Decoder in) {
    in.version(VERSION, "the list of assets");
    return new AssetBalances(
        in.list(ASSETS_MAX, AssetProof::decode), in.bool(), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    return certified.encode(out.u8(VERSION).list(proofs, AssetProof::encode).bool(more));
  }

  public List<AssetAccount> accounts() {
    return proofs.stream().map(AssetProof::account).toList();
  }

  public long height() {
    return certified.checkpoint().height();
  }

  /** Whether all are in the state of the checkpoint. The caller checks its certificate. */
  public boolean areIncluded() {
    return proofs.stream().allMatch(it -> it.isIn(certified.checkpoint().stateRoot()));
  }

  public Map<String, @Nullable Object> toJson() {
    return Shapes.withProof(
        Json.object(
            "height", height(),
            "timeMs", certified.checkpoint().timeMs(),
            "accounts", Json.each(accounts(), AssetBalances::toJson),
            "more", more),
        this::encode);
  }

  private static Object toJson(AssetAccount account) {
    return Json.object(
        "address", account.purse(),
        "asset", account.asset(),
        "balance", account.balance(),
        "held", account.held(),
        "isFrozen", account.isFrozen());
  }
}
