package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.validator.answer.Answer;
import tollgate.validator.pace.Errands;

class LargePagesTest {
  private static final int LOUD_CUTS = 12;
  private static final int CROWD = Errands.QUEUED_MAX * 3 / 2;

  private final World world = new World(1);
  private final FakeLoop loop = new FakeLoop(world);
  private final History history =
      new History(
          new Host(loop, new FakeLinks(world, 1).networkOf(0), new MemoryDisk(), world.random()),
          Retention.ARCHIVE);

  /** The crowd reads more large cuts than the cache holds, and is longer than one queue. */
  @Test
  void aSmallPageIsServedBeforeACrowdOfLargeOnesAndNoneIsRefused() {
    Records records = Records.upTo(1);
    Effects large =
        new Effects(List.of("x".repeat(200_000)), List.of(), List.of(), List.of(), List.of());
    for (int height = 2; height < 2 + LOUD_CUTS; height++) {
      records.add(
          List.of(Records.receipt(Records.id(height, 0), Receipt.Status.EXECUTED, height, large)));
    }
    IntStream.range(0, 3).forEach(_ -> records.add(List.of()));
    history.extend(records.all);
    world.runFor(1_000_000);
    loop.setJobMicros(_ -> 1_000);

    List<Answer<Page>> loud = new ArrayList<>();
    for (int i = 0; i < CROWD; i++) {
      readPageOf(Records.id(2 + i % LOUD_CUTS, 0), loud::add);
      world.runFor(i < CROWD / 2 ? 1_000 : 0);
    }
    List<Answer<Page>> small = new ArrayList<>();
    readPageOf(Records.id(1, 0), small::add);
    world.runUntil(() -> !small.isEmpty(), 10_000_000);
    assertThat(small).singleElement().isInstanceOf(Answer.Given.class);
    assertThat(loud.size()).isLessThan(CROWD / 10);

    world.runFor(10_000_000);
    assertThat(loud).hasSize(CROWD).allMatch(Answer.Given.class::isInstance);
  }

  private void readPageOf(Hash id, Consumer<Answer<Page>> answer) {
    history.askInTurn(
        lookups -> lookups.about(Subject.deployment(id), Cursor.END, Order.NEWEST_FIRST, 50),
        answer);
  }
}
