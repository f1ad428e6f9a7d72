package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.Receipt;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.History;
import tollgate.validator.history.Records;
import tollgate.validator.history.Retention;

final class InquiriesTest {
  @Test
  void aFollowUpIsTakenForTheFirstReceiptOnlyOnceNoEarlierOneCanCome() {
    assertThat(firstReceiptBesideAFollowUp(Phase.FILLING)).isInstanceOf(Answer.Withheld.class);
    assertThat(firstReceiptBesideAFollowUp(Phase.READY)).isInstanceOf(Answer.Given.class);
  }

  private static Answer<List<Receipt>> firstReceiptBesideAFollowUp(Phase phase) {
    World world = new World(1);
    var network = new FakeLinks(world, 1).networkOf(0);
    Host host = new Host(new FakeLoop(world), network, new MemoryDisk(), world.random());
    History history = new History(host, Retention.ARCHIVE);
    Hash id = Hash.ofText("an auction that has just ended");
    history.open();
    history.extend(Records.followUpOf(id));
    world.runFor(1_000_000);

    List<Answer<List<Receipt>>> answers = new ArrayList<>();
    new Inquiries(history, () -> phase, () -> false, () -> false)
        .firstReceipts(List.of(id), answers::add);
    world.runFor(1_000_000);
    return answers.getFirst();
  }
}
