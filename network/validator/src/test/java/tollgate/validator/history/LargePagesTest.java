package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  private final World world = new World(1);
  private final History history =
      new History(
          new Host(
              new FakeLoop(world),
              new FakeLinks(world, 1).networkOf(0),
              new MemoryDisk(),
              world.random()),
          Retention.ARCHIVE);

  @Test
  @ExpectedToFail("journal/bugs/history-reads-under-flood.md")
  void aSmallPageIsServedBesideACrowdOfLargeOnes() {
    Records records = Records.upTo(1);
    Hash loud = Hash.ofText("loud");
    Effects large =
        new Effects(List.of("x".repeat(900_000)), List.of(), List.of(), List.of(), List.of());
    records.add(List.of(Records.receipt(loud, Receipt.Status.EXECUTED, 2, large)));
    records.add(List.of());
    history.extend(records.all);
    world.runFor(1_000_000);

    for (int i = 0; i < Errands.QUEUED_MAX; i++) {
      readPageOf(loud, _ -> {});
    }
    List<Answer<Page>> answers = new ArrayList<>();
    readPageOf(Records.id(1, 0), answers::add);
    world.runFor(1_000_000);

    assertThat(answers).singleElement().isInstanceOf(Answer.Given.class);
  }

  private void readPageOf(Hash id, Consumer<Answer<Page>> answer) {
    history.ask(
        lookups -> lookups.about(Subject.deployment(id), Cursor.END, Order.NEWEST_FIRST, 50),
        answer);
  }
}
