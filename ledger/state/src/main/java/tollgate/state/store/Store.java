package tollgate.state.store;

import static tollgate.state.store.Section.BLOB_WORD;
import static tollgate.state.store.Section.KEY_WORDS;
import static tollgate.state.store.Section.PURSES;
import static tollgate.state.store.Section.RECORDS;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.protocol.Amount;
import tollgate.protocol.StateTree;

/** The writer's side of the store. One thread at a time may use it. */
public final class Store {
  final Nodes nodes = new Nodes();
  final Blobs blobs = new Blobs();

  private final Tree tree = new Tree(nodes);
  private final Paths paths = new Paths(nodes);
  private final Rehasher rehasher = new Rehasher(nodes);
  // Views are closed on any thread, and their memory is taken back on this one.
  private final Queue<Long> closedPins = new ConcurrentLinkedQueue<>();
  private long purseTotal;
  private long purseCount;

  /** The sum of all balances, kept up from the values that the tree really held. */
  public long purseTotal() {
    return purseTotal;
  }

  /** How many purses have a balance. */
  public long purseCount() {
    return purseCount;
  }

  /** The memory that the tree takes, without the bytes of records. */
  public long treeBytes() {
    return nodes.arena.sizeBytes();
  }

  public long balance(Hash address) {
    return balance(tree.root(), address);
  }

  public long[] balances(List<Hash> addresses) {
    long[] balances = new long[addresses.size()];
    int[] level = paths.level(tree.root(), PURSES, balances.length);
    for (int start = 0; start < balances.length; start += Paths.BATCH) {
      int size = Math.min(Paths.BATCH, balances.length - start);
      for (int i = 0; i < size; i++) {
        paths.keys[i] = StateTree.purseKey(addresses.get(start + i));
      }
      paths.descend(level, size, false);
      for (int i = 0; i < size; i++) {
        int index = nodes.search(paths.leaves[i], PURSES, paths.keys[i]);
        balances[start + i] =
            index < 0
                ? 0
                : nodes.arena.word(Nodes.entry(paths.leaves[i], PURSES, index) + KEY_WORDS);
      }
    }
    return balances;
  }

  /** Takes from a purse and then adds to it. A purse that is left empty leaves the tree. */
  public void move(Hash address, long debit, long credit) {
    moveAt(StateTree.purseKey(address), debit, credit);
  }

  /** {@link #move} for each address, faster. */
  public void moveAll(List<Hash> addresses, long[] debits, long[] credits) {
    Hash[] keys = new Hash[addresses.size()];
    Arrays.setAll(keys, i -> StateTree.purseKey(addresses.get(i)));
    writeInBatches(PURSES, keys, i -> moveAt(keys[i], debits[i], credits[i]));
  }

  /** Credits very many purses. In the order of their keys, that is all done in the cache. */
  public void creditAll(List<Amount> amounts) {
    for (int index : inTreeOrder(amounts.size(), i -> StateTree.purseKey(amounts.get(i).purse()))) {
      Amount amount = amounts.get(index);
      move(amount.purse(), 0, amount.tokens());
    }
  }

  public void put(RecordKind kind, Hash key, byte[] value) {
    Part first = new Part(kind, key, 0);
    putFrom(first, first.treeKey(), value);
  }

  /** Does nothing if there is no such record. */
  public void remove(RecordKind kind, Hash key) {
    Part first = new Part(kind, key, 0);
    removeFrom(first, first.treeKey());
  }

  /** {@link #put} or {@link #remove} for each key, faster. */
  public void writeAll(RecordWrites all) {
    writeInBatches(
        RECORDS,
        all.treeKeys,
        i -> {
          RecordWrites.Write write = all.writes[i];
          if (write.value() == null || write.blob() == null) {
            removeFrom(write.first(), all.treeKeys[i]);
          } else {
            boolean wasFollowed = putBlob(all.treeKeys[i], write.blobHash(), write.blob());
            putAfter(write.first(), write.value(), wasFollowed);
          }
        });
  }

  /** Hashes what has changed, and returns the state root. */
  public Hash commit() {
    reclaim();
    return rehasher.rehash(tree.root());
  }

  /** The contents as they are now, until the view is closed. */
  public StoreView view() {
    Invariant.check(nodes.staleChildren(tree.root()) == 0, "a view is of committed state");
    long pin = nodes.reclaimer.pin();
    Invariant.check(blobs.reclaimer.pin() == pin, "nodes and blobs are pinned together");
    return new StoreView(this, tree.root(), () -> closedPins.add(pin));
  }

  long balance(int root, Hash address) {
    int entry = Tree.find(nodes, root, PURSES, StateTree.purseKey(address));
    return entry == Tree.ABSENT ? 0 : nodes.arena.word(entry + KEY_WORDS);
  }

  void moveAt(Hash key, long debit, long credit) {
    int value = tree.open(PURSES, key) + KEY_WORDS;
    long before = nodes.arena.word(value);
    Invariant.check(debit >= 0 && credit >= 0 && debit <= before, "no purse goes negative");
    nodes.arena.setWord(value, Math.addExact(before - debit, credit));
    long after = nodes.arena.word(value);
    purseTotal = Math.addExact(purseTotal, after - before);
    purseCount += Long.signum(after) - Long.signum(before);
    if (after == 0) {
      tree.remove(PURSES, key);
    }
  }

  /** Returns whether this replaced a piece that had more after it. */
  boolean putBlob(Hash treeKey, Hash blobHash, byte[] blob) {
    int entry = tree.open(RECORDS, treeKey);
    boolean wasFollowed = retireBlob(entry);
    nodes.arena.setHash(entry + KEY_WORDS, blobHash);
    nodes.arena.setWord(entry + BLOB_WORD, blobs.add(blob));
    return wasFollowed;
  }

  private void putFrom(Part part, Hash treeKey, byte[] value) {
    byte[] blob = part.blob(value);
    putAfter(part, value, putBlob(treeKey, Hash.of(blob), blob));
  }

  private void putAfter(Part part, byte[] value, boolean wasFollowed) {
    if (part.isFollowedIn(value)) {
      putFrom(part.next(), part.next().treeKey(), value);
    } else if (wasFollowed) {
      removeFrom(part.next(), part.next().treeKey());
    }
  }

  private void removeFrom(Part part, Hash treeKey) {
    int entry = Tree.find(nodes, tree.root(), RECORDS, treeKey);
    if (entry != Tree.ABSENT) {
      boolean wasFollowed = retireBlob(entry);
      tree.remove(RECORDS, treeKey);
      if (wasFollowed) {
        removeFrom(part.next(), part.next().treeKey());
      }
    }
  }

  private boolean retireBlob(int entry) {
    long reference = nodes.arena.word(entry + BLOB_WORD);
    if (reference == Blobs.NONE) {
      return false;
    }
    // Only a full piece can have more after it, and the length is known without a cache miss.
    boolean wasFollowed =
        Blobs.length(reference) > Part.PAYLOAD_BYTES_MAX && Part.isFollowed(blobs.get(reference));
    blobs.retire(reference);
    return wasFollowed;
  }

  /**
   * Writes distinct keys in the tree's order, a batch at a time: fetch the paths, change them, and
   * hash them while they are still in the cache. Only the few nodes between batches hash twice.
   */
  private void writeInBatches(Section section, Hash[] keys, IntConsumer write) {
    reclaim();
    int[] order = inTreeOrder(keys.length, i -> keys[i]);
    for (int start = 0; start < keys.length; start += Paths.BATCH) {
      int size = Math.min(Paths.BATCH, keys.length - start);
      for (int i = 0; i < size; i++) {
        paths.keys[i] = keys[order[start + i]];
      }
      paths.descend(paths.level(tree.root(), section, size), size, true);
      for (int i = 0; i < size; i++) {
        write.accept(order[start + i]);
      }
      rehasher.refresh(tree.root());
    }
  }

  /** Indexes ordered by their keys' first 31 bits, which is all that locality needs. */
  private static int[] inTreeOrder(int count, IntFunction<Hash> keyAt) {
    long[] items = new long[count];
    Arrays.setAll(items, i -> keyAt.apply(i).w0() >>> 33 << 32 | i);
    Arrays.sort(items);
    int[] order = new int[count];
    Arrays.setAll(order, i -> (int) items[i]);
    return order;
  }

  private void reclaim() {
    for (Long pin = closedPins.poll(); pin != null; pin = closedPins.poll()) {
      nodes.reclaimer.unpin(pin);
      blobs.reclaimer.unpin(pin);
    }
  }
}
