package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Decoder;
import tollgate.sim.world.Follower;
import tollgate.sim.world.Machine;
import tollgate.validator.Phase;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.peers.Message;

/** A follower's source may be a follower that has yet to get what both have skipped. */
class ChainedFollowersTest {
  private final Rig rig = new Rig(5);

  @Test
  void noneGivesUpAHeightThatItsSourceStillSeeks() {
    rig.payFor(10);
    List<Follower> chain = new ArrayList<>();
    Machine source = rig.member(0);
    for (int index = 7; index < 10; index++) {
      Follower next = new Follower(rig.cluster, index, List.of(source), Rig.SETTINGS, false);
      if (chain.isEmpty()) {
        next.setConduct(0, ChainedFollowersTest::withoutHistory);
      }
      rig.await("it serves", () -> next.validator().phase().whyClosed().isEmpty());
      rig.payFor(5);
      chain.add(next);
      source = next;
    }
    rig.world.runFor(30 * SECOND);
    assertThat(chain).allMatch(it -> it.validator().phase() == Phase.FILLING);

    chain.getFirst().setConduct(0, Follower.Conduct.HONEST);
    rig.await("the last is ready", chain.getLast()::isReady);
    rig.assertHasAllSaved(chain.getLast());
  }

  private static Optional<byte[]> withoutHistory(byte[] frame) {
    return Optional.of(frame)
        .filter(
            it ->
                FeedPage.isFrame(it)
                    || !(Decoder.whole(it, Message::decode) instanceof Message.HistorySlice));
  }
}
