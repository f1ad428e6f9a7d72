package tollgate.node.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;

class FeaturesTest {
  private static final int LATER_KIND = 0x30;

  @Test
  void aPeerThatStatesNoneReadsWhatRelease050Does() {
    assertThat(IntStream.range(0, 256).filter(Features.UNSTATED::has))
        .containsExactly(
            1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 64, 65, 66, 67, 68, 69, 70, 71);
  }

  @Test
  void eachEndLearnsWhatTheOtherReadsAsTheLinkOpens() throws Exception {
    Roster roster = Station.roster(2);
    try (Station ours = station(roster, 0);
        Station later = station(roster, 1)) {
      later.mesh.state(Features.upTo(LATER_KIND, 0x50));
      ours.start();
      later.start();
      Station.await(() -> ours.onLoop(() -> ours.mesh.understands(1, LATER_KIND)));
      ours.reach(1, later);
      assertThat(later.onLoop(() -> later.mesh.understands(0, LATER_KIND))).isFalse();
      assertThat(ours.arrivals).isEmpty();
    }
  }

  @Test
  void whatALaterReleaseAddsToTheFrameIsPassedOver() throws Exception {
    Roster roster = Station.roster(2);
    try (Station ours = station(roster, 0);
        Station later = station(roster, 1)) {
      ours.loop.after(
          0,
          () ->
              ours.mesh.startAccepting(
                  (peer, frame) ->
                      ours.arrivals.add(new Station.Arrival(peer, Bytes.wrap(frame)))));
      later.start().awaitLinked(0, true);
      later.send(0, Arrays.copyOf(Features.upTo(LATER_KIND, 0x50).toFrame(), 500));
      later.send(0, new byte[] {1});
      assertThat(ours.arrivals.poll(Station.PATIENCE_SECONDS, SECONDS))
          .isEqualTo(new Station.Arrival(1, Bytes.wrap(new byte[] {1})));
      assertThat(ours.onLoop(() -> ours.mesh.understands(1, LATER_KIND))).isTrue();
    }
  }

  private static Station station(Roster roster, int member) {
    return new Station(roster, Station.key(member), roster.addresses().get(member));
  }
}
