package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.crypto.FakeSignatures;
import tollgate.host.Host;
import tollgate.host.fake.MemoryDisk;

final class FirstCutTest {
  private static final int SIZE = 16;

  private final Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);

  /** Its relays may still be starting, and voters give up about when it would be sent again. */
  @Test
  void anEpochsFirstCutGoesToEveryone() {
    cluster.members.forEach(this::startAsAfterAHandover);
    List<Message.Proposal> sent = new ArrayList<>();
    cluster.isDropped = (_, message) -> message instanceof Message.Proposal it && !sent.add(it);
    cluster.world.runFor(2 * Cluster.SECOND);

    assertThat(sent.getFirst().cut().view()).isOne();
    assertThat(sent.subList(0, SIZE - 1))
        .allMatch(it -> it.cut().view() == 1 && !it.shouldForward());
  }

  private void startAsAfterAHandover(Cluster.Member member) {
    member.consensus.stop();
    member.disk = new MemoryDisk();
    Consensus.format(member.disk);
    Host host = new Host(member.core, member, member.disk, cluster.world.random().split());
    member.consensus =
        new Consensus(
            host, cluster.committee, FakeSignatures.signer(member.index), Tuning.STANDARD, member);
    member.consensus.carryOn();
    member.consensus.start(member.snapshot);
  }
}
