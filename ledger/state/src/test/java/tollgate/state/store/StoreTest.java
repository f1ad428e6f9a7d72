package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.Amount;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.StateTree;
import tollgate.state.Schedules;

class StoreTest {
  private static Hash address(int number) {
    return new Hash(0, 0, 0, number);
  }

  private static Store funded(int purses) {
    Store store = new Store();
    store.creditAll(
        IntStream.range(0, purses).mapToObj(i -> new Amount(address(i), i + 1)).toList());
    store.commit();
    return store;
  }

  private static StoreLoader load(StoreView view, Hash root) {
    StoreLoader loader = new StoreLoader(root, view.manifest());
    assertThat(loader.chunkCount()).isEqualTo(view.chunkCount());
    for (int i = view.chunkCount() - 1; i >= 0; i--) {
      loader.add(i, view.chunk(i));
    }
    return loader;
  }

  private record Pinned(StoreView view, Hash root, Model model) {
    void checkAndClose() {
      model.balances().forEach((key, tokens) -> assertThat(view.balance(key)).isEqualTo(tokens));
      StoreLoader loader = load(view, root);
      assertThat(loader.finish(0).records(RecordKind.MACHINE))
          .containsExactlyElementsOf(
              model.records().keySet().stream().sorted().map(model.records()::get).toList());
      view.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 60, 1500})
  void rootsDependOnContentsAloneAndViewsKeepTheirs(int keys) {
    Random random = new Random(keys);
    Store store = new Store();
    Model model = new Model();
    List<Pinned> pinned = new ArrayList<>();
    for (int round = 0; round < 120; round++) {
      for (int i = random.nextInt(keys / 2); i > 0; i--) {
        model.changeAtRandom(store, random, keys, round % 40 >= 20);
      }
      Hash root = store.commit();
      assertThat(root).isEqualTo(model.freshRoot());
      if (random.nextBoolean()) {
        pinned.add(new Pinned(store.view(), root, model.copy()));
      }
      while (random.nextInt(8) < pinned.size() - 1) {
        pinned.remove(random.nextInt(pinned.size())).checkAndClose();
      }
    }
    pinned.forEach(Pinned::checkAndClose);
    assertThat(store.purseTotal())
        .isEqualTo(model.balances().values().stream().mapToLong(Long::longValue).sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32 * 1024, 32 * 1024 + 1, 64 * 1024, 3_000_000})
  void recordsOfAnySizeSurviveAndLeaveNothing(int size) {
    byte[] value = new byte[size];
    new Random(size).nextBytes(value);
    Store store = new Store();
    Hash empty = store.commit();
    store.put(RecordKind.DELAYED, Hash.ZERO, value);
    Hash root = store.commit();
    try (StoreView view = store.view()) {
      assertThat(load(view, root).finish(0).records(RecordKind.DELAYED)).containsExactly(value);
      for (int i = 0; i < view.chunkCount(); i++) {
        assertThat(view.chunk(i).length).isLessThanOrEqualTo(1 + Chunk.WEIGHT_MAX);
      }
    }
    store.remove(RecordKind.DELAYED, Hash.ZERO);
    assertThat(store.commit()).isEqualTo(empty);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12, 13, 60_000})
  void provesBalancesAndAbsence(int purses) {
    Store store = funded(purses);
    List<Hash> asked = IntStream.range(0, 100).mapToObj(i -> address(purses - 50 + i)).toList();
    long[] balances = store.balances(asked);
    try (StoreView view = store.view()) {
      for (int i = 0; i < asked.size(); i++) {
        BalanceProof proof = view.prove(asked.get(i));
        long expected = i < 50 ? Math.max(0, purses - 50 + i + 1) : 0;
        assertThat(proof.stateRoot()).isEqualTo(store.commit());
        assertThat(proof.balance()).isEqualTo(expected).isEqualTo(balances[i]);
        // These addresses share 200 bits, which must not make the tree deep.
        assertThat(proof.branches().size()).isLessThan(10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000, 100_000_000})
  void batchesUnderAnyScheduleDoWhatSingleChangesDo(long cacheBytes) {
    Random random = new Random(cacheBytes);
    Store single = new Store();
    Store batched = new Store(new Storage(new MemoryLog(), cacheBytes, 256 << 10));
    for (int round = 0; round < 16; round++) {
      boolean isShrinking = round % 8 >= 5;
      List<Hash> addresses =
          random.ints(2000, 0, 3000).distinct().mapToObj(StoreTest::address).toList();
      Hash[] keys = addresses.stream().map(StateTree::purseKey).toArray(Hash[]::new);
      long[] debits = batched.balancesAt(keys, Schedules.any(round));
      assertThat(debits).isEqualTo(addresses.stream().mapToLong(single::balance).toArray());
      long[] credits = random.longs(keys.length, 0, isShrinking ? 1 : 9).toArray();
      Map<Hash, byte[]> records = new HashMap<>();
      for (int i = 0; i < keys.length; i++) {
        single.move(addresses.get(i), debits[i], credits[i]);
        if (isShrinking) {
          single.remove(RecordKind.MACHINE, keys[i]);
        } else {
          records.put(keys[i], new byte[random.nextInt(i % 200 == 0 ? 70_000 : 1200)]);
          single.put(RecordKind.MACHINE, keys[i], records.get(keys[i]));
        }
      }
      Hash before = batched.commit();
      try (StoreView view = batched.view()) {
        batched.setAllAt(keys, debits, credits, Schedules.any(round));
        batched.writeAll(
            RecordKind.MACHINE,
            Arrays.asList(keys),
            key -> key,
            records::get,
            Schedules.any(round));
        assertThat(batched.commit()).isEqualTo(single.commit());
        assertThat(load(view, before).isComplete()).isTrue();
      }
      assertThat(batched.purseTotal()).isEqualTo(single.purseTotal());
      assertThat(batched.cachedBytes())
          .isEqualTo(Cache.loadedBytes(batched.root()) - batched.root().heapBytes());
    }
  }

  @Test
  void anotherLeafDoesNotProveAbsence() {
    Store store = funded(5000);
    try (StoreView view = store.view()) {
      BalanceProof other = view.prove(address(1));
      BalanceProof forged = new BalanceProof(address(2), other.branches(), other.leaf());
      assertThat(forged.balance()).isZero();
      assertThat(forged.stateRoot()).isNotEqualTo(store.commit());
    }
  }

  @Test
  void refusesEveryDamagedManifestAndChunk() {
    Store store = funded(30_000);
    store.put(RecordKind.PROGRAM, Hash.ZERO, new byte[100]);
    Hash root = store.commit();
    Random random = new Random(1);
    try (StoreView view = store.view()) {
      for (int at = 0; at < view.manifest().length; at++) {
        byte[] manifest = view.manifest();
        manifest[at] ^= (byte) (1 << random.nextInt(8));
        assertThatThrownBy(() -> new StoreLoader(root, manifest))
            .isInstanceOf(MalformedException.class);
      }
      StoreLoader loader = new StoreLoader(root, view.manifest());
      assertThat(loader.chunkCount()).isEqualTo(5);
      for (int trial = 0; trial < 200; trial++) {
        int index = trial % 5;
        byte[] chunk = view.chunk(trial % 7 == 0 ? (index + 1) % 5 : index);
        chunk[random.nextInt(chunk.length)] ^= (byte) (trial % 7 == 0 ? 0 : 1 << random.nextInt(8));
        assertThatThrownBy(() -> loader.add(index, chunk)).isInstanceOf(MalformedException.class);
      }
      List<Integer> order = new ArrayList<>(List.of(0, 1, 1, 2, 3, 4));
      Collections.shuffle(order, random);
      order.forEach(index -> loader.add(index, view.chunk(index)));
      Store loaded = loader.finish(store.purseTotal());
      assertThat(loaded.purseCount()).isEqualTo(30_000);
      assertThat(IntStream.range(0, 30_000).mapToLong(i -> loaded.balance(address(i))).sum())
          .isEqualTo(store.purseTotal());
    }
  }

  @Test
  void refusesKeysThatCouldNeverSplitIntoLeaves() {
    Store store = funded(100_000);
    try (StoreView view = store.view()) {
      Encoder chunk = new Encoder().u8(Chunk.WHOLE);
      LongStream.range(0, 13).forEach(i -> chunk.hash(new Hash(i << 60, 0, 0, 0)).fixed64(1));
      StoreLoader loader = new StoreLoader(store.commit(), view.manifest());
      assertThatThrownBy(() -> loader.add(0, chunk.toArray()))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("outside its subtree");
    }
  }

  @Test
  void anOldViewCostsAtMostOneCopyAndStaysReadableMeanwhile() {
    Store store = funded(20_000);
    long atRest = store.cachedBytes();
    Hash root = store.commit();
    StoreView old = store.view();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 20).forEach(_ -> load(old, root).finish(0)));
    Deque<StoreView> recent = new ArrayDeque<>();
    Random random = new Random(2);
    for (int cut = 0; cut < 4000; cut++) {
      random.ints(40, 0, 20_000).forEach(i -> store.move(address(i), 0, 1));
      store.commit();
      recent.add(store.view());
      if (recent.size() > 4) {
        recent.remove().close();
      }
    }
    reader.join();
    assertThat(store.cachedBytes()).isLessThan(atRest * 5 / 2);
    old.close();
    assertThatThrownBy(() -> old.balance(address(1))).hasMessageContaining("closed");
  }

  @Test
  void haltsRatherThanOverdraw() {
    assertThatThrownBy(() -> funded(3).move(address(0), 2, 5)).hasMessageContaining("negative");
  }
}
