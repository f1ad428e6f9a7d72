package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/** Reads are right while another thread moves, splits, merges, copies and evicts their pages. */
class GlanceTest {
  private static final int KEYS = 3_000;

  private final Hash[] keys =
      IntStream.range(0, KEYS).mapToObj(i -> Hash.ofText("" + i)).toArray(Hash[]::new);
  private final byte[] @Nullable [] records = new byte[KEYS][];
  private final long[] balances = new long[KEYS];
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE / 2, 1_000_000})
  void readsBesideASeal(long cacheBytes) {
    Store store = new Store(new Storage(new MemoryLog(), cacheBytes, 1 << 20));
    store.commit();
    store.save();
    store.defer(1);
    for (int height = 1; height <= 150; height++) {
      change(store, height % 20 < 10 ? 0.95 : 0.02);
      boolean isViewed = height % 3 == 0;
      CompletableFuture<StoreView> sealed = new CompletableFuture<>();
      store.handOver(sealed::join);
      store.defer(height + 1);
      sealed.completeAsync(
          () -> {
            store.seal(Workers.NONE);
            return store.view();
          });
      do {
        int at = random.nextInt(KEYS - 100);
        for (int i = at; i < at + 100; i++) {
          assertThat(Arrays.equals(store.get(RecordKind.MACHINE, keys[i]), records[i])).isTrue();
        }
        assertThat(store.balancesAt(Arrays.copyOfRange(keys, at, at + 100), Workers.NONE))
            .isEqualTo(Arrays.copyOfRange(balances, at, at + 100));
      } while (!sealed.isDone());
      if (!isViewed) {
        sealed.join().close();
      }
      assertThat(store.purseCount())
          .isEqualTo(Arrays.stream(balances).filter(it -> it > 0).count());
    }
  }

  private void change(Store store, double fullShare) {
    int[] some = random.ints(KEYS / 3, 0, KEYS).distinct().toArray();
    long[] before = Arrays.stream(some).mapToLong(i -> balances[i]).toArray();
    for (int i : some) {
      balances[i] = random.nextDouble() < fullShare ? 1 + random.nextInt(1000) : 0;
      records[i] = null;
      if (balances[i] > 0) {
        byte[] value = new byte[random.nextInt(i % 500 == 0 ? 70_000 : i % 9 == 0 ? 2_000 : 200)];
        random.nextBytes(value);
        records[i] = value;
        store.put(RecordKind.MACHINE, keys[i], value);
      } else {
        store.remove(RecordKind.MACHINE, keys[i]);
      }
    }
    store.setAllAt(
        Arrays.stream(some).mapToObj(i -> keys[i]).toArray(Hash[]::new),
        before,
        Arrays.stream(some).mapToLong(i -> balances[i]).toArray(),
        Workers.NONE);
  }
}
