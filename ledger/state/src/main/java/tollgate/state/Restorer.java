package tollgate.state;

import java.util.HashMap;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Machine;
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
  private final Map<Hash, VerifiedProgram> checked = new HashMap<>();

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
    return finish(Budget.DEFAULT);
  }

  Ledger finish(Budget budget) {
    Books books =
        new Books(loader.finish(), Machine.restore(budget, loader.records(RecordKind.MACHINE)));
    Invariant.check(
        books.store().purseTotal() == checkpoint.supply().purses(),
        "a snapshot's balances add up to its checkpoint's");
    loader.records(RecordKind.JUDGED_IDS).forEach(books.judged()::restore);
    loader.records(RecordKind.RUNNING).forEach(books.carried()::restore);
    books
        .programs()
        .restore(
            loader.records(RecordKind.PROGRAM).stream().map(this::check).toList(),
            loader.records(RecordKind.PROGRAM_USE));
    books.delayed().restore(loader.records(RecordKind.DELAYED), this::check);
    return new Ledger(books, checkpoint);
  }

  private VerifiedProgram check(byte[] program) {
    return checked.computeIfAbsent(Hash.of(program), _ -> Checker.check(program).orThrow());
  }
}
