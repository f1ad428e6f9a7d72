package tollgate.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.record.Trip;

class ReportTest {
  private final List<Line.Sent> sent = new ArrayList<>();

  @Test
  void theUnservedWaitForever() {
    for (int i = 1; i <= 99; i++) {
      answered(0, i, 0);
    }
    unserved(0, 1);
    assertThat(report(0).measured()).isEqualTo(new Waits(100, 99, 0, 1, 50, 90, 99, 1 / 0.0));
    unserved(0, 1);
    Report report = report(0);
    assertThat(report.measured().p99Ms()).isInfinite();
    assertThat(report.byRegion().get("east").p99Ms()).isEqualTo(99);
    assertThat(report.byRegion().get("west").p50Ms()).isInfinite();
    assertThat(report.unservedBecause()).isEqualTo(Map.of("timeout", 2L));
  }

  @Test
  void theWarmUpIsReportedApart() {
    answered(999, 5_000, 0);
    answered(1_000, 20, 0);
    Report report = report(1);
    assertThat(report.measured().maxMs()).isEqualTo(20);
    assertThat(report.warmUp().orElseThrow().maxMs()).isEqualTo(5_000);
    assertThat(report.perSecond().stream().map(Report.Second::receipts))
        .containsExactly(0L, 1L, 0L, 0L, 0L, 1L);
  }

  @Test
  void silenceCountsOnlyWhileSomethingWaits() {
    answered(0, 100, 0);
    answered(9_000, 100, 0);
    answered(9_050, 2_050, 0);
    answered(9_060, 2_050, 0);
    assertThat(report(0).longestSilence()).isEqualTo(new Report.Silence(9_100, 2_000));
  }

  @Test
  void aNetworkThatNeverResumesIsSilentToTheEnd() {
    answered(0, 100, 0);
    unserved(50, 0);
    unserved(8_100, 0);
    assertThat(report(0).longestSilence()).isEqualTo(new Report.Silence(100, 8_000));
  }

  @Test
  void theWorstSecondIsFoundInEachRegionAndNotInTheWarmUp() {
    answered(0, 9_000, 0);
    answered(1_000, 700, 0);
    answered(1_000, 400, 1);
    answered(2_000, 500, 1);
    Report report = report(1);
    assertThat(report.worstSecond()).isEqualTo(new Report.Worst(1, 700));
    assertThat(report.worstSecondByRegion())
        .isEqualTo(Map.of("east", new Report.Worst(1, 700), "west", new Report.Worst(2, 500)));
  }

  @Test
  void aSlowDoorIsToldFromASlowQuorum() {
    for (int height = 0; height < 500; height++) {
      for (int door = 0; door < 2; door++) {
        long quorumMs = height == 420 ? 600 : 300;
        long ownMs = door == 1 && height % 100 == 0 ? 200 : 0;
        Trip trip = new Trip(door, 5, 100, height / 400);
        Answer answer = new Answer(100 + quorumMs + ownMs, door, 1, false, height, 0, null, trip);
        sent.add(new Line.Sent(Hash.ZERO, planned(10L * height, 0), 1, answer, null));
      }
    }
    Slowest slowest = report(0).slowest().orElseThrow();
    assertThat(slowest.usual()).isEqualTo(new Slowest.Stages(1, 4, 95, 301, 1));
    assertThat(slowest.byDoor()).map(Slowest.Group::slow).containsExactly(6L, 1L);
    assertThat(slowest.byLeader().getFirst())
        .isEqualTo(new Slowest.Group("0", 4, 800, 0, new Slowest.Stages(0, 0, 0, -1, 199)));
    assertThat(slowest.bySecond().getFirst())
        .isEqualTo(new Slowest.Group("4", 3, 200, 400, new Slowest.Stages(0, 0, 0, 199, 66)));
  }

  private void answered(long atMs, long waitMs, int region) {
    Answer answer = new Answer(waitMs, 0, 1, false, 1, 0, null, null);
    sent.add(new Line.Sent(Hash.ZERO, planned(atMs, region), 0, answer, null));
  }

  private void unserved(long atMs, int region) {
    sent.add(new Line.Sent(Hash.ZERO, planned(atMs, region), 0, null, "timeout"));
  }

  private Planned planned(long atMs, int region) {
    return new Planned(sent.size(), atMs, 0, region, new Action.Transfer(1, 2, 3));
  }

  private Report report(int warmUpSeconds) {
    Plan plan = new Plan(1, Schedule.steady(1, 10), new Population(1000, 2));
    List<String> regions = List.of("east", "west");
    var header =
        new Line.Header(Line.VERSION, Hash.ZERO, plan, 0, 0, warmUpSeconds, regions, Share.ALL);
    return Report.of(new Run(header, List.of(), sent));
  }
}
