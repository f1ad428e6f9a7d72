package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Peers that read fewer kinds of frame than we do, or send more. */
final class OtherReleasesTest {
  private final Cluster cluster = new Cluster(1, 4, Tuning.STANDARD);

  @Test
  void aFrameOfALaterKindIsNoOffenceButAMalformedOneIs() {
    Consensus ours = cluster.get(1).consensus;
    for (int tag = Message.LAST_TAG + 1; tag < Message.TAG_END; tag++) {
      ours.onFrame(0, new byte[] {(byte) tag, 1, 2, 3});
    }
    assertThat(ours.status().counters()).doesNotContainKey("peers_ignored");
    ours.onFrame(0, new byte[] {3});
    assertThat(ours.status().counters()).containsKey("peers_ignored");
  }

  @Test
  void aPeerIsSentNoKindThatItDoesNotRead() {
    cluster.awaitReady();
    List<Message> sent = new ArrayList<>();
    cluster.isDropped = (_, message) -> !sent.add(message);
    cluster.understands = (peer, kind) -> peer != 2 || kind != new Message.Twin().toFrame()[0];
    cluster.get(1).consensus.onTwin(2);
    assertThat(sent).isEmpty();
    cluster.get(1).consensus.onTwin(3);
    assertThat(sent).containsExactly(new Message.Twin());
  }

  @Test
  void everyMessageIsAmongTheKindsThatWeState() {
    // Blocks have two.
    assertThat(Message.class.getPermittedSubclasses()).hasSize(Message.LAST_TAG - 1);
  }
}
