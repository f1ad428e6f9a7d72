package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64, 300})
  void itKeepsWhatTwoGenerationsOfMapsWould(int rowsMin) {
    RecentRows rows = new RecentRows(rowsMin, 2);
    Map<Hash, Long> young = new HashMap<>();
    Map<Hash, Long> old = new HashMap<>();
    SplittableRandom random = new SplittableRandom(rowsMin);
    for (long step = 1; step < 20_000; step++) {
      long[] words = new long[4];
      words[random.nextInt(4)] = random.nextInt(rowsMin + 1);
      Hash key = new Hash(words[0], words[1], words[2], words[3]);
      Long expected = young.getOrDefault(key, old.get(key));
      boolean opens = random.nextBoolean();
      int row = opens ? rows.open(key) : rows.find(key);
      assertThat(row != RecentRows.ABSENT).isEqualTo(opens || expected != null);
      if (row != RecentRows.ABSENT) {
        assertThat(rows.get(row, 1)).isEqualTo(expected == null ? 0 : expected);
        rows.set(row, 1, step);
        if (!young.containsKey(key) && young.size() == rowsMin) {
          old = young;
          young = new HashMap<>();
        }
        young.put(key, step);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64})
  void aPinnedRowIsKeptHoweverManyOthersCome(int rowsMin) {
    RecentRows rows = new RecentRows(rowsMin, 2, 0);
    Map<Hash, Long> pinned = new HashMap<>();
    SplittableRandom random = new SplittableRandom(rowsMin);
    for (long step = 1; step < 5_000; step++) {
      Hash key = new Hash(random.nextInt(20 * rowsMin), 0, 0, 0);
      int row = rows.open(key);
      assertThat(rows.get(row, 0)).isEqualTo(pinned.getOrDefault(key, 0L));
      long pin = random.nextInt(4) == 0 ? step : 0;
      rows.set(row, 0, pin);
      pinned.compute(key, (_, _) -> pin == 0 ? null : pin);
      if (step % 50 == 0) {
        assertThat(rows.pinned(_ -> true)).containsExactlyInAnyOrderElementsOf(pinned.keySet());
      }
    }
  }
}
