package tollgate.load.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.load.Desk;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

class WorkloadTest {
  private static final Plan PLAN =
      new Plan(3, Schedule.steady(250, 4), new Population(Desk.PURSES, 4));

  private static final long SQUAT_BYTES = 10 << 20;
  private static final long CROWDED_BYTES = 180 << 20;

  private final Desk desk = new Desk();

  @Test
  void inACrowdedRoomItPaysDepositsAndIsNotRefused() {
    crowd();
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

  private void crowd() {
    for (int user = 0; user < CROWDED_BYTES / SQUAT_BYTES; user++) {
      Invocation idleLane =
          new Invocation(Example.BOARD.program(), DevelopmentPurses.key(user))
              .arguments("idle", Long.MAX_VALUE, SQUAT_BYTES, Long.MAX_VALUE);
      desk.cut(1, List.of(idleLane.sign(Desk.DOMAIN, Workload.window(desk.nowMs()), 0)));
    }
  }
}
