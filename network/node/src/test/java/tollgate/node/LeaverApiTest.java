package tollgate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Supply;
import tollgate.schema.Cuts;
import tollgate.validator.history.Gap;

/** The leaver keeps heights 10 to 300, less 200 to 209, and cannot prove those from 151 to 199. */
class LeaverApiTest {
  private static final String STATUS =
      """
      {"retainedFromHeight": 10, "gaps": [{"fromHeight": 200, "toHeight": 209}]}""";

  @ParameterizedTest
  @CsvSource({
    "0, 250, 250",
    "0, 209, 150",
    "151, 209,",
    "0, 9,",
    "0, 900, 300",
    "301, 900,",
    "0, 9000, 300"
  })
  void itGivesTheHighestThatALeaverCanProveInAGap(long from, long to, Long highest)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/status", it -> reply(it, 503, STATUS.getBytes(UTF_8)));
    server.createContext("/v1/cuts", LeaverApiTest::serveCuts);
    server.start();
    try {
      URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var records = leaverAt(api).attempt(new Gap(from, to), Duration.ofSeconds(60)).orElseThrow();

      assertThat(records.isEmpty() ? null : records.getFirst().height()).isEqualTo(highest);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 400 Bad Request\r\n\r\n", ""})
  void aFailedHandshakeIsToldFromAnAddressWhereNothingRuns(String lastWords) throws Exception {
    LeaverApi leaver;
    try (ServerSocket plain = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      leaver = leaverAt(URI.create("https://127.0.0.1:" + plain.getLocalPort()));
      var asked =
          CompletableFuture.supplyAsync(
              () -> leaver.attempt(new Gap(0, 9), Duration.ofSeconds(60)));
      try (Socket client = plain.accept()) {
        client.getOutputStream().write(lastWords.getBytes(UTF_8));
        client.shutdownOutput();
        assertThat(asked.get()).isEmpty();
      }
      assertThat(leaver.failsHandshake()).isTrue();
    }

    assertThat(leaver.attempt(new Gap(0, 9), Duration.ofSeconds(1))).isEmpty();
    assertThat(leaver.failsHandshake()).isFalse();
  }

  private static LeaverApi leaverAt(URI api) {
    return new LeaverApi(null, new LeaverApi.Place("old", api, 5_000, true));
  }

  private static void serveCuts(HttpExchange exchange) throws IOException {
    String[] query = exchange.getRequestURI().getQuery().split("[=&]", -1);
    long from = Long.parseLong(query[1]);
    long last = Math.min(from + Long.parseLong(query[3]) - 1, from <= 209 ? 150 : 300);
    if (from < 10 || last < from) {
      reply(exchange, from > 300 ? 404 : 410, new byte[1]);
      return;
    }
    Hash any = Hash.ZERO;
    List<Checkpoint> chain =
        LongStream.rangeClosed(from - 1, last)
            .mapToObj(
                at -> new Checkpoint(at, any, any, 1, any, any, 0, any, new Supply(0, 0, 0, 0)))
            .toList();
    Votes votes = Votes.single(chain.getLast().ballot(), 0, Bytes.wrap(new byte[48]));
    Cuts cuts =
        new Cuts(
            Collections.nCopies(chain.size() - 1, List.of()),
            new CertifiedCheckpoint(chain, votes));
    Encoder out = new Encoder();
    cuts.encode(out);
    reply(exchange, 200, out.toArray());
  }

  private static void reply(HttpExchange exchange, int code, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
