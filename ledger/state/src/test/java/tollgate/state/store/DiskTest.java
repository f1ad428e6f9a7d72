package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.Amount;

class DiskTest {
  private static final int SLACK_BYTES = 256 << 10;

  private final MemoryLog log = new MemoryLog();

  private static Hash address(int number) {
    return new Hash(0, 0, 0, number);
  }

  private static List<Amount> purses(int count) {
    return IntStream.range(0, count).mapToObj(i -> new Amount(address(i), i + 1)).toList();
  }

  private static SavedRoot save(Store store) {
    return store.save();
  }

  private Storage storage(long cacheBytes) {
    return new Storage(log, cacheBytes, SLACK_BYTES);
  }

  private Store funded(int purses, long cacheBytes) {
    Store store = new Store(storage(cacheBytes));
    store.creditAll(purses(purses));
    store.commit();
    return store;
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "0, 1500", "20000, 1500", "300000, 1500", "100000000, 1500"})
  void noResultDependsOnTheCacheOrOnARestart(long cacheBytes, int keys) {
    Random random = new Random(cacheBytes + keys);
    Store store = new Store(storage(cacheBytes));
    Model model = new Model();
    int restarts = 0;
    for (int round = 0; round < 200; round++) {
      for (int i = random.nextInt(keys / 4); i > 0; i--) {
        model.changeAtRandom(store, random, keys, round % 60 >= 40);
      }
      assertThat(store.commit()).isEqualTo(model.freshRoot());
      assertThat(store.cachedBytes())
          .isEqualTo(Cache.loadedBytes(store.root()) - store.root().heapBytes())
          .isLessThanOrEqualTo(cacheBytes);
      if (random.nextInt(4) == 0) {
        SavedRoot saved = store.save();
        log.forgetBelow(saved.keepFromOffset());
        Store opened = Store.open(storage(cacheBytes), saved, 0);
        model.check(opened);
        if (random.nextInt(3) == 0) {
          store = opened;
          restarts++;
        }
      }
    }
    model.check(store);
    assertThat(restarts).isGreaterThan(3);
  }

  @Test
  void aGenesisSortedOnDiskHasTheRootOfOneInMemory() {
    Store inMemory = new Store();
    inMemory.creditAll(purses(450_000));
    Store onDisk = funded(450_000, 1 << 20);
    assertThat(onDisk.commit()).isEqualTo(inMemory.commit());
    assertThat(onDisk.purseTotal()).isEqualTo(inMemory.purseTotal());
  }

  @Test
  void savingAndOpeningCostWhatChanged() {
    Store store = new Store(storage(64 << 20));
    store.put(RecordKind.PROGRAM, Hash.ZERO, new byte[] {7});
    IntStream.range(0, 5000).forEach(i -> store.put(RecordKind.MACHINE, address(i), new byte[99]));
    store.creditAll(purses(100_000));
    store.commit();
    long before = save(store).endOffset();
    store.move(address(5), 0, 1);
    store.commit();
    SavedRoot saved = save(store);
    assertThat(saved.endOffset() - before).isLessThan(8 << 10);

    Store opened = Store.open(storage(64 << 20), saved, 0);
    assertThat(opened.records(RecordKind.PROGRAM)).containsExactly(new byte[] {7});
    assertThat(opened.balance(address(5))).isEqualTo(7);
    assertThat(log.reads).isLessThan(20);
  }

  @Test
  void openingAlsoReadsWhatHasChangedSinceTheBase() {
    Store store = funded(100_000, 64 << 20);
    IntStream.range(0, 5000).forEach(i -> store.put(RecordKind.MACHINE, address(i), new byte[99]));
    store.commit();

    Store opened = Store.open(storage(64 << 20), save(store), 0);
    assertThat(opened.balance(address(5))).isEqualTo(6);
    assertThat(log.reads).isLessThan(300);
  }

  @Test
  void theLogStaysInProportionWhileAHotPartChangesAndTheRestLiesStill() {
    Store store = funded(50_000, 0);
    Random random = new Random(3);
    for (int round = 0; round < 1500; round++) {
      random.ints(10, 0, 200).forEach(i -> store.move(address(i), 0, 1));
      store.commit();
      log.forgetBelow(save(store).keepFromOffset());
      assertThat(log.end() - log.frames.firstKey()).isLessThan(4 * 50_000 * 40 + SLACK_BYTES);
    }
    assertThat(log.end()).isGreaterThan(10 * 50_000 * 40);
    assertThat(store.balance(address(49_999))).isEqualTo(50_000);
  }

  /** The top of the writer's tree is then always a copy. */
  @Test
  void theLogIsCleanedThoughAViewIsAlwaysOpen() {
    Store store = funded(50_000, 200_000);
    Random random = new Random(6);
    for (int round = 0; round < 300; round++) {
      try (StoreView _ = store.view()) {
        random.ints(50, 0, 200).forEach(i -> store.move(address(i), 0, 1));
        store.commit();
        log.forgetBelow(store.save().keepFromOffset());
      }
    }
    assertThat(log.end()).isGreaterThan(8 * 50_000 * 40);
    assertThat(log.end() - log.frames.firstKey()).isLessThan(4 * 50_000 * 40 + SLACK_BYTES);
  }

  @Test
  void aViewDoesNotKeepWhatTheCacheHasLetGo() {
    Store store = funded(100_000, 1 << 20);
    save(store);
    Branch seen = store.root();
    try (StoreView view = store.view()) {
      IntStream.range(0, 100_000).forEach(i -> store.move(address(i), 0, 1));
      store.commit();
      assertThat(Cache.loadedBytes(seen)).isLessThan(1 << 10);
      assertThat(view.balance(address(7))).isEqualTo(8);
    }
  }

  @Test
  void aFrameFromTheSamePlaceInAnotherRunsLogIsNoticed() {
    MemoryLog other = new MemoryLog();
    savedWithBalance(other, 1);
    SavedRoot saved = savedWithBalance(log, 2);
    log.frames.putAll(other.frames.headMap(Frames.offset(saved.place())));

    assertThatThrownBy(() -> Store.open(storage(0), saved, 0).balance(address(5)))
        .isInstanceOf(DamagedStateException.class);
  }

  @Test
  void soIsEachSuchBranchPageAndLongRecordAlone() {
    MemoryLog other = new MemoryLog();
    savedWithAll(other, 1);
    SavedRoot saved = savedWithAll(log, 2);
    assertThat(other.frames.keySet()).isEqualTo(log.frames.keySet()).hasSizeGreaterThan(40);
    for (long offset : log.frames.headMap(Frames.offset(saved.place())).keySet()) {
      byte[] own = log.frames.put(offset, other.frames.get(offset));
      assertThatThrownBy(() -> readAll(saved)).isInstanceOf(DamagedStateException.class);
      log.frames.put(offset, own);
    }
    readAll(saved);
  }

  private void readAll(SavedRoot saved) {
    Store opened = Store.open(storage(1 << 30), saved, 0);
    opened.balances(purses(1000).stream().map(Amount::purse).toList());
    assertThat(opened.records(RecordKind.MACHINE)).hasSize(30);
  }

  private static SavedRoot savedWithAll(MemoryLog on, int value) {
    Store store = new Store(new Storage(on, 1 << 30, 1 << 20));
    IntStream.range(0, 1000).forEach(i -> store.move(address(i), 0, value));
    for (int i = 1; i <= 30; i++) {
      byte[] record = new byte[100 * i];
      Arrays.fill(record, (byte) value);
      store.put(RecordKind.MACHINE, address(i), record);
    }
    store.commit();
    return save(store);
  }

  private static SavedRoot savedWithBalance(MemoryLog on, long tokens) {
    Store store = new Store(new Storage(on, 1 << 20, 1 << 20));
    store.move(address(5), 0, tokens);
    store.commit();
    return save(store);
  }

  @Test
  void everyDamagedFrameIsNoticed() {
    Store store = funded(2000, 0);
    store.put(RecordKind.MACHINE, Hash.ZERO, new byte[5000]);
    store.commit();
    SavedRoot saved = save(store);
    Random random = new Random(4);
    int noticed = 0;
    for (byte[] frame : log.frames.values()) {
      int at = random.nextInt(frame.length);
      frame[at] ^= 1;
      try {
        Store opened = Store.open(storage(1 << 30), saved, 0);
        purses(2000).forEach(it -> assertThat(opened.balance(it.purse())).isEqualTo(it.tokens()));
        assertThat(opened.get(RecordKind.MACHINE, Hash.ZERO)).isEqualTo(new byte[5000]);
      } catch (DamagedStateException damage) {
        noticed++;
      }
      frame[at] ^= 1;
    }
    assertThat(noticed).isGreaterThan(64);
  }

  @ParameterizedTest
  @CsvSource({"60, 10", "4000, 3", "4000, 3000"})
  void aReaderWithAnEarlierVersionIsSentWhatChanged(int keys, int changes) {
    Random random = new Random(keys + changes);
    Store store = new Store(storage(100_000));
    Model model = new Model();
    IntStream.range(0, 2 * keys).forEach(_ -> model.changeAtRandom(store, random, keys, false));
    store.commit();
    for (int height = 1; height <= 12; height++) {
      SavedRoot base = save(store);
      store.beginHeight(height);
      boolean isShrinking = height % 6 > 2;
      IntStream.range(0, changes)
          .forEach(_ -> model.changeAtRandom(store, random, keys, isShrinking));
      Hash root = store.commit();
      try (StoreView view = store.view()) {
        StoreLoader loader = new StoreLoader(storage(0), base, null, height, root, view.manifest());
        long sentBytes = 0;
        for (int i = 0; i < loader.chunkCount(); i++) {
          if (loader.lacks(i)) {
            byte[] chunk = view.chunkSince(i, height - 1);
            sentBytes += chunk.length;
            loader.add(i, chunk);
          }
        }
        assertThat(sentBytes).isLessThan(changes * 50_000L);
        model.check(loader.finish(0));
      }
    }
  }

  @Test
  void aLoaderGoesOnFromTheChunksOfUnfinishedOnes() {
    Store store = funded(100_000, 1 << 30);
    StoreLoader loader = null;
    long sentBytes = 0;
    for (int height = 1; height <= 4; height++) {
      store.beginHeight(height);
      new Random(height).ints(40, 0, 100_000).forEach(i -> store.move(address(i), 0, 1));
      Hash root = store.commit();
      try (StoreView view = store.view()) {
        loader = new StoreLoader(storage(0), null, loader, height, root, view.manifest());
        for (int i = 0; i < loader.chunkCount() * height / 4; i++) {
          long held = loader.heldHeight(i);
          if (loader.lacks(i)) {
            byte[] chunk = held == 0 ? view.chunk(i) : view.chunkSince(i, held);
            sentBytes += chunk.length;
            loader.add(i, chunk);
          }
        }
      }
    }
    assertThat(sentBytes).isLessThan(100_000 * 40 * 5 / 4);
    SavedRoot saved = save(Objects.requireNonNull(loader).finish(0));
    List<Hash> all = purses(100_000).stream().map(Amount::purse).toList();
    long[] balances = store.balances(all);
    log.forgetBelow(saved.keepFromOffset());
    assertThat(Store.open(storage(0), saved, 0).balances(all)).isEqualTo(balances);
  }

  @Test
  void readingAllRecordsOfAKindLeavesTheCacheWithinItsLimit() {
    Store store = funded(10, 100_000);
    IntStream.range(0, 5000).forEach(i -> store.put(RecordKind.MACHINE, address(i), new byte[99]));
    store.put(RecordKind.MACHINE, address(5000), new byte[100_000]);
    store.commit();

    Store opened = Store.open(storage(100_000), save(store), 0);
    assertThat(opened.records(RecordKind.MACHINE).stream().mapToInt(it -> it.length).sum())
        .isEqualTo(5000 * 99 + 100_000);
    assertThat(opened.cachedBytes()).isLessThanOrEqualTo(100_000);
  }

  @Test
  void falseChangesAreRefused() {
    Store store = funded(3000, 1 << 30);
    SavedRoot base = save(store);
    store.beginHeight(1);
    store.move(address(1), 0, 1);
    Hash root = store.commit();
    try (StoreView view = store.view()) {
      StoreLoader loader = new StoreLoader(storage(0), base, null, 1, root, view.manifest());
      byte[] honest = view.chunkSince(0, 0);
      Random random = new Random(5);
      for (int at = 0; at < honest.length; at++) {
        byte[] chunk = honest.clone();
        chunk[at] ^= (byte) (1 << random.nextInt(8));
        assertThatThrownBy(() -> loader.add(0, chunk)).isInstanceOf(MalformedException.class);
      }
      byte[] endless = new byte[Chunk.WEIGHT_MAX];
      Arrays.fill(endless, (byte) Chunk.Shape.BRANCH.ordinal());
      assertThatThrownBy(() -> loader.add(0, endless)).isInstanceOf(MalformedException.class);
      loader.add(0, honest);
      assertThat(loader.finish(0).balance(address(1))).isEqualTo(3);
    }
  }
}
