package tollgate.load.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.audit.Rehearsed.POPULATION;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import tollgate.load.plan.Action;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Schedule;
import tollgate.load.plan.Shape;
import tollgate.load.record.Share;
import tollgate.protocol.Receipt;

/** The shapes that go beside the workload, as they are planned, run and audited. */
class ShapesTest {
  private static final Plan FREIGHT = new Plan(4, Schedule.steady(50, 6), POPULATION);
  private static final Plan MIX =
      new Plan(
          4,
          FREIGHT.schedule(),
          POPULATION,
          null,
          List.of(
              new Shape.Extra(Shape.COMPANIES, 180),
              new Shape.Extra(Shape.BACKEND, 20),
              new Shape.Extra(Shape.NEW_PROGRAMS, 5),
              new Shape.Extra(Shape.PAYOUTS, 1),
              new Shape.Extra(Shape.MERCHANT, 5),
              new Shape.Extra(Shape.PAYROLL, 5)));
  private static final Rehearsed NETWORK = Rehearsed.of(MIX);

  @Test
  void theyComeAtTheirRatesAndLeaveTheWorkloadAsItWas() {
    List<Planned> all = StreamSupport.stream(MIX.spliterator(), false).toList();

    assertThat(all).isSortedAccordingTo(Comparator.comparingLong(Planned::atMs));
    assertThat(all).filteredOn(it -> it.sequence() < 300).containsExactlyElementsOf(FREIGHT);
    assertThat(all.stream().collect(groupingBy(it -> it.action().kind(), counting())))
        .containsEntry("SelfPaidSpend", 960L)
        .containsEntry("BulkPayment", 120L + 50L)
        .containsEntry("NewProgram", 30L)
        .containsEntry("LongPayout", 6L);
  }

  @Test
  void aHotShapeIsHalfOfAllAndKeepsToTenPursesOrOneLane() {
    List<Action> payments = beside(Shape.HOT_PURSES);
    List<Action> calls = beside(Shape.HOT_SERVICE);

    assertThat(payments).hasSize(300);
    assertThat(payments.stream().map(ShapesTest::hotPurseOf).distinct()).hasSize(10);
    assertThat(calls).hasSize(200).extracting(it -> ((Action.Call) it).opening()).containsOnly(0L);
  }

  @Test
  void theirRecordFollowsThePlan() {
    assertThat(NETWORK.record(Share.ALL).followsThePlan(List.of(Share.ALL))).isTrue();
  }

  @Test
  void everyOneIsAnsweredAndAudited() throws IOException {
    AuditResult result = audit(NETWORK);

    assertThat(result.violations()).isEmpty();
    assertThat(result.checked()).containsEntry("answers", (long) NETWORK.planned().size());
    assertThat(result.checked().get("refusals")).isGreaterThan(960 / 4);
    assertThat(receiptsOf(Action.NewProgram.class))
        .hasSize(30)
        .extracting(Receipt::program)
        .doesNotHaveDuplicates();
  }

  @Test
  void aCompanysSpendThatLosesItsMoneyIsFound() throws IOException {
    Receipt spend =
        receiptsOf(Action.SelfPaidSpend.class).stream()
            .filter(it -> it.refusal() == null)
            .findFirst()
            .orElseThrow();

    assertThat(audit(NETWORK.replacing(spend, AuditTest.crediting(spend, List.of()))).violations())
        .extracting(AuditResult.Violation::promise)
        .contains(Promise.BALANCES_MATCH);
  }

  private static List<Action> beside(Shape shape) {
    Plan plan = new Plan(4, FREIGHT.schedule(), POPULATION, null, List.of(shape.atUsualRate()));
    return StreamSupport.stream(plan.spliterator(), false)
        .filter(it -> it.sequence() >= 300)
        .map(Planned::action)
        .toList();
  }

  private static int hotPurseOf(Action payment) {
    return payment instanceof Action.BulkPayment it ? it.from() : ((Action.Move) payment).to();
  }

  private static List<Receipt> receiptsOf(Class<? extends Action> kind) {
    return NETWORK
        .receipts()
        .filter(it -> kind.isInstance(NETWORK.planned().get(it.id()).action()))
        .toList();
  }

  private static AuditResult audit(Rehearsed network) throws IOException {
    return new Audit(network.record(Share.ALL), List.of(network), Duration.ZERO, _ -> {}).run();
  }
}
