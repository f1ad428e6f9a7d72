package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.api.http.Limits;

class ProxiesTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final InetAddress AWAY = InetAddress.ofLiteral("192.0.2.7");

  @Test
  void onlyWhoIsListedIsAProxy() {
    assertThat(proxiesGiven(Optional.empty())).isEmpty();
    assertThat(proxiesGiven(Optional.of(List.of(HERE)))).containsExactly(HERE);
    assertThat(proxiesGiven(Optional.of(List.of(AWAY)))).containsExactly(AWAY);
    assertThat(proxiesGiven(Optional.of(List.of()))).isEmpty();
  }

  private static Stream<InetAddress> proxiesGiven(Optional<List<InetAddress>> listed) {
    var options =
        new ApiServer.Options(
            new InetSocketAddress(HERE, 0),
            new ApiServer.Transport(NioIoHandler.newFactory(), NioServerSocketChannel.class),
            Optional.empty(),
            Limits.FOLLOWER,
            List.of(),
            listed);
    return Stream.of(HERE, AWAY).filter(options::isProxy);
  }
}
