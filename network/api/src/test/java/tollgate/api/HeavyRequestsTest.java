package tollgate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.api.Calls.answersIn;
import static tollgate.api.Calls.body;
import static tollgate.api.Calls.purse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Window;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.JsonValue;
import tollgate.schema.Shapes;

/** Small requests with large answers, or long waits. */
@Timeout(180)
class HeavyRequestsTest {
  private static final String SUBMIT = "/v1/deployments?waitMs=60000";
  private static final String SUBMIT_MANY = "/v1/batches?waitMs=60000";
  private static final String NOTHING = "param text\nNil";

  /** Emits 900 KB, which is 12 MB of JSON. */
  private static final String LOUD =
      """
      param s: String
      match s++s++s++s++s++s++s++s { a => match a++a++a++a++a++a++a++a { b =>
      match b++b++b++b++b++b++b++b { c => { %s } } } }
      """
          .formatted(String.join(" | ", Collections.nCopies(15, "emit(c)")));

  private static final List<Deployment> loud = new ArrayList<>();
  private static LoneValidator validator;
  private static Contract api;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    validator = new LoneValidator(Optional.empty());
    api = new Contract(validator.port());
    validator.start();
    for (int i = 0; i < 3; i++) {
      loud.add(Calls.of(validator, 1, LOUD, "\1".repeat(117)));
      assertThat(api.postBinary(SUBMIT, loud.getLast().toBytes()).status()).isEqualTo(200);
    }
  }

  @AfterAll
  static void stop() {
    api.close();
    validator.close();
  }

  @Test
  void receiptsWhoseJsonExceedsEveryBufferComeInAPageInAStreamAndWithTheirCuts() throws Exception {
    List<Hash> ids = loud.stream().map(Deployment::id).toList();
    JsonValue page = api.get("/v1/purses/" + purse(1) + "/history?order=oldest").json();
    assertThat(page.get("receipts").list(each -> each.get("id").hash())).containsAll(ids);

    Iterator<JsonValue> events = api.follow("/v1/purses/" + purse(1) + "/events?cursor=1");
    for (JsonValue each : page.get("receipts").list(each -> each)) {
      assertThat(events.next().get("proof").text()).isEqualTo(each.get("proof").text());
    }
    assertThat(new String(api.get("/v1/cuts?from=1&limit=1000").body(), UTF_8).length())
        .isGreaterThan(24 << 20);
  }

  /** Its first event fills the socket, and the next push each other out of memory. */
  @Test
  void aStreamThatFallsBehindIsToldSoAndMissesNothing() throws Exception {
    try (Socket stream = send("GET /v1/purses/" + purse(11) + "/events")) {
      BufferedReader lines = linesOf(stream);
      assertThat(lines.lines().anyMatch(line -> line.startsWith("id: "))).isTrue();
      for (int i = 0; i < 5; i++) {
        byte[] deployment = Calls.of(validator, 11, LOUD, "\1".repeat(117)).toBytes();
        assertThat(api.postBinary(SUBMIT, deployment).status()).isEqualTo(200);
      }

      assertThat(lines.lines().filter(line -> line.startsWith("event: ")).limit(6).toList())
          .containsOnlyOnce("event: behind")
          .filteredOn("event: receipt"::equals)
          .hasSize(5);
    }
  }

  @Test
  void aBatchOfCopiesOfALargeReceiptGetsAnAnswerForEach() throws Exception {
    List<byte[]> copies = Collections.nCopies(256, loud.getFirst().withoutProgram().toBytes());
    assertThat(answersIn(api.postBinary(SUBMIT_MANY, Batch.encodeRequest(copies))))
        .filteredOn(answer -> !(answer instanceof Answer.Pending))
        .hasSize(256)
        .hasAtLeastOneElementOfType(Answer.Certified.class);

    Object json = Map.of("deployments", copies.stream().map(Shapes::base64).toList());
    assertThat(api.post(SUBMIT_MANY, json).json().get("answers").list(HeavyRequestsTest::wordOf))
        .hasSize(256)
        .containsOnly("executed", "busy");
  }

  @Test
  void readsThatWaitForAFarHeightShutNoOneOut() throws Exception {
    List<Socket> waiters = new ArrayList<>();
    try {
      long before = requestsForPurses();
      for (int i = 0; i < 1_100; i++) {
        waiters.add(send("GET /v1/purses/" + purse(2) + "?minHeight=999999999"));
      }
      while (requestsForPurses() < before + waiters.size()) {
        Thread.sleep(20);
      }
      assertThat(api.get("/v1/purses/" + purse(2)).status()).isEqualTo(200);
      assertThat(linesOf(waiters.getFirst()).readLine()).contains("503");
    } finally {
      for (Socket each : waiters) {
        each.close();
      }
    }
  }

  @Test
  void manyViewsThatWaitTogetherAreAllAnswered() throws Exception {
    String view = "{\"view\": \"any\"}";
    String request =
        "POST /v1/names/%s/none/query HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(purse(2), view.length(), view);
    List<Socket> askers = new ArrayList<>();
    CountDownLatch allHaveAsked = new CountDownLatch(1);
    try {
      validator.blockUntil(allHaveAsked);
      for (int i = 0; i < 100; i++) {
        askers.add(new Socket(InetAddress.getLoopbackAddress(), validator.port()));
        askers.getLast().getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      }
      // It takes its turn behind them.
      api.get("/v1/network");
      allHaveAsked.countDown();
      for (Socket each : askers) {
        assertThat(linesOf(each).readLine()).contains("404");
      }
    } finally {
      allHaveAsked.countDown();
      for (Socket each : askers) {
        each.close();
      }
    }
  }

  /** An event has its age, so events that were made one by one would differ. */
  @Test
  void followersOfCutsShareEachEvent() throws Exception {
    List<Socket> followers = new ArrayList<>();
    try {
      for (int i = 0; i < 500; i++) {
        followers.add(send("GET /v1/live"));
        assertThat(followers.getLast().getInputStream().read()).isPositive();
      }
      long height =
          api.post(SUBMIT, body(Calls.of(validator, 5, NOTHING, ""))).json().get("height").nat();
      Set<String> events = new HashSet<>();
      for (Socket each : followers) {
        events.add(
            linesOf(each)
                .lines()
                .filter(line -> line.startsWith("data: {\"height\":" + height + ","))
                .findFirst()
                .orElseThrow());
      }
      assertThat(events).hasSize(1);
    } finally {
      for (Socket each : followers) {
        each.close();
      }
    }
  }

  @Test
  void aRunThatGoesOnIsNotShownAsWhole() throws Exception {
    String slow =
        "param text\nnew go in { go!(100000) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";
    Deployment run = Calls.of(validator, 6, slow, "");
    assertThat(api.post("/v1/deployments", body(run)).status()).isEqualTo(202);
    JsonValue answer;
    do {
      answer = api.get("/v1/deployments/" + run.id()).json();
      assertThat(answer.find("wholeRun").isPresent()).isEqualTo(wordOf(answer).equals("executed"));
    } while (!wordOf(answer).equals("executed"));
  }

  @Test
  void theHeadOfAStreamEnds() throws Exception {
    try (Socket socket = send("HEAD /v1/live")) {
      socket.getOutputStream().write("GET /v1/nowhere HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(linesOf(socket).lines().filter(line -> line.startsWith("HTTP")).limit(2).toList())
          .containsExactly("HTTP/1.1 200 OK", "HTTP/1.1 404 Not Found");
    }
  }

  @Test
  void aDryRunRefusesWhatNoSignatureCouldMakeRun() throws Exception {
    long nowMs = System.currentTimeMillis();
    Window open = Window.starting(nowMs, 60_000);
    Window closed = Window.starting(nowMs - 3_600_000, 60_000);
    Deployment stolen = Calls.of(validator, 3, DevelopmentPurses.purse(4, 0), open, NOTHING, "");
    Deployment late = Calls.of(validator, 3, DevelopmentPurses.purse(3, 0), closed, NOTHING, "");
    assertThat(wordOf(api.post("/v1/dry-runs", body(stolen)).json())).isEqualTo("too-few-signers");
    assertThat(wordOf(api.post("/v1/dry-runs", body(late)).json())).isEqualTo("window-closed");
  }

  private static String wordOf(JsonValue answer) {
    return answer.find("status").orElseGet(() -> answer.get("error").get("reason")).text();
  }

  private static long requestsForPurses() throws IOException, InterruptedException {
    return new String(api.get("/metrics").body(), UTF_8)
        .lines()
        .filter(line -> line.contains("\"GET /v1/purses/{address}\""))
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static Socket send(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), validator.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write((request + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  private static BufferedReader linesOf(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }
}
