package tollgate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiQueryTest {
  @ParameterizedTest
  @CsvSource({"'', /v1/ready", "/, /v1/ready", "/a, /a/v1/ready", "/a/, /a/v1/ready"})
  void aFinalSlashOfTheBaseChangesNoPath(String base, String path) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(exchange.getRequestURI().toString().getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + base);
      assertThat(new ApiQuery(api, Duration.ofMinutes(5)).get("/v1/ready", 100).orElseThrow())
          .asString()
          .isEqualTo(path);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void onlyARequestThatAKeptConnectionDroppedIsSentAgain() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    List<InetSocketAddress> askers = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          boolean isNew = !askers.contains(exchange.getRemoteAddress());
          askers.add(exchange.getRemoteAddress());
          if (isNew && exchange.getRequestURI().getPath().equals("/once")) {
            exchange.sendResponseHeaders(200, 0);
          }
          exchange.close();
        });
    server.start();
    try {
      URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var query = new ApiQuery(api, Duration.ofMinutes(5));
      assertThat(query.get("/once", 100)).isPresent();

      assertThat(query.get("/once", 100)).isPresent();
      assertThatIOException().isThrownBy(() -> query.get("/never", 100));

      assertThat(askers).hasSize(5);
    } finally {
      server.stop(0);
    }
  }
}
