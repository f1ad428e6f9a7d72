package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.protocol.Lineup;

class HandoverListTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/handovers-have-a-ceiling.md",
      withExceptions = AssertionError.class)
  void aCommitteeOf300CanChangeDailyForTwelveYears() {
    List<Lineup.Seat> pool = NetworkFileTest.seats(301, "10.0.0.1:7400", "http://10.0.0.1:7401");
    List<Lineup> lineups =
        IntStream.rangeClosed(1, 12 * 365)
            .mapToObj(day -> new Lineup(day, pool.subList(day % 2, 300 + day % 2), List.of()))
            .toList();

    assertThatCode(() -> HandoverList.checkRoomFor(lineups)).doesNotThrowAnyException();
  }
}
