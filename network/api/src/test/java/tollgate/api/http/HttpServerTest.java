package tollgate.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.api.http.Bench.Socket;

class HttpServerTest {
  private static final Limits SMALL = new Limits(4, 2, 40_000, 100_000, 10_000, 60_000, 2, 25, 40);

  private final Bench bench = new Bench(SMALL);

  @Test
  void namesWhatIsWrongWithARequest() {
    assertThat(bench.connect().get("/nowhere").received()).contains("404", "no-such-path");
    assertThat(bench.connect().get("/good").received()).contains("405", "allow: POST");
    assertThat(bench.connect().get("/echo/%zz").received()).contains("400", "percent");
    Socket garbled = bench.connect().send("\0\1 not http\r\n\r\n");
    assertThat(garbled.received()).contains("400", "bad-request");
    assertThat(garbled.channel.isOpen()).isFalse();
  }

  @Test
  void aPathParameterMayHoldAnyText() {
    assertThat(bench.connect().get("/echo/bid%2F%E8%B2%A8+1").received()).endsWith("\"bid/貨+1\"");
  }

  @Test
  void aBugFailsOneRequestOnly() {
    Socket socket = bench.connect();
    assertThat(socket.get("/bug").received()).contains("500", "internal");
    assertThat(socket.get("/echo/on").received()).contains("200");
  }

  @Test
  void aBodyOverTheLimitIsRefusedAndNotKept() {
    assertThat(bench.connect().post("/good", 40_000).received()).contains("\"bytes\":40000");
    assertThat(bench.connect().post("/good", 40_001).received()).contains("413", "too-large");
    Socket announced = bench.connect().send(Bench.head("/good", 1 << 30));
    assertThat(announced.received()).contains("413", "too-large");
    assertThat(announced.channel.isOpen()).isFalse();

    Socket chunked =
        bench.connect().send("POST /good HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    chunked.send("9c41\r\n" + "x".repeat(40_001) + "\r\n0\r\n\r\n");
    bench.advanceMs(100);
    assertThat(chunked.received()).contains("413");
    assertThat(bench.submissionsRead).isEqualTo(1);
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderAndNotReadAhead() {
    Socket socket =
        bench.connect().send("GET /wait HTTP/1.1\r\n\r\nGET /echo/2nd HTTP/1.1\r\n\r\n");
    assertThat(socket.received()).isEmpty();
    assertThat(socket.channel.config().isAutoRead()).isFalse();

    bench.waiting.getFirst().replyJson("1st");
    assertThat(socket.received()).containsSubsequence("1st", "2nd");
    assertThat(socket.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aLongPipelineIsAnsweredToItsEnd() {
    Socket socket = bench.connect().get("/wait").send("GET /echo/x HTTP/1.1\r\n\r\n".repeat(300));
    bench.waiting.getFirst().replyJson("first");
    bench.advanceMs(1_000);
    bench.advanceMs(1_000);
    assertThat(socket.received().split("\"x\"")).hasSize(300);
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void requestsThatWaitTheirTurnCountAgainstTheMemoryLimit() {
    String pipeline = "GET /echo/x HTTP/1.1\r\n\r\n".repeat(100);
    Socket socket = bench.connect().get("/wait").send(pipeline);
    assertThat(bench.server.crowd().bufferedBytes()).isGreaterThanOrEqualTo(pipeline.length());
    socket.channel.close();
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void soDoesAHeadThatIsSmallOnTheWireAndLargeOnceParsed() {
    Socket waiter = bench.connect().get("/wait");
    Socket headers = bench.connect().send("GET /wait HTTP/1.1\r\n" + "a:\r\n".repeat(2_000));
    Socket parameters = bench.connect().get("/wait?" + "a=1&".repeat(1_000));
    assertThat(List.of(headers, parameters)).noneMatch(each -> each.channel.isOpen());
    assertThat(waiter.channel.isOpen()).isTrue();
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void heavyHeadsAndPipelinesAreDroppedBeforeAnUpload() {
    List<String> hoards =
        List.of(
            "GET /wait?" + "&".repeat(600) + " HTTP/1.1\r\n\r\n",
            "GET /wait HTTP/1.1\r\n" + "a:\r\n".repeat(600),
            "GET /wait HTTP/1.1\r\n\r\n" + "x".repeat(90_000));
    for (String hoard : hoards) {
      Socket upload = bench.connect().send(Bench.head("/good", 20_001) + "x".repeat(20_000));
      Socket hoarder = bench.connect().send(hoard);
      assertThat(upload.send("x").received()).contains("\"bytes\":20001");
      assertThat(hoarder.channel.isOpen()).isFalse();
    }
  }

  @Test
  void aRequestMayArriveAByteAtATime() {
    Socket socket = bench.connect();
    String chunked =
        "POST /good HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n";
    (chunked + Bench.head("/good", 3) + "abc").chars().forEach(c -> socket.send("" + (char) c));
    assertThat(socket.received()).containsSubsequence("\"bytes\":2", "\"bytes\":3");
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void onlyTheAnswerToAHeadRequestLacksItsBody() {
    Socket socket = bench.connect().send("HEAD /echo/1st HTTP/1.1\r\n\r\n").get("/echo/2nd");
    assertThat(socket.received()).doesNotContain("1st").endsWith("\"2nd\"");
  }

  @Test
  void aBodyWithTwoLengthsIsRefused() {
    String lengths = "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n";
    Socket socket = bench.connect().send("POST /good HTTP/1.1\r\n" + lengths + "\r\n0\r\n\r\n");
    assertThat(socket.received()).contains("400");
    assertThat(socket.channel.isOpen()).isFalse();
  }

  @Test
  void aClientThatLeavesEndsItsWait() {
    Socket socket = bench.connect().get("/wait");
    AtomicBoolean cleanedUp = new AtomicBoolean();
    bench.waiting.getFirst().onFinish(() -> cleanedUp.set(true));
    socket.channel.close();
    assertThat(cleanedUp).isTrue();
    assertThat(bench.server.crowd().connections(Crowd.Phase.SERVED)).isZero();
  }

  @Test
  void atTheCeilingTheSlowestSenderMakesRoomAndAWaiterStays() {
    Socket waiter = bench.connect().get("/wait");
    Socket idle = bench.connect();
    Socket dawdler = bench.connect().send(Bench.head("/good", 10));
    bench.connect();
    assertThat(dawdler.channel.isOpen()).isTrue();

    bench.connect();
    assertThat(dawdler.channel.isOpen()).isFalse();
    assertThat(idle.channel.isOpen()).isTrue();
    bench.connect();
    assertThat(idle.channel.isOpen()).isFalse();
    assertThat(waiter.channel.isOpen()).isTrue();
  }

  @Test
  void slowSendersAndReadersRunOutOfTime() {
    Socket sender = bench.connect().send(Bench.head("/good", 10));
    Socket reader = bench.connect().stopReading().get("/large");
    Socket idle = bench.connect();
    bench.advanceMs(9_000);
    assertThat(List.of(sender, reader, idle)).allMatch(each -> each.channel.isOpen());
    bench.advanceMs(3_000);
    assertThat(List.of(sender, reader)).noneMatch(each -> each.channel.isOpen());
    assertThat(idle.channel.isOpen()).isTrue();
    bench.advanceMs(50_000);
    assertThat(idle.channel.isOpen()).isFalse();
  }

  @Test
  void unreadAnswersStayWithinTheMemoryLimit() {
    List<Socket> readers =
        Stream.generate(() -> bench.connect().stopReading().get("/large")).limit(4).toList();
    assertThat(readers.getFirst().channel.isOpen()).isFalse();
    assertThat(readers.getLast().channel.isOpen()).isTrue();
    assertThat(bench.server.crowd().bufferedBytes()).isBetween(30_000L, 100_000L);
  }

  @Test
  void streamsHaveACeilingOfTheirOwnAndNoCrowdDropsThem() {
    Bench bench = new Bench(SMALL);
    List<Bench.Socket> streams =
        List.of(bench.connect().get("/stream"), bench.connect().get("/stream"));

    assertThat(bench.connect().get("/stream").received()).contains("429", "at most 2 streams");
    IntStream.range(0, 20).forEach(_ -> bench.connect());
    assertThat(streams).allMatch(stream -> stream.channel.isOpen());
    streams.getFirst().channel.close();
    assertThat(bench.connect().get("/stream").received()).contains("200 OK");
  }

  @Test
  void aBodyAfterARefusedStreamIsStillABody() {
    Socket socket = bench.connect();
    assertThat(socket.get("/refused-stream").received()).contains("503");
    String body = "GET /echo/hidden HTTP/1.1\r\n\r\n";
    socket.send(Bench.head("/good", body.length())).send(body);
    assertThat(socket.received()).contains("\"bytes\":" + body.length());
  }

  @Test
  void aRequestThatHasEndedKeepsNothingOfItsHead() {
    bench.connect().send("GET /kept?a=1 HTTP/1.1\r\nB: 2\r\n\r\n").channel.close();
    assertThat(bench.keptRequests.getFirst().find("a", text -> text)).isEmpty();
    assertThat(bench.keptRequests.getFirst().header("B")).isEmpty();
  }

  @Test
  void aRequestThatHasEndedTakesNoTurnFromTheNext() {
    Socket socket = bench.connect().get("/wait");
    Exchange ended = bench.waiting.getFirst();
    ended.replyJson("1st");
    bench.server.crowd().reads().take(100_000);
    socket.get("/echo/2nd");
    ended.book(100, false);
    ended.afterPaying(100, () -> {});
    bench.advanceMs(1_000);
    assertThat(socket.received()).containsSubsequence("1st", "2nd");
  }
}
