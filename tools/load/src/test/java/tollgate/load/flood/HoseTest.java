package tollgate.load.flood;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.load.Desk;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;

class HoseTest {
  @Test
  void aServerThatNeverAnswersHoldsNothingBack() throws IOException, InterruptedException {
    FloodPlan plan =
        new FloodPlan(
            new Schedule.Step(20, 1), List.of(Abuse.JUNK), 2048, 2048, 1, 1, List.of(0), 500);
    Forger forger =
        new Forger(plan, Armoury.of(plan), new Population(Desk.PURSES, 1), Desk.DOMAIN, 1);
    Tally tally = new Tally();
    try (ServerSocket silent = new ServerSocket(0, 64, InetAddress.ofLiteral("127.0.0.1"))) {
      URI target = URI.create("http://127.0.0.1:" + silent.getLocalPort());
      new Hose(plan, List.of(target), forger, tally).run(0, 1, System.currentTimeMillis());
    }
    FloodReport report = tally.report(_ -> List.of());
    assertThat(report.offered()).isEqualTo(20);
    assertThat(report.heldBack()).isZero();
  }
}
