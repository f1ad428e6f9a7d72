package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.node.host.ThreadLoop;
import tollgate.validator.peers.Message;

class SourceLinksTest {
  @Test
  void aSourceThatKnowsNoLeapsRefusesOneAndStaysInUse() throws Exception {
    var old = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    old.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(400, -1);
          exchange.close();
        });
    old.start();
    var whileLinked = new CompletableFuture<byte[]>();
    try (ThreadLoop loop = new ThreadLoop(whileLinked::completeExceptionally)) {
      URI api = URI.create("http://127.0.0.1:" + old.getAddress().getPort());
      SourceLinks links = new SourceLinks(loop, List.of(api));
      links.start((source, frame) -> whileLinked.complete(links.isLinked(source) ? frame : null));
      loop.after(0, () -> links.send(0, new Message.RouteRequest(7, 1 << 20).toFrame()));

      assertThat(whileLinked.get(1, TimeUnit.MINUTES))
          .isEqualTo(new Message.RouteReply(7, Bytes.EMPTY).toFrame());
    } finally {
      old.stop(0);
    }
  }
}
