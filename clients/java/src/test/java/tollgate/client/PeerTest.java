package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.client.http.Transport;

class PeerTest {
  @Test
  void oneThatLeavesEveryOtherDeploymentToCopiesIsPassedOver() {
    try (MockNetwork network = new MockNetwork(1);
        Transport transport = new Transport("test")) {
      Epochs epochs = new Epochs(network.file, Runnable::run, _ -> {});
      Threads threads =
          new Threads(
              transport.loop(),
              transport.clock(),
              Runnable::run,
              epochs,
              new Verifier(epochs::committee));
      List<Peer> peers = new Roster(network.file, transport, threads).peers();
      assertThat(idlesAfter(peers.getFirst(), 9)).as("one in ten").isFalse();
      assertThat(idlesAfter(peers.getFirst(), 1)).as("every other").isTrue();
    }
  }

  private static boolean idlesAfter(Peer peer, int promptPerCopy) {
    for (int i = 0; i < 20; i++) {
      peer.onOvertaken(System.nanoTime() + 1);
      IntStream.range(0, promptPerCopy).forEach(_ -> peer.onPromptReceipt());
    }
    return peer.idles();
  }

  @Test
  void requestsThinOutAsConnectionsRunShortButNeverLookLikeSilence() {
    assertThat(Outbox.gapNanos(0.37, 1)).isEqualTo(Outbox.gapNanos(0, 1));
    assertThat(Outbox.gapNanos(0.38, 1)).isEqualTo(2 * Outbox.gapNanos(0, 1));
    assertThat(TimeUnit.NANOSECONDS.toMillis(Outbox.gapNanos(1, 1)))
        .isLessThan(Options.DEFAULT.silenceMs() / 2);
  }

  @Test
  void aBusyValidatorGetsFullerBatches() {
    assertThat(Outbox.gapNanos(0, 2)).isEqualTo(Outbox.gapNanos(0, 1));
    assertThat(Outbox.gapNanos(0, 3)).isGreaterThan(2 * Outbox.gapNanos(0, 1));
  }
}
