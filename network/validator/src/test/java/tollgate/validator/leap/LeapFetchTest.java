package tollgate.validator.leap;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.leap.LeapServer.SLICE_BYTES;

import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.state.store.RecentChanges;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

class LeapFetchTest {
  private static final int MOST = RecentChanges.MERGED_BYTES_MAX;
  private static final long MICROS_PER_SLICE = 50_000;

  @Test
  void aClaimedSizeEarnsNoTime() {
    LeapFetch fetch = offered(MOST, MOST);

    assertThat(fetch.isLate(LeapFetch.ANSWER_MICROS)).isFalse();
    assertThat(fetch.isLate(LeapFetch.ANSWER_MICROS + 1)).isTrue();
  }

  @Test
  void aDripEarnsOnlyWhatItBrings() {
    LeapFetch fetch = offered(MOST, MOST);
    fetch.onSlice(slice(0), LeapFetch.ANSWER_MICROS);

    assertThat(fetch.isLate(LeapFetch.ANSWER_MICROS + MICROS_PER_SLICE)).isFalse();
    assertThat(fetch.isLate(LeapFetch.ANSWER_MICROS + MICROS_PER_SLICE + 1)).isTrue();
  }

  @Test
  void aQuickStartEarnsNoLongerSilence() {
    LeapFetch fetch = offered(MOST, MOST);
    for (int i = 0; i < 60; i++) {
      fetch.onSlice(slice(i), 0);
    }
    assertThat(fetch.isLate(LeapFetch.ANSWER_MICROS + 1)).isTrue();
  }

  @Test
  void moreThanThereIsMemoryForIsNotFetched() {
    assertThat(offered(1 << 20, 1 << 20).isLost()).isFalse();
    assertThat(offered(1 << 20, (1 << 20) + 1).isLost()).isTrue();
  }

  private static Message.ChangesSlice slice(int index) {
    return new Message.ChangesSlice(
        new Message.ChangesRequest(1, 2, index * SLICE_BYTES), Bytes.wrap(new byte[SLICE_BYTES]));
  }

  private static LeapFetch offered(int bytesWanted, int bytesClaimed) {
    World world = new World(1);
    FakeLinks links = new FakeLinks(world, 4);
    FakeLoop loop = new FakeLoop(world);
    links.attach(0, loop, (_, _) -> {});
    links.attach(1, loop, (_, _) -> {});
    Host host = new Host(loop, links.networkOf(0), new MemoryDisk(), world.random());
    var request = new Message.RouteRequest(1, bytesWanted);
    var fetch =
        new LeapFetch(new Peers(host, RouteTest.COMMITTEE, 0), 1, request, 0, MICROS_PER_SLICE, 0);
    RouteTest routes = new RouteTest();
    routes.extend(8, 8);
    Route any = routes.route(2, 3);
    byte[] claim = new Route(any.anchor(), any.way(), bytesClaimed).toBytes();
    fetch.onRoute(new Message.RouteReply(1, Bytes.wrap(claim)), 0);
    return fetch;
  }
}
