package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Signer;

/** A block of 2,000 deployments, at the freight workload's mean of 312 bytes. */
final class LargeBlockTest {
  private static final int PAYLOAD_BYTES = 2_000 * 312;

  private final Cluster cluster = new Cluster(1, 40, Tuning.STANDARD);

  @Test
  void isOrderedAmongSmallOnesWithNoResending() {
    cluster.awaitReady();
    cluster.load(200, 1);
    cluster.measureFromNow();
    for (int door = 30; door < 34; door++) {
      cluster.get(door).submit(PAYLOAD_BYTES);
      cluster.load(200, 0.5);
    }
    cluster.assertAllServed();
    assertThat(cluster.waitMs(1)).isLessThan(800);
    assertThat(cluster.members)
        .allSatisfy(
            it -> assertThat(it.consensus.status().counters()).doesNotContainKey("blocks_resent"));
  }

  @Test
  void isNotPassedOnWhileAnyoneMayRunTheOldRelease() {
    Cluster.Member relay = cluster.get(4);
    relay.isUpgraded = false;
    relay.loop.kill();
    relay.start();
    List<Message> sent = new ArrayList<>();
    cluster.isDropped = (from, message) -> from == 4 && !sent.add(message);
    Signer leader = FakeSignatures.signer(0);
    Domain domain = cluster.committee.domain();
    BitSet present = new BitSet();
    present.set(4);
    for (int bytes : new int[] {PAYLOAD_BYTES, Block.SURE_PAYLOAD_BYTES}) {
      Block block = Block.sign(0, 1, new byte[bytes], domain, leader);
      Cut.Link parent = Anchor.genesis(cluster.committee).cut().link();
      Cut cut = new Cut(new Cut.Content(1, parent, 1, 1, List.of(block.id()), Hash.ZERO, present));
      var signature = leader.sign(Message.Proposal.statement(cut, domain));
      relay.consensus.onFrame(
          0, new Message.Blocks(Message.Hop.TO_FORWARDER, List.of(block)).toFrame());
      relay.consensus.onFrame(
          0, new Message.Proposal(cut, signature, List.of(), List.of(), true).toFrame());
      assertThat(sent.isEmpty()).isEqualTo(bytes == PAYLOAD_BYTES);
    }
  }
}
