package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeerTest {
  @Test
  void requestsThinOutAsConnectionsRunShortButNeverLookLikeSilence() {
    assertThat(Peer.gapNanos(0.37)).isEqualTo(Peer.gapNanos(0));
    assertThat(Peer.gapNanos(0.38)).isEqualTo(2 * Peer.gapNanos(0));
    assertThat(TimeUnit.NANOSECONDS.toMillis(Peer.gapNanos(1)))
        .isLessThan(Options.DEFAULT.silenceMs() / 2);
  }
}
