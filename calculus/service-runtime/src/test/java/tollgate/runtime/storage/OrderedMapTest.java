package tollgate.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;

class OrderedMapTest {
  private final Map<Hash, byte[]> stored = new HashMap<>();
  private int reads;

  @Test
  void itAgreesWithATreeMapThroughRollbacksAndRestartsAndLeavesNothing() {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      int padding = seed % 2 * 1000;
      TreeMap<Bytes, Bytes> model = new TreeMap<>();
      for (int round = 0; round < 120; round++) {
        OrderedMap map = opened();
        TreeMap<Bytes, Bytes> next = new TreeMap<>(model);
        change(map, next, random, padding, round < 70 ? 4 : 2);
        map.records().savepoint();
        change(map, new TreeMap<>(next), random, padding, 2);
        map.records().rollBack();
        model = next;
        flush(map);
      }
      OrderedMap map = opened();
      List<Bytes> keys = new ArrayList<>();
      for (OrderedMap.Entry entry = map.first(); entry != null; entry = map.after(entry)) {
        keys.add(Bytes.wrap(entry.key()));
      }
      assertThat(keys).as("seed " + seed).isNotEmpty().isEqualTo(List.copyOf(model.keySet()));
      Collections.shuffle(keys, random);
      keys.forEach(key -> map.remove(key.array()));
      flush(map);
      assertThat(stored).containsOnlyKeys(Family.SERIAL.key());
    }
  }

  @Test
  void aRowAmongTwoHundredThousandIsThreeReadsAndOneWrite() {
    OrderedMap map = opened();
    for (int row = 0; row < 200_000; row++) {
      map.records().savepoint();
      map.put(Hash.ofText("row " + row).toBytes(), new byte[40]);
    }
    flush(map);
    reads = 0;
    OrderedMap cold = opened();
    cold.put(Hash.ofText("row 77").toBytes(), new byte[40]);

    assertThat(reads).isEqualTo(3);
    assertThat(cold.records().flush()).hasSize(1);
  }

  @Test
  void aCursorSeesWhatChangesAheadOfIt() {
    Random random = new Random(1);
    OrderedMap map = opened();
    TreeMap<Bytes, Bytes> model = new TreeMap<>();
    for (int round = 0; round < 40; round++) {
      change(map, model, random, 0, 4);
      byte[] prefix = {(byte) (round % 4 * 85)};
      OrderedMap.Cursor cursor = map.new Cursor(prefix, new byte[0]);
      for (Bytes key = model.ceilingKey(Bytes.wrap(prefix));
          key != null && key.array()[0] == prefix[0];
          key = model.higherKey(key)) {
        OrderedMap.Entry entry = cursor.next();
        assertThat(Bytes.wrap(entry.key())).isEqualTo(key);
        assertThat(Bytes.wrap(entry.value())).isEqualTo(model.get(key));
        if (random.nextInt(8) == 0) {
          change(map, model, random, 0, 3);
        }
      }
      assertThat(cursor.next()).isNull();
    }
  }

  private static void change(
      OrderedMap map,
      NavigableMap<Bytes, Bytes> model,
      Random random,
      int padding,
      int putsInFive) {
    for (int step = 0; step < 30; step++) {
      byte[] key = new byte[padding + random.nextInt(7)];
      for (int i = padding; i < key.length; i++) {
        key[i] = (byte) (random.nextInt(4) * 85);
      }
      Bytes above = model.ceilingKey(Bytes.wrap(key));
      OrderedMap.Entry found = map.ceiling(key);
      assertThat(found == null ? null : Bytes.wrap(found.key())).isEqualTo(above);
      assertThat(Optional.ofNullable(map.get(key)).map(Bytes::wrap).orElse(null))
          .isEqualTo(model.get(Bytes.wrap(key)));
      if (random.nextInt(5) < putsInFive) {
        byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 70_000 : 200)];
        random.nextBytes(value);
        map.put(key, value);
        model.put(Bytes.wrap(key), Bytes.wrap(value));
      } else {
        Bytes gone = above == null || random.nextInt(4) == 0 ? Bytes.wrap(key) : above;
        map.remove(gone.array());
        model.remove(gone);
      }
    }
  }

  private OrderedMap opened() {
    RecordSource source =
        new RecordSource() {
          @Override
          public byte[] get(Hash key) {
            reads++;
            return stored.get(key);
          }

          @Override
          public Iterable<byte[]> all() {
            return stored.values();
          }
        };
    return new OrderedMap(new Records(Edition.NEWEST, source), Family.STATE.key());
  }

  private void flush(OrderedMap map) {
    map.records().flush().forEach(change -> stored.compute(change.key(), (_, _) -> change.value()));
  }
}
