package tollgate.state;

import tollgate.kernel.check.Checker;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.RecordKind;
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

  public Ledger finish() {
    return finish(Rules4.STANDARD);
  }

  public Ledger finish(Rules rules) {
    Commons commons = new Commons(loader.finish(checkpoint.supply().purses()));
    commons.store().records(RecordKind.JUDGED_IDS).forEach(commons.judged()::restore);
    commons
        .programs()
        .restore(
            commons.store().records(RecordKind.PROGRAM).stream()
                .map(it -> Checker.check(it).orThrow())
                .toList(),
            commons.store().records(RecordKind.PROGRAM_USE));
    return new Ledger(commons, rules.open(commons, commons.store()::records), checkpoint);
  }
}
