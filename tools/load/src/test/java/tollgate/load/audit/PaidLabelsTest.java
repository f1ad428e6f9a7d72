package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.kernel.Tariff;
import tollgate.load.Desk;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Share;
import tollgate.state.Rulebook;

/** On a small ledger the free labels run out, and each later one keeps a unit of deposit. */
class PaidLabelsTest {
  private static final Tariff SMALL = new Tariff(3, 1 << 20);

  @ParameterizedTest
  @EnumSource(Contracts.class)
  void aLabelsDepositIsNoLossUnlessLabelsAreStillFree(Contracts kind) throws IOException {
    Plan plan = new Plan(3, Schedule.steady(250, 8), Rehearsed.POPULATION).sentTo(kind);
    Rehearsed network = Rehearsed.on(new Desk(Rulebook.from(8, SMALL)), plan);

    AuditResult result = audit(network, SMALL);
    assertThat(result.violations()).isEmpty();
    assertThat(result.unchecked()).noneMatch(it -> it.contains("label"));
    assertThat(result.checked()).containsKeys("labelsPaidFor", "depositsReturned");

    for (Tariff other : List.of(new Tariff(3, 4 << 20), new Tariff(2, 1 << 20))) {
      assertThat(audit(network, other).violations())
          .isNotEmpty()
          .allMatch(it -> it.message().contains("closed and kept"));
    }
  }

  private static AuditResult audit(Rehearsed network, Tariff tariff) throws IOException {
    return new Audit(network.record(Share.ALL), List.of(network), Duration.ZERO, _ -> {})
        .under(tariff)
        .run();
  }
}
