package tollgate.state.store;

import static tollgate.state.store.Section.PURSES;
import static tollgate.state.store.Section.RECORDS;

import java.util.Arrays;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;

/** Makes a height's changes in the tree, and notes each in the journal. */
record Writer(Tree tree, Cache cache, Journal journal, long height) {
  void write(Writes writes, Workers workers) {
    writeAll(writes.hashed(workers), workers);
    move(writes.moves(), workers);
  }

  void move(Writes.Moves moves, Workers workers) {
    Hash[] keys = moves.keys();
    batch(PURSES, keys)
        .change(
            workers,
            (page, i) -> {
              int at = page.find(keys[i]);
              long before = at < 0 ? 0 : page.balanceAt(at);
              Invariant.check(before == moves.before()[i], "a cut reads what the last one left");
              page.setBalance(at, keys[i], moves.after()[i]);
            });
    for (int i = 0; i < keys.length; i++) {
      journal.noteBalance(keys[i], moves.after()[i]);
    }
  }

  void move(Hash key, long debit, long credit) {
    tree.change(
        PURSES,
        key,
        height,
        page -> {
          int at = page.find(key);
          long after = Store.moved(at < 0 ? 0 : page.balanceAt(at), debit, credit);
          page.setBalance(at, key, after);
          journal.noteBalance(key, after);
        });
  }

  /** For distinct records. */
  void writeAll(Write[] writes, Workers workers) {
    Hash[] keys = new Hash[writes.length];
    Arrays.setAll(keys, i -> writes[i].treeKey());
    boolean[] hasRest = new boolean[writes.length];
    workers.both(
        () ->
            batch(RECORDS, keys)
                .change(workers, (page, i) -> hasRest[i] = writeIn(page, writes[i])),
        () -> Arrays.asList(writes).forEach(write -> write.noteIn(journal)));
    for (int i = 0; i < writes.length; i++) {
      if (hasRest[i]) {
        write(writes[i].rest());
      }
    }
  }

  /** Replaces one piece, and then those after it. */
  void write(Write write) {
    boolean[] hasRest = {false};
    tree.change(RECORDS, write.treeKey(), height, page -> hasRest[0] = writeIn(page, write));
    write.noteIn(journal);
    if (hasRest[0]) {
      write(write.rest());
    }
  }

  /** Returns whether more pieces follow this one, or followed the one that was there. */
  private static boolean writeIn(Page page, Write write) {
    int at = page.find(write.treeKey());
    boolean wasFollowed = at >= 0 && page.isFollowedAt(at);
    page.set(at, write.entry());
    return wasFollowed || write.isFollowed();
  }

  private Batch batch(Section section, Hash[] keys) {
    return new Batch(tree, cache, new SortedKeys(section, keys, height, null));
  }
}
