package tollgate.load.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import tollgate.protocol.DevelopmentPurses;

class PlanTest {
  private static final Population KESTREL = new Population(2_000_000, 4);
  private static final List<Planned> PEAK = all(new Plan(7, Schedule.steady(833, 60), KESTREL));

  @Test
  void aSeedFixesThePlan() {
    assertThat(all(new Plan(7, Schedule.steady(833, 60), KESTREL))).isEqualTo(PEAK);
    assertThat(all(new Plan(8, Schedule.steady(833, 60), KESTREL))).isNotEqualTo(PEAK);
  }

  @Test
  void everySecondHasExactlyItsRate() {
    var burst = new Schedule(List.of(new Schedule.Step(10, 2), new Schedule.Step(50, 1)));
    List<Planned> plan = all(new Plan(1, burst, KESTREL));
    assertThat(countBy(plan.stream(), planned -> planned.atMs() / 1000))
        .isEqualTo(Map.of(0L, 10L, 1L, 10L, 2L, 50L));
    assertThat(plan.stream().map(Planned::atMs).toList()).isSorted();
  }

  @Test
  void everyKindOfBusinessAppearsAndBidsLead() {
    Map<String, Long> kinds = countBy(PEAK.stream(), planned -> planned.action().kind());
    assertThat(kinds).hasSize(11);
    assertThat(kinds.get("Bid")).isEqualTo(Collections.max(kinds.values()));
  }

  @Test
  void aFewUsersAndAuctionsAreFarBusier() {
    var perUser = countBy(PEAK.stream(), Planned::user);
    assertThat(Collections.max(perUser.values())).isGreaterThan(100 * PEAK.size() / perUser.size());
    var perAuction = countBy(actions(Action.Bid.class), Action.Bid::opening);
    assertThat(Collections.max(perAuction.values())).isGreaterThan(200);
  }

  @Test
  void callsFollowTheirOpeningAndBidsBunchBeforeTheClose() {
    int bids = 0;
    int inLastQuarter = 0;
    for (Planned planned : PEAK) {
      if (planned.action() instanceof Action.Call call) {
        Planned opening = PEAK.get((int) call.opening());
        assertThat(planned.atMs() - opening.atMs()).isGreaterThanOrEqualTo(Stories.NEWS_MS);
        if (call instanceof Action.Bid) {
          long closesAtMs = ((Action.OpenAuction) opening.action()).closesAtMs();
          bids++;
          inLastQuarter += 4 * (closesAtMs - planned.atMs()) < closesAtMs - opening.atMs() ? 1 : 0;
        }
      }
    }
    assertThat(inLastQuarter).isGreaterThan(bids * 2 / 5);
  }

  @Test
  void aCompanyIsOverdrawnFromEveryRegionAtOnce() {
    List<Planned> rush =
        PEAK.stream()
            .filter(planned -> planned.action() instanceof Action.CompanySpend)
            .limit(Stories.SPENDERS)
            .toList();
    assertThat(rush.stream().map(Planned::region)).contains(0, 1, 2, 3);
    assertThat(rush.getLast().atMs() - rush.getFirst().atMs()).isLessThan(50);
    assertThat(rush.stream().mapToLong(one -> ((Action.CompanySpend) one.action()).amount()).sum())
        .isGreaterThan(DevelopmentPurses.COMPANY_BALANCE);
  }

  @Test
  void aScheduleHasLimits() {
    assertThat(Schedule.steady(Schedule.RATE_MAX, Schedule.SECONDS_MAX).rateAt(0)).isPositive();
    assertThatIllegalArgumentException().isThrownBy(() -> Schedule.steady(0, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Schedule.steady(Schedule.RATE_MAX + 1, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Schedule.steady(1, Schedule.SECONDS_MAX + 1));
  }

  private static <T> Stream<T> actions(Class<T> kind) {
    return PEAK.stream().map(Planned::action).filter(kind::isInstance).map(kind::cast);
  }

  private static <T, K> Map<K, Long> countBy(Stream<T> items, Function<T, K> key) {
    return items.collect(groupingBy(key, counting()));
  }

  private static List<Planned> all(Plan plan) {
    return StreamSupport.stream(plan.spliterator(), false).toList();
  }
}
