package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Supply;

class ScheduleTest {
  private static final long INTERVAL_MS = 1000;

  @Test
  void aBusyNetworkPicksEveryIntervalAndAnIdleOneEveryTenth() {
    assertThat(picks(LongStream.range(0, 25).mapToObj(h -> at(h, 500 * h, h)).toList()))
        .hasSize(12);
    assertThat(picks(LongStream.range(0, 45).mapToObj(h -> at(h, 500 * h, 0)).toList()))
        .containsExactly(20L, 40L);
  }

  @Test
  void aValidatorThatStartsFromAnySnapshotPicksTheSameLaterHeights() {
    SplittableRandom random = new SplittableRandom(1);
    List<Checkpoint> all = new ArrayList<>(List.of(at(0, 0, 0)));
    for (int height = 1; height < 2000; height++) {
      Checkpoint last = all.getLast();
      long receipts = last.receiptCount() + (random.nextInt(20) == 0 ? 1 : 0);
      all.add(at(height, last.timeMs() + random.nextInt(1, 700), receipts));
    }

    List<Long> picks = picks(all);
    assertThat(picks).hasSizeGreaterThan(50);
    for (int i = 0; i < picks.size(); i++) {
      assertThat(picks(all.subList(picks.get(i).intValue(), all.size())))
          .isEqualTo(picks.subList(i + 1, picks.size()));
    }
  }

  @Test
  void underAHeavyLoadRestartPointsGoByReceipts() {
    Schedule restarts = new Schedule(10_000, 0, 10_000, at(0, 0, 0));

    assertThat(LongStream.range(1, 50).filter(h -> restarts.test(at(h, 70 * h, 700 * h))))
        .containsExactly(15L, 30L, 45L);
  }

  private static List<Long> picks(List<Checkpoint> checkpoints) {
    Schedule schedule = new Schedule(INTERVAL_MS, checkpoints.getFirst());
    return checkpoints.stream().skip(1).filter(schedule).map(Checkpoint::height).toList();
  }

  private static Checkpoint at(long height, long timeMs, long receipts) {
    return new Checkpoint(
        height,
        Hash.ZERO,
        Hash.ZERO,
        timeMs,
        Hash.ZERO,
        Hash.ZERO,
        receipts,
        Hash.ZERO,
        new Supply(0, 0, 0, 0));
  }
}
