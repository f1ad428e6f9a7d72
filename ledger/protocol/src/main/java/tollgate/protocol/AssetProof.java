package tollgate.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;

/**
 * What a purse has of an asset, the leaf of the {@link StateTree} where that record belongs, and
 * the way to it. An empty account is proved by a leaf that lacks it.
 *
 * @param branches from the state root down
 */
public record AssetProof(
    AssetAccount account, List<BalanceProof.Branch> branches, List<Entry> leaf) {

  /** A record's key in the tree, and the hash of its blob. */
  public record Entry(Hash key, Hash blob) {
    void encode(Encoder out) {
      out.hash(key).hash(blob);
    }
  }

  public AssetProof {
    Require.count(branches, 1, StateTree.DEPTH_MAX, "branches in a proof");
  }

  public static Hash treeKey(AssetAccount account) {
    return treeKey(AssetAccount.recordKey(account.asset(), account.purse()));
  }

  public static Hash treeKey(Hash recordKey) {
    return RecordProof.treeKey(recordKey, 0);
  }

  public static AssetProof decode(Decoder in) {
    return new AssetProof(
        AssetAccount.decode(in),
        in.list(StateTree.DEPTH_MAX, BalanceProof.Branch::decode),
        in.list(StateTree.LEAF_ENTRIES_MAX, _ -> new Entry(in.hash(), in.hash())));
  }

  public Encoder encode(Encoder out) {
    return out.raw(account.toBytes())
        .list(branches, BalanceProof.Branch::encode)
        .list(leaf, Entry::encode);
  }

  /** Whether the account is just so in the state with this root. The token has no such account. */
  public boolean isIn(Hash stateRoot) {
    boolean isAbsent = account.equals(AssetAccount.absent(account.asset(), account.purse()));
    Hash recordKey = AssetAccount.recordKey(account.asset(), account.purse());
    return !account.asset().equals(Movements.TOKEN)
        && shows(recordKey, isAbsent ? null : account.toBytes(), branches, leaf, stateRoot);
  }

  /** Whether a way and a leaf show a record of one piece, or that there is none. */
  static boolean shows(
      Hash recordKey,
      byte @Nullable [] record,
      List<BalanceProof.Branch> branches,
      List<Entry> leaf,
      Hash stateRoot) {
    Bytes value = record == null ? Bytes.EMPTY : Bytes.wrap(record);
    return new RecordProof(recordKey, value, List.of(new RecordProof.Way(branches, leaf)))
        .isIn(stateRoot);
  }
}
