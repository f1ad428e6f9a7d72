package tollgate.validator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

class PeersTest {
  private static final int SIZE = 8;
  private static final int MIB = 1 << 20;

  private final World world = new World(1);
  private final int[] received = new int[SIZE];
  private final Peers peers = join();

  @Test
  void aPeerMayHaveOnlySoManyRepliesWaitingAndCrowdsOutNoOther() {
    for (int i = 0; i <= Peers.UPLOADS_PER_PEER_MAX; i++) {
      serve(1);
    }
    serve(2);
    world.runUntil(() -> received[2] > 0, 1_000_000);
    assertThat(received[1]).isLessThanOrEqualTo(2);
    world.runFor(3_000_000);

    assertThat(received[1]).isEqualTo(Peers.UPLOADS_PER_PEER_MAX);
    assertThat(received[2]).isEqualTo(1);
  }

  @Test
  void allPeersTogetherGetNoMoreThanTheUploadRate() {
    for (int i = 0; i < Peers.UPLOADS_PER_PEER_MAX; i++) {
      peers.linked().forEach(this::serve);
    }
    world.runFor(1_000_000);

    int perSecond = Peers.UPLOAD_BYTES_PER_SECOND / MIB;
    assertThat(IntStream.of(received).sum()).isBetween(perSecond - 2, perSecond + 2);
  }

  @Test
  void aPeerIsServedHoweverMuchItHasHad() {
    for (int sent = 1; sent <= 1500; sent++) {
      serve(1);
      world.runFor(50_000);
    }
    assertThat(received[1]).isEqualTo(1500);
  }

  @Test
  void aReplyThatNoFrameHoldsFailsOnlyItself() {
    peers.serve(1, () -> Optional.of(new Message.Piece(1, 0, Bytes.wrap(new byte[4 * MIB]))));
    serve(2);
    world.runFor(3_000_000);

    assertThat(received).startsWith(0, 0, 1);
  }

  @Test
  void ourOwnRegionIsAskedFirst() {
    assertThat(peers.linked().subList(0, 3)).containsExactlyInAnyOrder(2, 4, 6);
  }

  private void serve(int peer) {
    peers.serve(peer, () -> Optional.of(new Message.Piece(1, 1, Bytes.wrap(new byte[MIB]))));
  }

  private Peers join() {
    Committee committee =
        FakeSignatures.committee(new Domain(Hash.ZERO, 0), SIZE, List.of("here", "there"));
    FakeLinks links = new FakeLinks(world, SIZE);
    FakeLoop loop = new FakeLoop(world);
    IntStream.range(0, SIZE).forEach(peer -> links.attach(peer, loop, (_, _) -> received[peer]++));
    return new Peers(
        new Host(loop, links.networkOf(0), new MemoryDisk(), world.random()), committee, 0);
  }
}
