package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Supply;

/** A leap that changes every page of a store which outgrows its cache. */
class LongLeapTest {
  private static final int PURSES = 50_000;
  private static final long CACHE_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theWayBackTakesLittleMemoryAndStillLeadsThere(boolean isTrue) {
    Store ahead = filled(100 << 20);
    Storage storage = new Storage(new MemoryLog(), CACHE_BYTES, 16 << 20);
    Store behind = filled(storage);
    Hash first = behind.committedRoot();
    Checkpoint to = payAll(ahead, 3);
    byte[] changes = ahead.recentChanges().merged(2, 3, Integer.MAX_VALUE).orElseThrow();
    Branch before = behind.root();

    Checkpoint claimed = isTrue ? to : at(3, Hash.ZERO, 0);
    assertThat(behind.leap(ClaimedChanges.decode(changes), claimed, Workers.NONE))
        .isEqualTo(isTrue);

    assertThat(Cache.loadedBytes(before)).isLessThan(CACHE_BYTES / 2);
    assertThat(behind.commit()).isEqualTo(isTrue ? to.stateRoot() : first);
    assertThat(payAll(behind, 4).stateRoot())
        .isEqualTo(isTrue ? payAll(ahead, 4).stateRoot() : to.stateRoot());
    assertThat(Store.open(storage, behind.save(), behind.purseTotal()).commit())
        .isEqualTo(behind.committedRoot());
  }

  private static Store filled(long cacheBytes) {
    return filled(new Storage(new MemoryLog(), cacheBytes, 64 << 20));
  }

  private static Store filled(Storage storage) {
    Store store = new Store(storage);
    payAll(store, 1);
    store.save();
    payAll(store, 2);
    return store;
  }

  private static Checkpoint payAll(Store store, long height) {
    store.beginHeight(height);
    IntStream.range(0, PURSES).forEach(i -> store.move(Hash.ofText("purse " + i), 0, 1));
    Hash root = store.commit();
    store.endHeight();
    return at(height, root, store.purseTotal());
  }

  private static Checkpoint at(long height, Hash root, long total) {
    Supply supply = new Supply(total, total, 0, 0);
    return new Checkpoint(height, Hash.ZERO, Hash.ZERO, 0, root, Hash.ZERO, 0, Hash.ZERO, supply);
  }
}
