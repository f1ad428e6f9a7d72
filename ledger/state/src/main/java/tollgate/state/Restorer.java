package tollgate.state;

import tollgate.protocol.Checkpoint;
import tollgate.state.store.StoreLoader;

/**
 * Rebuilds a ledger from a {@link LedgerView}'s manifest and chunks. Only the checkpoint is
 * trusted. Anything else that is wrong is refused at once as {@link
 * tollgate.codec.MalformedException malformed}, changes nothing, and can be fetched from another
 * peer.
 */
public final class Restorer {
  private final Checkpoint checkpoint;
  private final StoreLoader loader;

  private Restorer(Checkpoint checkpoint, StoreLoader loader) {
    this.checkpoint = checkpoint;
    this.loader = loader;
  }

  public static Restorer begin(Checkpoint certified, byte[] manifest) {
    return new Restorer(certified, new StoreLoader(certified.stateRoot(), manifest));
  }

  public int chunkCount() {
    return loader.chunkCount();
  }

  /** Chunks may come in any order, and more than once. */
  public void add(int index, byte[] chunk) {
    loader.add(index, chunk);
  }

  public boolean isComplete() {
    return loader.isComplete();
  }

  /** Throws {@link UnsupportedRulesException} if the checkpoint names rules that the book lacks. */
  public Ledger finish(Rulebook rulebook) {
    return new Ledger(loader.finish(checkpoint.supply().purses()), checkpoint, rulebook);
  }
}
