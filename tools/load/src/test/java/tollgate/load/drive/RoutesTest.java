package tollgate.load.drive;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private final Routes routes =
      new Routes(
          IntStream.range(0, 4)
              .mapToObj(region -> IntStream.range(75 * region, 75 * region + 75).boxed().toList())
              .toList(),
          1);

  @Test
  void aUserTriesItsRegionTwiceAndThenTheOthers() {
    List<Integer> route = routes.of(17, 2);
    assertThat(route).doesNotHaveDuplicates().isEqualTo(routes.of(17, 2));
    assertThat(route.stream().map(validator -> validator / 75)).startsWith(2, 2, 3, 0, 1, 2);
  }

  @Test
  void aFewValidatorsAreFarBusier() {
    var users =
        IntStream.range(0, 10_000)
            .boxed()
            .collect(groupingBy(user -> routes.of(user, 0).getFirst(), counting()));
    assertThat(users).hasSize(75);
    assertThat(Collections.max(users.values())).isGreaterThan(10 * 10_000 / 75);
  }
}
