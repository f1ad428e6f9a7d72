package tollgate.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.api.http.Limits;
import tollgate.codec.Hash;
import tollgate.schema.JsonValue;

/** Sends slow, huge, pipelined and abandoned requests to each route that the API describes. */
@Timeout(600)
class EveryRouteTest {
  private static final List<Integer> BODY_BYTES = List.of(0, 100, 500_000, 600_000);
  private static final int ROUNDS = 4;

  @TempDir Path folder;
  private final Random random = new Random(46);

  private record Route(String method, String path) {
    boolean isEndless() {
      return path.endsWith("/events") || path.endsWith("/live");
    }
  }

  private record Usage(long heapBytes, long directBytes, long files) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allThatRequestsTookComesBack(boolean isTls) throws Exception {
    try (Gateway api = new Gateway(isTls, folder)) {
      api.validator.start();
      List<Route> routes = routesOf(api);
      assertThat(routes).hasSizeGreaterThan(30);
      Usage before = onceQuiet(api);

      for (int round = 0; round < ROUNDS; round++) {
        Collections.shuffle(routes, random);
        for (Route route : routes) {
          abandon(api, route);
          if (!route.isEndless()) {
            pipeline(api, route);
          }
        }
      }

      Usage after = onceQuiet(api);
      assertThat(after.heapBytes - before.heapBytes).isLessThan(24 << 20);
      assertThat(after.directBytes - before.directBytes).isLessThan(8 << 20);
      assertThat(after.files - before.files).isLessThan(20);
    }
  }

  /** Leaves in the middle of the request, or while its answer waits. */
  private void abandon(Gateway api, Route route) throws IOException {
    byte[] request = request(route, "?waitMs=60000&minHeight=999999999").getBytes(ISO_8859_1);
    int sent = random.nextBoolean() ? request.length : random.nextInt(request.length);
    try (Socket socket = api.connect()) {
      socket.getOutputStream().write(request, 0, sent);
      StrangersTest.get(api, "/v1/health");
    }
  }

  /** Sends it in pieces, between two requests whose answers name them. */
  private void pipeline(Gateway api, Route route) throws IOException {
    Hash first = randomHash();
    Hash last = randomHash();
    String request = request(route, "");
    boolean isTooLarge = request.length() > Limits.DEFAULT.bodyBytesMax();
    String text = lookUp(first, "keep-alive") + request + (isTooLarge ? "" : lookUp(last, "close"));
    byte[] bytes = text.getBytes(ISO_8859_1);
    try (Socket socket = api.connect()) {
      int sent = 0;
      while (sent < bytes.length) {
        int piece = Math.min(bytes.length - sent, 1 + random.nextInt(1 + sent));
        socket.getOutputStream().write(bytes, sent, piece);
        sent += piece;
      }
      String heard = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      String[] answers = heard.split("(?=HTTP/1\\.1 \\d{3} )", -1);
      assertThat(answers).as(route.toString()).hasSize(isTooLarge ? 2 : 3);
      assertThat(answers[0]).contains(first.toString());
      assertThat(answers[1]).doesNotStartWith("HTTP/1.1 500");
      assertThat(answers[answers.length - 1]).contains(isTooLarge ? "too-large" : last.toString());
    }
  }

  private static String lookUp(Hash id, String connection) {
    return "GET /v1/purses/%s HTTP/1.1\r\nConnection: %s\r\n\r\n".formatted(id, connection);
  }

  /** Its body would be answered, if it were taken for requests. */
  private String request(Route route, String query) {
    String bait = "GET /v1/health HTTP/1.1\r\n\r\n";
    String body = bait.repeat(BODY_BYTES.get(random.nextInt(BODY_BYTES.size())) / bait.length());
    String path =
        route.path.replace("{height}", "1").replaceAll("\\{\\w+}", randomHash().toString());
    return "%s %s%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(route.method, path, query, body.length(), body);
  }

  private Hash randomHash() {
    return Hash.ofText(Long.toString(random.nextLong()));
  }

  private static List<Route> routesOf(Gateway api) throws IOException {
    String answer = StrangersTest.get(api, "/v1/openapi.json");
    List<Route> routes = new ArrayList<>();
    JsonValue paths = JsonValue.parse(answer.substring(answer.indexOf("\r\n\r\n"))).get("paths");
    for (String path : paths.fields().keySet()) {
      for (String method : paths.get(path).fields().keySet()) {
        routes.add(new Route(method.toUpperCase(Locale.ROOT), path));
      }
    }
    return routes;
  }

  /** Waits until the API counts only the connection that asks, and no bytes. */
  private static Usage onceQuiet(Gateway api) throws Exception {
    String gauges = "tollgate_http_(connections|buffered_bytes|held_bytes).*";
    while (StrangersTest.get(api, "/metrics")
            .lines()
            .filter(line -> line.matches(gauges))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .sum()
        != 1) {
      Thread.sleep(100);
    }
    System.gc();
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Usage(
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
        StrangersTest.directBytes(),
        system.getOpenFileDescriptorCount());
  }
}
