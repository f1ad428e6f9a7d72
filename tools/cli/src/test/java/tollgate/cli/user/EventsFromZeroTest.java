package tollgate.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.codec.Hash;
import tollgate.launch.Devnet;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

class EventsFromZeroTest {
  static final String STATUS =
      """
      {"networkId": "%s", "validator": 0, "region": "", "phase": "ready", "ready": true,
       "height": 9, "ageMs": 0, "executedHeight": 9, "retainedFromHeight": 5, "pending": 0}"""
          .formatted(Hash.ZERO);

  @Test
  void itAsksForTheOldestThatIsKept(@TempDir Path folder) throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    HttpServer validator =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    validator.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestURI().toString());
          boolean isStatus = asked.getLast().equals("/v1/status");
          exchange.sendResponseHeaders(isStatus ? 200 : 410, 0);
          byte[] end = Json.toBytes(new Problem(ErrorCode.PRUNED, "that will do").toJson());
          exchange.getResponseBody().write(isStatus ? STATUS.getBytes(UTF_8) : end);
          exchange.close();
        });
    validator.start();
    try {
      NetworkFile network =
          Devnet.openOrCreate(folder.resolve("net"), Devnet.Shape.SMALL).network();
      String text =
          network
              .toText()
              .replace(
                  network.validators().getFirst().api() + "\"",
                  "http://127.0.0.1:" + validator.getAddress().getPort() + "\"");
      Path file = Files.writeString(folder.resolve("network.json"), text);
      Call.of("events", "dev:1", "--after", 0, "--validator", 0, "--network", file);
    } finally {
      validator.stop(0);
    }
    assertThat(asked).as("what follows height 4").anyMatch(target -> target.endsWith("cursor=4"));
  }
}
