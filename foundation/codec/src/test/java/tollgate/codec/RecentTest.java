package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentTest {
  @Test
  void itKeepsWhatAMapInOrderOfUseWould() {
    Recent<Integer, Integer> recent = new Recent<>(20);
    LinkedHashMap<Integer, Integer> plain = new LinkedHashMap<>(16, 0.75f, true);
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int key = random.nextInt(40);
      switch (random.nextInt(8)) {
        case 0 -> assertThat(recent.remove(key)).isEqualTo(plain.remove(key));
        case 1, 2, 3 -> {
          recent.put(key, step);
          plain.put(key, step);
        }
        default -> assertThat(recent.get(key)).isEqualTo(plain.get(key));
      }
      if (plain.size() > 20) {
        plain.pollFirstEntry();
      }
    }
  }

  @Test
  void theLeastRecentlyUsedGoesFirst() {
    Recent<Integer, String> recent = new Recent<>(4, String::length);
    recent.put(1, "aa");
    recent.put(2, "bb");
    assertThat(recent.get(1)).isEqualTo("aa");
    recent.put(3, "c");

    assertThat(recent.get(2)).isNull();
    assertThat(recent.remove(1)).isEqualTo("aa");
    recent.put(4, "ddd");
    assertThat(recent.get(3)).isEqualTo("c");
  }
}
