package tollgate.state;

import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.AssetProof;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.RecordProof;
import tollgate.state.store.NodeLog;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.StoreView;

/**
 * The ledger at one height, for proofs and as a snapshot. Any threads may read it while later cuts
 * are applied. Until it is closed, it keeps the old version of whatever those cuts change.
 */
public final class LedgerView implements AutoCloseable {
  private final Checkpoint checkpoint;
  private final StoreView store;

  LedgerView(Checkpoint checkpoint, StoreView store) {
    this.checkpoint = checkpoint;
    this.store = store;
  }

  /** A view that was saved. It needs no ledger. */
  public static LedgerView saved(Checkpoint checkpoint, NodeLog log, SavedRoot root) {
    return new LedgerView(checkpoint, StoreView.of(log, root));
  }

  public Checkpoint checkpoint() {
    return checkpoint;
  }

  public long balance(Hash address) {
    return store.balance(address);
  }

  public BalanceProof prove(Hash address) {
    return store.prove(address);
  }

  /** The way to where an account's record belongs. It proves the account only if that is true. */
  public AssetProof prove(AssetAccount account) {
    return store.prove(account);
  }

  public OwnersProof proveOwners(Hash address) {
    return store.proveOwners(address);
  }

  public RecordProof proveRecord(Hash key) {
    return store.proveRecord(key);
  }

  /** What a {@link Restorer} starts from. It and the chunks are the same bytes everywhere. */
  public byte[] manifest() {
    return store.manifest();
  }

  public int chunkCount() {
    return store.chunkCount();
  }

  /** At most 512 KiB and a byte. */
  public byte[] chunk(int index) {
    return store.chunk(index);
  }

  /** The chunk for a reader who has the ledger of an earlier height. */
  public byte[] chunkSince(int index, long height) {
    return store.chunkSince(index, height);
  }

  @Override
  public void close() {
    store.close();
  }
}
