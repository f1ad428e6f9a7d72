package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.host.Network;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.node.config.ReferenceRegions;

class DevelopmentFaultsTest implements Network {
  private record Sent(int peer, long atMillis) {}

  private final World world = new World(1);
  private final FakeLoop loop = new FakeLoop(world);
  private final long startMicros = world.nowMicros();
  private final List<Sent> wire = new ArrayList<>();

  @Test
  void eachFrameWaitsHalfItsRegionsRoundTrip() {
    List<Long> delays =
        ReferenceRegions.NAMES.stream()
            .map(region -> ReferenceRegions.oneWayMicros("us-west", region))
            .toList();
    List<DelayLine> lines = delays.stream().map(it -> new DelayLine(loop, it)).toList();
    Consumer<Integer> send = peer -> lines.get(peer).execute(() -> send(peer, new byte[0]));
    List.of(3, 1, 0).forEach(send);
    world.after(10_000, () -> send.accept(0));
    world.runFor(1_000_000);
    assertThat(wire)
        .containsExactly(new Sent(1, 1), new Sent(0, 39), new Sent(0, 49), new Sent(3, 83));
  }

  @Test
  void aPartitionLosesWhatCrossesItUntilItsFileIsGone(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("partition.json");
    Network network = new PartitionedNetwork(this, loop, file, 0);
    PartitionedNetwork.write(file, Set.of(2, 3));
    assertThat(reached(network)).containsExactly(1);
    assertThat(network.isLinked(2)).isTrue();
    world.runFor(Deadlines.SILENCE_MILLIS_MIN * 1_000L + 1);
    assertThat(network.isLinked(2)).isFalse();

    Files.writeString(file, "half a fi");
    assertThat(reached(network)).containsExactly(1);
    Files.delete(file);
    assertThat(reached(network)).containsExactly(1, 2, 3);
    assertThat(network.isLinked(2)).isTrue();
  }

  private List<Integer> reached(Network network) {
    world.runFor(PartitionedNetwork.POLL_MICROS);
    wire.clear();
    List.of(1, 2, 3).forEach(peer -> network.send(peer, new byte[0]));
    return wire.stream().map(Sent::peer).toList();
  }

  @Override
  public void send(int peer, byte[] frame) {
    wire.add(new Sent(peer, (world.nowMicros() - startMicros) / 1_000));
  }

  @Override
  public boolean isLinked(int peer) {
    return true;
  }
}
