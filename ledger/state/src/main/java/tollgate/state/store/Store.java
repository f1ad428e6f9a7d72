package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.state.store.Section.PURSES;
import static tollgate.state.store.Section.RECORDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.protocol.Amount;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.StateTree;

/**
 * The writer's side of the store. One thread at a time may use it. Any method may have to read the
 * disk, and so may throw {@link DamagedStateException}.
 *
 * <p>There is one exception. A cut may {@linkplain #defer defer} its writes, and another thread may
 * {@linkplain #seal seal} them while the next cut runs. That thread may then also save and view.
 */
public final class Store {
  @SuppressWarnings("ArrayRecordComponent")
  private record Piece(Hash key, int number, byte[] blob) {}

  /** A smaller job takes less time than handing it out. */
  private static final int GLANCES_IN_A_JOB = 4;

  private final Storage storage;
  private final Cache cache;
  private final Tree tree;
  private final Cleaner cleaner;
  private final Journal journal;

  private long purseTotal;
  private long height;
  private Workers readers = Workers.NONE;
  private boolean wasReadWhole;
  private long committedChangedBytes;

  /** Those of the cut that runs, and of the one before it. */
  private @Nullable Writes open;

  private @Nullable Writes sealing;
  private boolean isSealed = true;
  private Runnable finishSeal = () -> {};

  /** While there are any such, what the tree is going to say. */
  private long purseCount;

  /** An empty store in memory. */
  public Store() {
    this(Storage.MEMORY);
  }

  public Store(Storage storage) {
    this(storage, new Branch(), storage.log().end(), 0);
  }

  Store(Storage storage, Branch root, long keepFromOffset, long purseTotal) {
    this.storage = storage;
    this.cache = new Cache(storage);
    this.tree = new Tree(root, cache);
    this.journal = new Journal(storage);
    this.cleaner = new Cleaner(storage, tree, keepFromOffset);
    this.purseTotal = purseTotal;
  }

  /** Goes on from a saved version, whose balances add up to so much. */
  public static Store open(Storage storage, SavedRoot saved, long purseTotal) {
    Version version = new Version(storage.log(), saved);
    Branch root = Node.loadRoot(storage.log(), version.basePlace);
    Store store = new Store(storage, root, saved.keepFromOffset(), purseTotal);
    store.journal.goOnFrom(version, saved.keepFromOffset());
    store.wasReadWhole = storage.isWarmed() && WarmUp.fill(storage, store.cache, root);
    version.replayInto(store.tree, store.cache);
    store.cache.trim(store.root());
    store.committedChangedBytes = store.tree.changedBytes();
    return store;
  }

  /** Whether opening it read, and so checked, all that its version needs. */
  public boolean wasReadWhole() {
    return wasReadWhole;
  }

  /** The sum of all balances. */
  public long purseTotal() {
    return purseTotal;
  }

  /** How many purses had a balance at the last commit, or will after the deferred writes. */
  public long purseCount() {
    if (open != null || sealing != null) {
      return purseCount;
    }
    return Summary.weight(tree.root().summaryOf(PURSES.ordinal())) / Entry.PURSE_BYTES;
  }

  /** The memory that the store takes. Unlike all else here, it differs between validators. */
  public long cachedBytes() {
    return cache.bytes();
  }

  public long cacheBytesMax() {
    return storage.cacheBytes();
  }

  public @Nullable Scratch scratch() {
    return storage.scratch();
  }

  public long balance(Hash address) {
    return balancesAt(new Hash[] {StateTree.purseKey(address)}, Workers.NONE)[0];
  }

  public long[] balances(List<Hash> addresses) {
    Hash[] keys = new Hash[addresses.size()];
    Arrays.setAll(keys, i -> StateTree.purseKey(addresses.get(i)));
    return balancesAt(keys, Workers.NONE);
  }

  /**
   * The same on any thread, as of the last seal or of one that is under way. It loads nothing, and
   * gives 0 for one that is only on the disk.
   */
  public long[] glanceAtBalances(List<Hash> addresses) {
    Hash[] keys = new Hash[addresses.size()];
    Arrays.setAll(keys, i -> StateTree.purseKey(addresses.get(i)));
    long[] balances = new long[keys.length];
    for (int from = 0; from < keys.length; from += Glance.TOGETHER) {
      new Glance(tree, PURSES, keys, from, /* isBesideWriter= */ true)
          .show((page, i) -> balances[i] = balanceIn(page, keys[i]));
    }
    return balances;
  }

  /** The balance under each {@link StateTree#purseKey}. */
  public long[] balancesAt(Hash[] keys, Workers workers) {
    long[] balances = new long[keys.length];
    read(PURSES, keys, workers, (page, i) -> balances[i] = balanceIn(page, keys[i]));
    amend(balances, keys, sealing);
    amend(balances, keys, open);
    return balances;
  }

  private static void amend(long[] balances, Hash[] keys, @Nullable Writes later) {
    for (int i = 0; later != null && later.moves().keys().length > 0 && i < keys.length; i++) {
      long moved = later.balanceAt(keys[i]);
      balances[i] = moved == Writes.UNMOVED ? balances[i] : moved;
    }
  }

  /** A balance once so much has been taken from it, and then so much added. */
  public static long moved(long before, long debit, long credit) {
    Invariant.check(debit >= 0 && credit >= 0 && debit <= before, "no purse goes negative");
    return Math.addExact(before - debit, credit);
  }

  /** Takes from a purse and then adds to it. A purse that is left empty leaves the tree. */
  public void move(Hash address, long debit, long credit) {
    moveAt(StateTree.purseKey(address), debit, credit);
  }

  /** Changes the balances under some distinct {@link StateTree#purseKey}s. It keeps the arrays. */
  public void setAllAt(Hash[] keys, long[] before, long[] after, Workers workers) {
    Writes.Moves moves = new Writes.Moves(keys, before, after);
    if (open == null) {
      writer().move(moves, workers);
    } else {
      open.add(moves);
    }
    for (int i = 0; i < keys.length; i++) {
      purseTotal = Math.addExact(purseTotal, after[i] - before[i]);
      purseCount += Long.signum(after[i]) - Long.signum(before[i]);
    }
  }

  /** Credits any number of purses, in bounded memory and a few passes over the disk. */
  public void creditAll(Iterable<Amount> amounts) {
    if (!storage.hasDisk()) {
      amounts.forEach(amount -> move(amount.purse(), 0, amount.tokens()));
      return;
    }
    journal.forget();
    PurseSorter sorter = new PurseSorter(storage.log());
    amounts.forEach(amount -> sorter.add(StateTree.purseKey(amount.purse()), amount.tokens()));
    for (int group = 0; group < PurseSorter.GROUPS; group++) {
      sorter.forEachIn(group, (key, tokens) -> moveAt(key, 0, tokens));
      tree.commit();
      cache.trim(tree.root());
    }
    committedChangedBytes = tree.changedBytes();
    save();
  }

  /** The record, as last put, whether or not that was committed. */
  public byte @Nullable [] get(RecordKind kind, Hash key) {
    Writes.Put put = deferred(kind, key);
    if (put != null) {
      return put.copy();
    }
    if (!isSealed) {
      Found found = new Found(new Hash[] {new Part(kind, key, 0).treeKey()});
      read(RECORDS, found.treeKeys, Workers.NONE, found::inMemory);
      if (!found.isElsewhere[0]) {
        return found.values[0];
      }
      awaitSeal();
    }
    return Part.valueOf(kind, key, treeKey -> tree.pageOf(RECORDS, treeKey), storage.log());
  }

  private Writes.@Nullable Put deferred(RecordKind kind, Hash key) {
    Writes.Put put = open == null ? null : open.find(kind, key);
    return put != null || sealing == null ? put : sealing.find(kind, key);
  }

  /** Says who shares the work of each {@link #prefetch} from now on. */
  public void prefetchWith(Workers workers) {
    readers = workers;
  }

  /** Loads the pages of some records together, and hands over those records that lie in them. */
  public void prefetch(
      RecordKind kind, List<Hash> keys, BiConsumer<Hash, byte @Nullable []> found) {
    Hash[] treeKeys = new Hash[keys.size()];
    readers.forEachSmall(
        treeKeys.length, i -> treeKeys[i] = new Part(kind, keys.get(i), 0).treeKey());
    Found read = new Found(treeKeys);
    read(RECORDS, treeKeys, readers, read::inPage);
    for (int i = 0; i < treeKeys.length; i++) {
      Writes.Put put = deferred(kind, keys.get(i));
      if (put != null ? Found.liesInPage(put.value()) : !read.isElsewhere[i]) {
        found.accept(keys.get(i), put != null ? put.copy() : read.values[i]);
      }
    }
  }

  /**
   * All records of a kind, in the order of their keys. It reads only the pages that have some, and
   * past the cache, which no commit would trim meanwhile.
   */
  public List<byte[]> records(RecordKind kind) {
    flush();
    List<Piece> pieces = new ArrayList<>();
    collect(tree.root(), RECORDS.ordinal(), kind, pieces::add);
    pieces.sort(Comparator.comparing(Piece::key).thenComparingInt(Piece::number));
    List<byte[]> records = new ArrayList<>();
    Encoder value = new Encoder();
    for (Piece piece : pieces) {
      value.raw(piece.blob, Part.HEADER_BYTES, piece.blob.length - Part.HEADER_BYTES);
      if (!Part.isFollowed(piece.blob, 0)) {
        records.add(value.toArray());
        value = new Encoder();
      }
    }
    return records;
  }

  /** Hands over a committed store's records of a kind, in any order and in bounded memory. */
  public void forEach(RecordKind kind, Consumer<byte[]> action) {
    Invariant.check(open == null && sealing == null, "no writes are deferred");
    List<Hash> longOnes = new ArrayList<>();
    collect(
        tree.root(),
        RECORDS.ordinal(),
        kind,
        piece -> {
          if (piece.number == 0 && Part.isFollowed(piece.blob, 0)) {
            longOnes.add(piece.key);
          } else if (piece.number == 0) {
            action.accept(Arrays.copyOfRange(piece.blob, Part.HEADER_BYTES, piece.blob.length));
          }
        });
    for (Hash key : longOnes) {
      action.accept(Objects.requireNonNull(get(kind, key)));
      cache.trim(tree.root());
    }
  }

  public void put(RecordKind kind, Hash key, byte[] value) {
    write(new Writes.Put(new Part(kind, key, 0), value));
  }

  /** Does nothing if there is no such record. */
  public void remove(RecordKind kind, Hash key) {
    write(new Writes.Put(new Part(kind, key, 0), null));
  }

  /** {@link #put} for each of some distinct keys, or {@link #remove} if it has no value. */
  public <T> void writeAll(
      RecordKind kind,
      List<T> all,
      Function<T, Hash> keyOf,
      Function<T, byte @Nullable []> valueOf,
      Workers workers) {
    Writes writes = open != null ? open : new Writes(height);
    writes.expect(kind, all.size());
    for (T each : all) {
      writes.add(new Writes.Put(new Part(kind, keyOf.apply(each), 0), valueOf.apply(each)));
    }
    if (open == null) {
      writer().write(writes, workers);
    }
  }

  /** Keeps the writes of a height out of the tree from now on. Reads see them all the same. */
  public void defer(long next) {
    purseCount = purseCount();
    open = new Writes(next);
  }

  /**
   * Ends the deferred writes, if there are any, once the earlier ones are sealed.
   *
   * @param finish sees that {@link #seal} has been called for them, by whichever thread
   */
  public void handOver(Runnable finish) {
    awaitSeal();
    sealing = open;
    open = null;
    isSealed = sealing == null;
    finishSeal = finish;
  }

  /** Makes the writes that were handed over, and returns the state root. */
  public Hash seal(Workers workers) {
    write(Objects.requireNonNull(sealing), workers);
    return commitTree();
  }

  /** Returns once the tree has all that was handed over. */
  private void awaitSeal() {
    if (!isSealed) {
      finishSeal.run();
      isSealed = true;
    }
  }

  /** Puts all that is deferred in the tree. */
  public void flush() {
    awaitSeal();
    sealing = null;
    if (open != null) {
      write(open, readers);
      open = new Writes(open.height);
    }
  }

  private void write(Writes writes, Workers workers) {
    beginHeight(writes.height);
    writer().write(writes, workers);
  }

  /** Keeps bytes until the next save. They wait in the log, which forgets them as any old node. */
  public Supplier<byte[]> setAside(byte[] bytes) {
    if (!storage.hasDisk()) {
      return () -> bytes;
    }
    awaitSeal();
    int length = bytes.length;
    long[] places = new long[Math.ceilDiv(length, Part.PAYLOAD_BYTES_MAX)];
    for (int i = 0, at = 0; i < places.length; i++, at += Part.PAYLOAD_BYTES_MAX) {
      int size = Math.min(Part.PAYLOAD_BYTES_MAX, length - at);
      places[i] = Frames.append(storage.log(), Frames.begin(size).put(bytes, at, size));
    }
    return () -> {
      byte[] whole = new byte[length];
      for (int i = 0, at = 0; i < places.length; i++, at += Part.PAYLOAD_BYTES_MAX) {
        int size = Math.min(Part.PAYLOAD_BYTES_MAX, length - at);
        Frames.read(storage.log(), places[i]).get(whole, at, size);
      }
      return whole;
    };
  }

  /** Dates the changes that follow, so that a peer can be sent only what it lacks. */
  public void beginHeight(long next) {
    height = next;
    journal.beginHeight(next);
  }

  /** Says that the height which was begun has all its changes. */
  public void endHeight() {
    journal.endHeight();
  }

  /** Any thread may ask. */
  public RecentChanges recentChanges() {
    return journal.recent;
  }

  /**
   * Takes a committed store to a later height, if some changes lead to its root. They are made in
   * copies of the nodes, and logged only once the root is right. So wrong ones leave no trace but
   * for nodes in the log that nothing links to.
   *
   * @return whether they did
   */
  public boolean leap(ClaimedChanges claimed, Checkpoint to, Workers workers) {
    Invariant.check(tree.root().staleChildren == 0, "a leap is from committed state");
    Branch before = tree.root();
    cache.makeRoomToCopy(before, claimed.count());
    Runnable release = tree.freeze();
    try {
      claimed.makeIn(tree, cache, to.height(), workers);
      if (!tree.root().hash().equals(to.stateRoot())) {
        tree.goBackTo(before);
        committedChangedBytes = tree.changedBytes();
        return false;
      }
    } finally {
      release.run();
    }
    purseTotal = to.supply().purses();
    beginHeight(to.height());
    journal.recent.forget();
    claimed.forEach(journal::note);
    commit();
    endHeight();
    return true;
  }

  /** The state root as of the last commit. */
  public Hash committedRoot() {
    return tree.root().hash();
  }

  /** Hashes what has changed, and returns the state root. */
  public Hash commit() {
    flush();
    return commitTree();
  }

  private Hash commitTree() {
    tree.commit();
    cleaner.clean(tree.changedBytes() - committedChangedBytes);
    committedChangedBytes = tree.changedBytes();
    cache.trim(tree.root());
    journal.onCommit(tree.root(), cleaner.cleanOffset());
    return tree.root().hash();
  }

  /**
   * Appends the last changes to the log, which then has this version. Only the first save of a
   * store that was not opened has to write its pages.
   */
  public SavedRoot save() {
    Invariant.check(tree.root().staleChildren == 0, "only committed state is saved");
    SavedRoot saved = journal.save(tree.root());
    return saved;
  }

  /** The contents as they are now, until the view is closed. */
  public StoreView view() {
    Invariant.check(tree.root().staleChildren == 0, "a view is of committed state");
    return new StoreView(storage.log(), tree.root(), null, tree.freeze());
  }

  /** The same without the purses, so that it does not keep what payments change. */
  public StoreView viewOfRecords() {
    Invariant.check(tree.root().staleChildren == 0, "a view is of committed state");
    Branch root = (Branch) tree.root().copy();
    root.detach(PURSES.ordinal());
    return new StoreView(storage.log(), root, null, tree.freeze());
  }

  /** The memory that open views take for records which have changed since. */
  public long viewedRecordBytes() {
    return tree.viewedRecordBytes();
  }

  static long balanceIn(@Nullable Page page, Hash key) {
    int at = page == null ? -1 : page.find(key);
    return page == null || at < 0 ? 0 : page.balanceAt(at);
  }

  Branch root() {
    return tree.root();
  }

  /** Shows the page of each key that it may hold. The caller must then prefer what is deferred. */
  private void read(Section section, Hash[] keys, Workers workers, ObjIntConsumer<Page> reader) {
    long[] onDisk = new long[Math.ceilDiv(keys.length, Glance.TOGETHER)];
    workers.forEachRange(
        onDisk.length,
        GLANCES_IN_A_JOB,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            onDisk[i] =
                new Glance(tree, section, keys, i * Glance.TOGETHER, !isSealed).show(reader);
          }
        });
    for (long some : onDisk) {
      if (some != 0) {
        load(section, keys, BitSet.valueOf(onDisk).stream().toArray(), workers, reader);
        return;
      }
    }
  }

  /** The same for the keys at some indexes, wherever their pages are. */
  private void load(
      Section section, Hash[] keys, int[] indexes, Workers workers, ObjIntConsumer<Page> reader) {
    awaitSeal();
    Hash[] chosen = new Hash[indexes.length];
    Arrays.setAll(chosen, i -> keys[indexes[i]]);
    new Batch(tree, cache, new SortedKeys(section, chosen, height, null))
        .read(workers, (page, i) -> reader.accept(page, indexes[i]));
  }

  private Writer writer() {
    return new Writer(tree, cache, journal, height);
  }

  private void moveAt(Hash key, long debit, long credit) {
    Invariant.check(open == null && sealing == null, "no writes are deferred");
    writer().move(key, debit, credit);
    purseTotal = Math.addExact(purseTotal, credit - debit);
  }

  private void write(Writes.Put put) {
    if (open == null) {
      writer().write(Write.of(put.first(), put.value()));
    } else {
      open.add(put);
    }
  }

  private void collect(Branch parent, int digit, RecordKind kind, Consumer<Piece> pieces) {
    boolean isStale = (parent.staleChildren & 1 << digit) != 0;
    Node node =
        isStale || Summary.has(parent.summaryOf(digit), kind)
            ? parent.peek(digit, storage.log())
            : null;
    if (node instanceof Branch branch) {
      branch.expectChildren(storage.log(), next -> Summary.has(branch.summaryOf(next), kind));
      for (int next = 0; next < FAN_OUT; next++) {
        collect(branch, next, kind, pieces);
      }
    } else if (node instanceof Page page) {
      for (int at = 0; at < page.length; at = page.next(at)) {
        if (page.kindAt(at) == kind.ordinal()) {
          Part part = page.partAt(at);
          pieces.accept(new Piece(part.key(), part.number(), page.blobAt(at, storage.log())));
        }
      }
    }
  }
}
