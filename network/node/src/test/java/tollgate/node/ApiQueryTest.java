package tollgate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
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
}
