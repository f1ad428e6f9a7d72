package tollgate.load.drive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.Client;
import tollgate.schema.NetworkFile;

class OpeningsTest {
  @Test
  void aLoadThatBeginsWhileNoValidatorAnswersWaitsForOne(@TempDir Path folder) throws IOException {
    HttpServer api =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Path sample = Path.of(System.getProperty("tollgate.root"), "vectors", "network-0.3.0.json");
    Path file = folder.resolve("network.json");
    Files.writeString(
        file, Files.readString(sample).replace(":12001", ":" + api.getAddress().getPort()));
    NetworkFile network = NetworkFile.read(file);
    byte[] status =
        """
        {"networkId": "%s", "validator": 0, "region": "local", "phase": "ready", "ready": true,
         "height": 7, "ageMs": 0, "executedHeight": 7, "retainedFromHeight": 1, "pending": 0}"""
            .formatted(network.networkId())
            .getBytes(UTF_8);
    AtomicInteger asked = new AtomicInteger();
    api.createContext(
        "/v1/status",
        exchange -> {
          if (asked.incrementAndGet() > 3) {
            exchange.sendResponseHeaders(200, status.length);
            exchange.getResponseBody().write(status);
          }
          exchange.close();
        });
    api.start();
    try (Client client = Client.open(network)) {
      assertThat(new Openings(client, null, null).height()).isEqualTo(7);
    } finally {
      api.stop(0);
    }
  }
}
