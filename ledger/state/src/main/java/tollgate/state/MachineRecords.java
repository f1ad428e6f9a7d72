package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.machine.state.Change;
import tollgate.machine.state.Journal;
import tollgate.machine.state.RecordSource;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The machine's records in the store, behind a {@link Journal}. A record in the tree costs a page
 * and a path to read or write, and most belong to a busy contract or last only seconds.
 */
final class MachineRecords implements RecordSource {
  private static final int JOURNAL_BYTES_MAX = 24 << 20;

  private final Store store;
  private final Journal journal = new Journal(JOURNAL_BYTES_MAX);

  MachineRecords(Store store) {
    this.store = store;
    store.records(RecordKind.JOURNAL).forEach(journal::restore);
  }

  @Override
  public byte @Nullable [] get(Hash key) {
    Change recent = journal.find(key);
    return recent != null ? recent.value() : store.get(RecordKind.MACHINE, key);
  }

  @Override
  public void prefetch(List<Hash> keys, BiConsumer<Hash, byte @Nullable []> found) {
    List<Hash> older = new ArrayList<>(keys.size());
    for (Hash key : keys) {
      if (journal.find(key) == null) {
        older.add(key);
      }
    }
    store.prefetch(RecordKind.MACHINE, older, found);
  }

  @Override
  public Iterable<byte[]> all() {
    Stream<Hash> older =
        store.keys(RecordKind.MACHINE).stream().filter(key -> journal.find(key) == null);
    return Stream.concat(older, journal.all().stream().map(Change::key))
        .flatMap(key -> Stream.ofNullable(get(key)))
        .toList();
  }

  void write(List<Change> changes, long timeMs, Workers workers) {
    Journal.Step step = journal.commit(changes, timeMs);
    store.writeAll(RecordKind.JOURNAL, step.entries(), Change::key, Change::value, workers);
    store.writeAll(RecordKind.MACHINE, step.due(), Change::key, Change::value, workers);
  }
}
