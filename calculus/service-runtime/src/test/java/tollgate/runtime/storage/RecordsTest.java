package tollgate.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;

/** A table that is larger than the cache. */
class RecordsTest {
  private static final int ROWS = 60_000;
  private static final int HOT_ROWS = 200;

  private int reads;
  private final Map<Hash, byte[]> stored =
      new HashMap<>() {
        @Override
        public byte[] get(Object key) {
          reads++;
          return super.get(key);
        }
      };
  private final Records records = new Records(Edition.NEWEST, RecordSource.of(stored));
  private final OrderedMap table = new OrderedMap(records, Family.STATE.key());
  private final Random random = new Random(1);
  private byte[] marks = new byte[ROWS];

  RecordsTest() {
    for (int row = 0; row < ROWS; row++) {
      table.put(key(row), value(0));
      if (row % 1000 == 999) {
        flush();
      }
    }
  }

  @Test
  void itsLeavesKeepEveryWriteAndNoneThatWasUndone() {
    for (int cut = 1; cut < 100; cut++) {
      byte[] before = marks.clone();
      records.listNodesIn(new NodeVisits(true));
      for (int i = 0; i < 1000; i++) {
        int row = random.nextInt(ROWS);
        assertThat(table.get(key(row))).isEqualTo(value(marks[row]));
        marks[row] = (byte) cut;
        table.put(key(row), value(cut));
      }
      if (random.nextInt(4) == 0) {
        records.discard();
        marks = before;
      } else {
        flush();
      }
    }
  }

  @Test
  void aSweepOverItLeavesItsBusyRowsInTheCache() {
    for (int cut = 0; cut < 200; cut++) {
      readInOneCut(0, HOT_ROWS + cut % 2);
    }
    for (int first = HOT_ROWS; first < ROWS - 1000; first += 1000) {
      readInOneCut(first, 1000);
    }
    reads = 0;
    readInOneCut(0, HOT_ROWS);

    assertThat(reads).isZero();
  }

  @Test
  void whatIsInMemoryChangesNoCountOfVisits() {
    for (int cut = 0; cut < 40; cut++) {
      Records cold = new Records(Edition.NEWEST, RecordSource.of(stored));

      assertThat(visitsIn(records, cut)).as("cut " + cut).isEqualTo(visitsIn(cold, cut));
      flush();
    }
  }

  /** Neighbouring rows are read, put and removed, and some of that is undone. */
  private static long visitsIn(Records records, int seed) {
    Random random = new Random(seed);
    OrderedMap table = new OrderedMap(records, Family.STATE.key());
    NodeVisits visits = new NodeVisits(true);
    records.unmetered(() -> table.get(key(0)));
    records.listNodesIn(visits);
    for (int call = 0; call < 100; call++) {
      int row = random.nextInt(4) * ROWS / 4 + random.nextInt(8);
      records.unmetered(() -> table.get(key(row + 8)));
      records.savepoint();
      table.ceiling(key(row));
      if (random.nextBoolean()) {
        table.put(key(row), value(seed));
      } else {
        table.remove(key(row));
      }
      if (random.nextInt(3) == 0) {
        records.rollBack();
      }
    }
    return visits.times(4);
  }

  private void readInOneCut(int first, int count) {
    records.listNodesIn(new NodeVisits(true));
    for (int row = first; row < first + count; row++) {
      assertThat(table.get(key(row))).isNotNull();
    }
    flush();
  }

  private void flush() {
    records.flush().forEach(change -> stored.compute(change.key(), (_, _) -> change.value()));
  }

  private static byte[] key(int row) {
    return new Encoder().fixed64(row).toArray();
  }

  /** It fills a leaf. */
  private static byte[] value(int mark) {
    byte[] value = new byte[900];
    Arrays.fill(value, (byte) mark);
    return value;
  }
}
