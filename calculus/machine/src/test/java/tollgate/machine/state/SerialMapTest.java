package tollgate.machine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SerialMapTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 60, 3000})
  void itAgreesWithAHashMap(int serials) {
    Random random = new Random(serials);
    SerialMap<Integer> map = new SerialMap<>();
    Map<Long, Integer> expected = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      long serial = random.nextInt(serials);
      assertThat(map.get(serial)).isEqualTo(expected.get(serial));
      if (random.nextBoolean()) {
        map.put(serial, step);
        expected.put(serial, step);
      } else {
        assertThat(map.remove(serial)).isEqualTo(expected.remove(serial));
      }
    }
    assertThat(map.values()).containsExactlyElementsOf(new TreeMap<>(expected).values());
  }
}
