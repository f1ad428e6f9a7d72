package tollgate.machine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.TableKey.Part;

class TableTest {
  private static final long TABLE = 7;

  @Test
  void itIsAnOrderedMapWhoseRecordsAndTicksOweNothingToTheCache() {
    assertThat(play(0)).isEqualTo(play(50_000)).isEqualTo(play(Long.MAX_VALUE));
  }

  /** Grows a table to three levels and empties it, undoing some rounds. Returns a digest of all. */
  private static Hash play(long cacheBytes) {
    Map<Hash, byte[]> stored = new HashMap<>();
    Records records = new Records(RecordSource.of(stored));
    Tally tally = new Tally();
    Pager pager = new Pager(Edition.NEWEST, records, new Cache(cacheBytes), tally);
    TreeMap<TableKey, Long> model =
        new TreeMap<>(Comparator.comparingLong(TableKey::a).thenComparingLong(TableKey::c));
    Random random = new Random(3);
    Encoder seen = new Encoder();
    int recordsMax = 0;
    for (int round = 0; round < 40 || !model.isEmpty(); round++) {
      TreeMap<TableKey, Long> changed = new TreeMap<>(model);
      pager.begin(TABLE + 1);
      for (int i = round % 7 == 0 ? 20_000 : 200; i > 0; i--) {
        step(pager.table(TABLE), changed, random, round < 40 ? 0.7 : 0);
      }
      if (round % 5 != 4) {
        pager.commit();
        model = changed;
      }
      pager.end();
      records
          .takeChanges()
          .forEach(
              (key, written) -> {
                byte[] bytes = written == null ? null : written.bytes().get();
                assertThat(bytes != null || stored.containsKey(key)).isTrue();
                stored.compute(key, (_, _) -> bytes);
                seen.hash(key).bytes(bytes == null ? new byte[0] : bytes);
              });
      seen.nat(tally.ticks);
      recordsMax = Math.max(recordsMax, stored.size());
    }
    assertThat(recordsMax).isGreaterThan(256);
    assertThat(stored).isEmpty();
    return seen.digest();
  }

  private static void step(
      Table table, NavigableMap<TableKey, Long> model, Random random, double puts) {
    TableKey key = Part.CHANNEL.at(random.nextInt(500), 0, random.nextLong(), 0);
    TableKey after = model.ceilingKey(key);
    TableKey before = model.floorKey(key);
    assertThat(table.first(key, 1)).isEqualTo(entry(model, after, key));
    assertThat(table.last(key, 1)).isEqualTo(entry(model, before, key));
    TableKey near = after != null ? after : before;
    if (random.nextDouble() < puts) {
      model.put(key, random.nextLong());
      table.put(key, model.get(key));
    } else if (near != null) {
      assertThat(table.remove(near)).isEqualTo(model.remove(near));
    }
  }

  private static Table.Entry entry(Map<TableKey, Long> model, TableKey found, TableKey sought) {
    return found == null || found.a() != sought.a()
        ? null
        : new Table.Entry(found, model.get(found));
  }
}
