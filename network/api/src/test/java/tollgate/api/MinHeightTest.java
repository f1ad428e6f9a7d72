package tollgate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Hash;
import tollgate.schema.JsonValue;

/** A node that is below a reader's height denies nothing. */
@Timeout(120)
class MinHeightTest {
  private static final Hash UNKNOWN = Hash.ofText("not here yet");

  /** Those that are read before the wait for the height. */
  private static final Map<String, String> BODIES =
      Map.of("/v1/intents", "{\"ids\": [\"" + UNKNOWN + "\"]}");

  @Test
  void everyRouteThatTakesMinHeightIsNotReadyBelowIt(@TempDir Path folder) throws Exception {
    try (Gateway api = new Gateway(false, folder);
        var askers = Executors.newVirtualThreadPerTaskExecutor()) {
      api.validator.start();
      String described = StrangersTest.get(api, "/v1/openapi.json");
      JsonValue paths =
          JsonValue.parse(described.substring(described.indexOf("\r\n\r\n"))).get("paths");
      Map<String, Future<String>> answers = new TreeMap<>();
      paths
          .fields()
          .forEach(
              (path, methods) ->
                  methods
                      .fields()
                      .forEach(
                          (method, route) -> {
                            if (takesMinHeight(route)) {
                              answers.put(path, askers.submit(() -> ask(api, method, path)));
                            }
                          }));

      assertThat(answers).hasSizeGreaterThan(15);
      Map<String, String> heard = new TreeMap<>();
      for (var answer : answers.entrySet()) {
        heard.put(answer.getKey(), answer.getValue().get());
      }
      assertThat(heard)
          .allSatisfy(
              (path, answer) ->
                  assertThat(answer).as(path).contains(" 503 ", "not-ready", "height 999999999"));
    }
  }

  private static boolean takesMinHeight(JsonValue route) {
    return route.find("parameters").stream()
        .flatMap(all -> all.list(it -> it.find("$ref").map(JsonValue::text).orElse("")).stream())
        .anyMatch(it -> it.endsWith("/minHeight"));
  }

  private static String ask(Gateway api, String method, String route) throws IOException {
    String body = method.equals("post") ? BODIES.getOrDefault(route, "{}") : "";
    String request =
        "%s %s?minHeight=999999999 HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                method.toUpperCase(Locale.ROOT),
                route.replaceAll("\\{\\w+}", UNKNOWN.toString()),
                body.length(),
                body);
    try (Socket socket = api.connect()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
