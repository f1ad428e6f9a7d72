package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import tollgate.codec.Hash;

/** What a store should hold. */
record Model(Map<Hash, Long> balances, Map<Hash, byte[]> records) {
  Model() {
    this(new HashMap<>(), new HashMap<>());
  }

  Model copy() {
    return new Model(new HashMap<>(balances), new HashMap<>(records));
  }

  void changeAtRandom(Store store, Random random, int keys, boolean isShrinking) {
    Hash key = new Hash(0, 0, 0, random.nextInt(keys));
    boolean isRemoval = random.nextInt(10) < (isShrinking ? 9 : 2);
    if (random.nextBoolean()) {
      long before = balances.getOrDefault(key, 0L);
      long after = isRemoval ? 0 : 1 + random.nextInt(1000);
      store.move(key, before, after);
      balances.put(key, after);
    } else if (isRemoval) {
      store.remove(RecordKind.MACHINE, key);
      records.remove(key);
    } else {
      byte[] value = new byte[random.nextInt(random.nextInt(30) == 0 ? 100_000 : 100)];
      random.nextBytes(value);
      store.put(RecordKind.MACHINE, key, value);
      records.put(key, value);
    }
  }

  Hash freshRoot() {
    Store fresh = new Store();
    balances.forEach((key, tokens) -> fresh.move(key, 0, tokens));
    records.forEach((key, value) -> fresh.put(RecordKind.MACHINE, key, value));
    return fresh.commit();
  }

  void check(Store store) {
    balances.forEach((key, tokens) -> assertThat(store.balance(key)).isEqualTo(tokens));
    assertThat(store.records(RecordKind.MACHINE))
        .containsExactlyElementsOf(records.keySet().stream().sorted().map(records::get).toList());
    assertThat(store.purseCount())
        .isEqualTo(balances.values().stream().filter(tokens -> tokens > 0).count());
  }
}
