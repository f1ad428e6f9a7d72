package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.Amount;

/** The log of changes and its bases give back exactly the state, whenever the power goes. */
class JournalTest {
  private static final int SLACK_BYTES = 1 << 20;

  private final MemoryLog log = new MemoryLog();

  private record Saved(SavedRoot root, Hash hash, int height) {}

  private static Hash address(int number) {
    return new Hash(0, 0, 0, number);
  }

  private static Store funded(Storage storage, int purses, long tokens) {
    Store store = new Store(storage);
    store.creditAll(
        IntStream.range(0, purses).mapToObj(i -> new Amount(address(i), tokens)).toList());
    store.commit();
    return store;
  }

  @Test
  void theLogShrinksWithTheState() {
    Store store = new Store(new Storage(log, 100_000_000, SLACK_BYTES, false));
    IntStream.range(0, 300)
        .forEach(i -> store.put(RecordKind.MACHINE, address(i), new byte[32_000]));
    store.commit();
    store.save();
    store.beginHeight(1);
    IntStream.range(0, 300).forEach(i -> store.remove(RecordKind.MACHINE, address(i)));
    store.commit();
    for (int height = 2; height < 10; height++) {
      store.beginHeight(height);
      store.commit();
    }

    SavedRoot saved = store.save();
    assertThat(saved.endOffset() - saved.keepFromOffset()).isLessThan(2 * SLACK_BYTES);
  }

  /** The state swells to several chunks and collapses again, so that turns see their path go. */
  private static void run(Store store, long seed, int height) {
    Random random = new Random(31 * seed + height);
    boolean collapses = height % 70 == 69;
    store.beginHeight(height);
    for (int i = 0; i < (collapses ? 3000 : 60); i++) {
      Hash key = address(collapses ? i : random.nextInt(3000));
      boolean goes = collapses ? i >= seed % 3 * 5 : random.nextInt(6) == 0;
      store.move(key, store.balance(key), goes ? 0 : random.nextLong(1L << random.nextInt(1, 50)));
      byte[] value = new byte[random.nextInt(random.nextInt(25) == 0 ? 70_000 : 1500)];
      Arrays.fill(value, (byte) height);
      if (goes) {
        store.remove(RecordKind.MACHINE, key);
      } else {
        store.put(RecordKind.MACHINE, key, value);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 300000", "3, 3000000", "4, 100000000", "5, 100000000", "6, 100000000"})
  void aPowerCutAtAnyByteLeavesTheLastWholeSave(long seed, long cacheBytes) {
    Random random = new Random(seed);
    Storage storage = new Storage(log, cacheBytes, SLACK_BYTES, seed % 2 == 0);
    Store inMemory = new Store();
    List<Hash> roots = new ArrayList<>(List.of(inMemory.commit()));
    for (int height = 1; height <= 220; height++) {
      run(inMemory, seed, height);
      roots.add(inMemory.commit());
    }
    Store store = new Store(storage);
    List<Saved> saves = new ArrayList<>(List.of(new Saved(store.save(), roots.getFirst(), 0)));
    int cuts = 0;
    int servedKeys = 0;
    for (int height = 1; height < roots.size(); height++) {
      run(store, seed, height);
      assertThat(store.commit()).isEqualTo(roots.get(height));
      if (random.nextInt(3) == 0) {
        saves.add(new Saved(store.save(), roots.get(height), height));
        saves.subList(0, Math.max(0, saves.size() - 3)).clear();
        log.forgetBelow(saves.getFirst().root.keepFromOffset());
        if (random.nextInt(6) == 0) {
          assertServes(saves.getLast(), store);
          servedKeys += catchUp(saves.getFirst(), saves.getLast());
        }
      }
      if (random.nextInt(16) == 0) {
        long tornAt = random.nextLong(saves.getFirst().root.endOffset(), log.end() + 1);
        log.tearAt(tornAt);
        saves.removeIf(it -> it.root.endOffset() > tornAt);
        store = Store.open(storage, saves.getLast().root, 0);
        height = saves.getLast().height;
        assertThat(store.commit()).isEqualTo(saves.getLast().hash);
        cuts++;
      }
    }
    assertThat(cuts).isGreaterThan(5);
    assertThat(servedKeys).isPositive();
  }

  @Test
  void whatALargeCacheLeftIsReplayedInASmallOne() {
    int purses = 200_000;
    Store large = funded(new Storage(log, Long.MAX_VALUE, 64 << 20), purses, 1);
    SavedRoot saved = large.save();
    for (int height = 1; height <= 60; height++) {
      large.beginHeight(height);
      for (int i = height; i < purses; i += 400) {
        large.move(address(i), 1, 2);
      }
      large.commit();
      saved = large.save();
    }
    LongSummaryStatistics heldBytes = new LongSummaryStatistics();
    Cache cache = new Cache(new Storage(log, 1 << 20, SLACK_BYTES));
    log.onRead = () -> heldBytes.accept(cache.bytes());
    Version version = new Version(log, saved);
    Tree tree = new Tree(Node.loadRoot(log, version.basePlace), cache);

    version.replayInto(tree, cache);

    assertThat(tree.root().hash()).isEqualTo(large.root().hash());
    assertThat(heldBytes.getMax()).isBetween(1L << 20, 3L << 20);
  }

  @Test
  void aTurnWaitsWhileTheDiskIsCrampedAndNothingChanges() {
    Storage storage = new Storage(log, Long.MAX_VALUE, 64 << 20);
    Store store = funded(storage, 50_000, 1);
    store.save();
    log.isCramped = true;
    for (int height = 1; height <= 260; height++) {
      store.beginHeight(height);
      store.move(address(height), 1, 2);
      store.commit();
      store.save();
    }
    long end = log.end();
    store.commit();
    assertThat(log.end()).isEqualTo(end);

    log.isCramped = false;
    Hash root = store.commit();
    assertThat(log.end()).isGreaterThan(end + 100_000);
    assertThat(Store.open(storage, store.save(), 0).commit()).isEqualTo(root);
  }

  /** Peers and clients cannot tell a saved version from the tree in memory. */
  private void assertServes(Saved saved, Store store) {
    try (StoreView fromLog = StoreView.of(log, saved.root);
        StoreView fromMemory = store.view()) {
      assertThat(fromLog.manifest()).isEqualTo(fromMemory.manifest());
      for (int i = 0; i < fromLog.chunkCount(); i++) {
        assertThat(Hash.of(fromLog.chunk(i))).isEqualTo(Hash.of(fromMemory.chunk(i)));
      }
      assertThat(fromLog.prove(address(7))).isEqualTo(fromMemory.prove(address(7)));
    }
  }

  /** Returns how many chunks came as keys. What the reader writes is dropped. */
  private int catchUp(Saved from, Saved to) {
    long endOffset = log.end();
    ChangedKeys keys = new ChangedKeys(log, to.root);
    int asKeys = 0;
    try (StoreView view = StoreView.of(log, to.root)) {
      Storage own = new Storage(log, 0, SLACK_BYTES);
      var loader = new StoreLoader(own, from.root, null, to.height, to.hash, view.manifest());
      for (int i = 0; i < loader.chunkCount(); i++) {
        byte[] chunk = keys.chunkSince(i, from.height).orElse(view.chunk(i));
        asKeys += chunk[0] == Chunk.KEYS ? 1 : 0;
        loader.add(i, chunk);
      }
      assertThat(Store.open(own, loader.finish(0).save(), 0).commit()).isEqualTo(to.hash);
    }
    log.tearAt(endOffset);
    return asKeys;
  }

  @Test
  void changedKeysOutlastATurnAndEndWhereTheLogDoes() {
    Store store = funded(new Storage(log, 1 << 30, SLACK_BYTES), 20_000, 9);
    List<Saved> saves = new ArrayList<>();
    for (int height = 1; height <= 160; height++) {
      store.beginHeight(height);
      int first = height * 500 % 4000;
      IntStream.range(first, first + 500).forEach(i -> store.move(address(i), 0, 1));
      Hash root = store.commit();
      saves.add(new Saved(store.save(), root, height));
    }
    Saved last = saves.getLast();
    int needed = new Version(log, last.root).runs.needed().size();
    Saved beforeBase = saves.get(saves.size() - needed - 10);

    assertThat(catchUp(beforeBase, last)).isEqualTo(4);
    log.forgetBelow(last.root.keepFromOffset());
    ChangedKeys keys = new ChangedKeys(log, last.root);
    assertThat(keys.chunkSince(0, 1)).isEmpty();
    IntStream.range(1, 160).forEach(since -> keys.chunkSince(0, since));
  }

  @Test
  void falseKeysAreRefusedAndLeaveNothing() {
    Store store = funded(new Storage(log, 1 << 30, SLACK_BYTES), 20_000, 9);
    IntStream.range(0, 50).forEach(i -> store.put(RecordKind.MACHINE, address(i), new byte[9]));
    store.commit();
    SavedRoot base = store.save();
    store.beginHeight(1);
    IntStream.range(0, 12).forEach(i -> store.move(address(i), i % 2 * 9L, 1 - i % 2));
    store.put(RecordKind.MACHINE, address(1), new byte[] {1});
    store.remove(RecordKind.MACHINE, address(2));
    Hash root = store.commit();
    ChangedKeys keys = new ChangedKeys(log, store.save());
    try (StoreView view = store.view()) {
      Storage own = new Storage(log, 0, SLACK_BYTES);
      var loader = new StoreLoader(own, base, null, 1, root, view.manifest());
      for (int i = 0; i < loader.chunkCount(); i++) {
        int index = i;
        byte[] honest = keys.chunkSince(index, 0).orElseThrow();
        for (int at = 0; at < honest.length; at++) {
          byte[] chunk = honest.clone();
          chunk[at] ^= (byte) (1 << ((at + 2) % Byte.SIZE));
          assertThatThrownBy(() -> loader.add(index, chunk)).isInstanceOf(MalformedException.class);
        }
        loader.add(index, honest);
      }
      assertThat(loader.finish(0).commit()).isEqualTo(root);
    }
  }

  /** A state's keys are hashes, but a liar's may crowd together, and hold any balance. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 9223372036854775807", "1, 1", "3, 1", "3, 0", "3, 9223372036854775807"})
  void soAreKeysThatNoStateCouldHave(int sharedWords, long balance) {
    Store store = funded(new Storage(log, 1 << 30, SLACK_BYTES), 2_000, 9);
    SavedRoot base = store.save();
    store.beginHeight(1);
    ChangedKeys keys = new ChangedKeys(log, changed(store, 1));
    try (StoreView view = store.view()) {
      Storage own = new Storage(log, 0, SLACK_BYTES);
      var loader = new StoreLoader(own, base, null, 1, store.commit(), view.manifest());
      Encoder lie = new Encoder().u8(Chunk.KEYS);
      for (int i = 0; i < 10_000; i++) {
        long[] words = new long[4];
        words[sharedWords] = i;
        lie.hash(new Hash(words[0], words[1], words[2], words[3])).nat(balance);
      }
      assertThatThrownBy(() -> loader.add(0, lie.toArray()))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("not the one");
      loader.add(0, keys.chunkSince(0, 0).orElseThrow());
      assertThat(loader.finish(0).commit()).isEqualTo(store.commit());
    }
  }

  @Test
  void aReaderIsSentWhatChangedThoughBothSidesHaveItOnlyAsChanges() {
    Store store = funded(new Storage(log, 1 << 30, 64 << 20), 100_000, 9);
    List<SavedRoot> saves = new ArrayList<>();
    for (int height = 1; height <= 3; height++) {
      store.beginHeight(height);
      new Random(height)
          .ints(height < 3 ? 5000 : 10, 0, 200_000)
          .forEach(i -> store.move(address(i), 0, 1));
      store.commit();
      saves.add(store.save());
    }
    try (StoreView view = StoreView.of(log, saves.get(2))) {
      Storage own = new Storage(log, 0, SLACK_BYTES);
      var loader = new StoreLoader(own, saves.get(1), null, 3, store.commit(), view.manifest());
      long sentBytes = 0;
      for (int i = 0; i < loader.chunkCount(); i++) {
        byte[] chunk = view.chunkSince(i, 2);
        sentBytes += chunk.length;
        loader.add(i, chunk);
      }
      assertThat(sentBytes).isLessThan(10 * 2 * Page.WEIGHT_MAX);
      SavedRoot fetched = loader.finish(0).save();
      assertThat(Store.open(own, fetched, 0).commit()).isEqualTo(store.commit());
    }
  }

  @Test
  void aChangeCostsAboutTwiceItsBytesOverWholeTurns() {
    int purses = 100_000;
    int changes = 400_000;
    Store store = funded(new Storage(log, 1 << 30, SLACK_BYTES), purses, 9);
    long before = log.end();
    Random random = new Random(1);
    for (int height = 1; height <= changes / 200; height++) {
      random.ints(200, 0, purses).forEach(i -> store.move(address(i), 0, 1));
      store.commit();
      if (height % 10 == 0) {
        log.forgetBelow(store.save().keepFromOffset());
      }
    }
    assertThat((log.end() - before) / changes).isBetween(40L, 110L);
    assertThat(log.end() - log.frames.firstKey()).isLessThan(4L * purses * Entry.PURSE_BYTES);
  }

  private static SavedRoot changed(Store store, long tokens) {
    IntStream.range(0, 1000).forEach(i -> store.move(address(i), 0, tokens));
    store.commit();
    return store.save();
  }

  @Test
  void changesFromAnotherRunsLogAreNoticed() {
    MemoryLog other = new MemoryLog();
    changedBy(other, 1);
    SavedRoot saved = changedBy(log, 2);
    long[] offsets =
        log.frames.keySet().stream()
            .filter(at -> log.frames.get(at)[Integer.BYTES] == Frames.FIRST_CHANGES)
            .mapToLong(Long::longValue)
            .toArray();
    assertThat(offsets).hasSizeGreaterThan(3);
    for (long offset : offsets) {
      byte[] own = log.frames.put(offset, other.frames.get(offset));
      assertThatThrownBy(() -> Store.open(new Storage(log, 1 << 30, SLACK_BYTES), saved, 0))
          .isInstanceOf(DamagedStateException.class);
      assertThatThrownBy(() -> StoreView.of(log, saved).chunk(0))
          .isInstanceOf(DamagedStateException.class);
      log.frames.put(offset, own);
    }
  }

  private static SavedRoot changedBy(MemoryLog on, long tokens) {
    return changed(funded(new Storage(on, 1 << 30, SLACK_BYTES), 1000, 9), tokens);
  }

  @ParameterizedTest
  @CsvSource({"100000000, 0", "2000000, 100"})
  void aWarmedStoreReadsNothingIfItFitsAndElseOnlyPages(long cacheBytes, int readsMax) {
    SavedRoot saved = funded(new Storage(log, 0, SLACK_BYTES), 100_000, 9).save();
    Store store = Store.open(new Storage(log, cacheBytes, SLACK_BYTES, true), saved, 0);
    assertThat(store.wasReadWhole()).isEqualTo(readsMax == 0);
    log.reads = 0;
    IntStream.range(0, 100).forEach(i -> assertThat(store.balance(address(i))).isEqualTo(9));
    assertThat(log.reads).isLessThanOrEqualTo(readsMax);
  }
}
