package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvenSortTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 24, 25, 64, 1000, 20_000})
  void agreesWithTheLibraryHoweverTheNumbersAreSpread(int count) {
    Random random = new Random(count);
    List<LongSupplier> spreads =
        List.of(
            random::nextLong,
            () -> 7,
            () -> random.nextInt(10) - 5,
            () -> random.nextLong() >> random.nextInt(Long.SIZE),
            () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE - random.nextInt(1000));
    for (LongSupplier spread : spreads) {
      long[] numbers = new long[count + 3];
      Arrays.setAll(numbers, _ -> spread.getAsLong());
      long[] wanted = numbers.clone();
      Arrays.sort(wanted, 0, count);

      EvenSort.sort(numbers, count);

      assertThat(numbers).isEqualTo(wanted);
    }
  }
}
