package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;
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
    return begin(certified, manifest, Storage.MEMORY, null);
  }

  /** With a {@code base}, an earlier version in the same storage, only changes are needed. */
  public static Restorer begin(
      Checkpoint certified, byte[] manifest, Storage storage, @Nullable SavedRoot base) {
    return begin(certified, manifest, storage, base, null);
  }

  /** It also builds on what an {@code unfinished} one has put in the same storage. */
  public static Restorer begin(
      Checkpoint certified,
      byte[] manifest,
      Storage storage,
      @Nullable SavedRoot base,
      @Nullable Restorer unfinished) {
    StoreLoader earlier = unfinished == null ? null : unfinished.loader;
    return new Restorer(
        certified,
        new StoreLoader(
            storage, base, earlier, certified.height(), certified.stateRoot(), manifest));
  }

  /** See {@link StoreLoader#heldHeight}. */
  public long heldHeight(int index) {
    return loader.heldHeight(index);
  }

  /** Any thread may ask. */
  public long keepFromOffset() {
    return loader.keepFromOffset();
  }

  public boolean lacks(int index) {
    return loader.lacks(index);
  }

  public int chunkCount() {
    return loader.chunkCount();
  }

  /** Chunks may come in any order, and more than once. */
  public void add(int index, byte[] chunk) {
    loader.add(index, chunk);
  }

  /** Leaves the state in its storage, for {@link Ledger#open}. */
  public SavedRoot save() {
    return loader.finish(checkpoint.supply().purses()).save();
  }

  /** Throws {@link UnsupportedRulesException} if the checkpoint names rules that the book lacks. */
  public Ledger finish(Rulebook rulebook) {
    return new Ledger(loader.finish(checkpoint.supply().purses()), checkpoint, rulebook);
  }
}
