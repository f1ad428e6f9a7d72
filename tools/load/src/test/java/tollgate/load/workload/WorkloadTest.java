package tollgate.load.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.load.Desk;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

class WorkloadTest {
  private static final Plan PLAN =
      new Plan(3, Schedule.steady(250, 4), new Population(Desk.PURSES, 4));

  private final Desk desk = new Desk();

  @Test
  void itPaysDepositsAndIsNotRefusedRoom() {
    Workload workload = new Workload(PLAN, Desk.DOMAIN, desk.nowMs());
    List<Receipt> receipts = new ArrayList<>();
    for (Order order : workload) {
      long afterMs = Math.max(1, order.atMs() - desk.nowMs());
      receipts.addAll(desk.cut(afterMs, List.of(workload.sign(order))).receipts());
    }

    assertThat(receipts).noneMatch(it -> it.refusal() instanceof Refusal.NoRoom);
    assertThat(receipts.stream().filter(it -> it.surcharge().deposit() > 0).map(Receipt::program))
        .contains(
            Example.AUCTION.program().hash(),
            Example.BOARD.program().hash(),
            Example.PAYOUT.program().hash());
  }
}
