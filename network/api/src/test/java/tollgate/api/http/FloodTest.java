package tollgate.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.api.http.Bench.Socket;
import tollgate.schema.MediaType;

/** Two percent of a second pays for about 27 wasted requests of 64 KiB. */
class FloodTest {
  private static final int LARGE = 64 << 10;

  private final Bench bench = new Bench(Limits.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 200})
  void moreConnectionsBuyNoMoreWaste(int connections) {
    List<Socket> flood = startFlood(connections);
    keepFlooding(flood, 2_000);
    assertThat(bench.submissionsRead).isBetween(40, 110);
  }

  @Test
  void readsThatOverrunArePaidForByTheirOwnConnections() {
    List<Socket> readers = Stream.generate(bench::connect).limit(64).toList();
    readers.forEach(each -> each.get("/wait"));
    for (Exchange each : bench.waiting) {
      each.owe(30_000);
      each.replyJson("dear");
    }
    readers.forEach(each -> each.get("/view").get("/view"));
    Socket cheap = bench.connect().get("/echo/a");
    for (int ms = 0; ms < 300; ms++) {
      bench.advanceMs(1);
    }
    assertThat(cheap.received()).contains("200 OK");
    assertThat(bench.viewsRun).isLessThan(6);
  }

  @Test
  void reconnectingBuysNoMoreWaste() {
    for (int ms = 0; ms < 2_000; ms++) {
      bench.connect().post("/junk", LARGE).channel.finishAndReleaseAll();
      bench.advanceMs(1);
    }
    assertThat(bench.submissionsRead).isBetween(40, 110);
    assertThat(bench.server.crowd().bufferedBytes()).isZero();
  }

  @Test
  void reconnectingBuysNoMoreSmallWasteAndUsefulNewcomersStillPass() {
    Socket socket = bench.connect().post("/junk", 0);
    for (int ms = 0; ms < 2_000; ms++) {
      for (int i = 0; i < 10 && !socket.received().isEmpty(); i++) {
        socket.channel.finishAndReleaseAll();
        socket = bench.connect().post("/junk", 0);
      }
      bench.advanceMs(1);
    }
    assertThat(bench.submissionsRead).isBetween(300, 700);
    assertThat(bench.connect().post("/good", 500).received()).contains("200 OK");
    assertThat(bench.connect().get("/echo/read").received()).contains("200 OK");
  }

  @ParameterizedTest
  @CsvSource({"false, 14667", "true, 220"})
  void aListenerAcceptsNoMoreThanItsShare(boolean isTls, int expected) {
    EmbeddedChannel listener = new EmbeddedChannel(bench.server.entrance(isTls));
    for (int ms = 0; ms < 1_000; ms++) {
      for (int i = 0; i < 1_000 && listener.config().isAutoRead(); i++) {
        listener.writeInbound("a connection");
      }
      bench.advanceMs(1);
    }
    assertThat(listener.inboundMessages().size()).isCloseTo(expected, withinPercentage(2));
    bench.advanceMs(100);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void honestConnectionsAreServedAtOnceDuringAFlood() {
    keepFlooding(startFlood(200), 100);
    Socket honest = bench.connect();
    for (int i = 0; i < 100; i++) {
      assertThat(honest.post("/good", 500).received()).contains("200 OK");
    }
    assertThat(honest.post("/good", LARGE).received()).contains("200 OK");
    assertThat(honest.post("/junk", 500).received()).contains("200 OK");
    assertThat(honest.get("/echo/read").received()).contains("200 OK");
  }

  @Test
  void aSmallMistakeOvertakesAQueueOfLargeJunk() {
    List<Socket> flood = startFlood(200);
    Socket clumsy = bench.connect();
    for (int i = 0; i < 3; i++) {
      assertThat(clumsy.post("/junk", 0).received()).contains("200 OK");
    }
    assertThat(clumsy.post("/junk", 0).received()).isEmpty();
    keepFlooding(flood, 60);
    assertThat(clumsy.received()).contains("200 OK");
  }

  @Test
  void aCheapReadOvertakesACrowdOfDearOnesThatCameTogether() {
    Stream.generate(bench::connect).limit(2_000).forEach(each -> each.get("/wait"));
    bench.waiting.forEach(exchange -> exchange.afterPaying(1_000, () -> {}));
    keepFlooding(List.of(), 100);
    Socket cheap = bench.connect().get("/echo/cheap");
    keepFlooding(List.of(), 20);
    assertThat(cheap.received()).contains("200 OK");
  }

  @Test
  void streamsThatAreBehindHoldUpNoReadAndNoNews() {
    Stream.generate(bench::connect).limit(2_000).forEach(each -> each.get("/wait"));
    Draft page = new Draft(MediaType.EVENTS, Weight.NONE, 1_000, out -> out.write(0));
    for (Exchange stream : bench.waiting) {
      stream.becomeStream();
      stream.afterPaying(1_000, () -> stream.feed(page, Lag.BEHIND, () -> {}));
    }
    keepFlooding(List.of(), 1_000);

    assertThat(bench.connect().get("/echo/read").received()).contains("200 OK");
    assertThat(bench.connect().get("/stream").received()).contains("200 OK");
  }

  @Test
  void aSearchOvertakesACrowdWhoseLargeAnswersFoundNoRoom() {
    List<Socket> crowd = Stream.generate(bench::connect).limit(2_000).toList();
    IntStream.range(0, 2)
        .forEach(_ -> bench.server.crowd().holdings().hold(Weight.of(1L << 30, 0), () -> {}));
    for (int ms = 0; ms < 12_000; ms += 10) {
      boolean isFirst = ms == 0;
      crowd.stream()
          .filter(it -> isFirst || !it.received().isEmpty())
          .forEach(it -> it.get("/wait"));
      search(
          exchange ->
              exchange.reply(new Draft(MediaType.JSON, Weight.of(1L << 30, 0), 50_000, _ -> {})));
      bench.advanceMs(10);
    }
    assertASearchIsServedSoon();
  }

  @Test
  void aSearchOvertakesACrowdThatHasJustCome() {
    Stream.generate(bench::connect).limit(2_000).forEach(each -> each.get("/wait"));
    search(exchange -> exchange.replyJson("large"));
    assertASearchIsServedSoon();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/history-reads-under-flood.md",
      withExceptions = AssertionError.class)
  void aSearchOvertakesACrowdThatKeepsComing() {
    Stream.generate(bench::connect).limit(1_000).forEach(each -> each.get("/wait"));
    Socket reader = bench.connect().get("/wait");
    Stream.generate(bench::connect).limit(1_000).forEach(each -> each.get("/wait"));
    search(exchange -> exchange.replyJson("found"));
    keepFlooding(List.of(), 1_000);
    assertThat(reader.received()).contains("200 OK");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 192.0.2.2", "2001:db8::%x, 2001:db8:0:1::1"})
  void aSearchOvertakesACrowdThatKeepsComingFromElsewhere(String crowd, String own) {
    IntStream.range(0, 1_000).forEach(i -> bench.connect().from(crowd.formatted(i)).get("/wait"));
    Socket reader = bench.connect().from(own).get("/wait");
    IntStream.range(0, 1_000).forEach(i -> bench.connect().from(crowd.formatted(i)).get("/wait"));
    search(exchange -> exchange.replyJson("found"));
    keepFlooding(List.of(), 1_000);
    assertThat(reader.received()).contains("200 OK");
  }

  @Test
  void piecesThatOverrunTheirPriceDoNotAlwaysComeFirst() {
    Budget reads = bench.server.crowd().reads();
    AtomicInteger searches = new AtomicInteger();
    IntStream.range(0, 500).forEach(_ -> reads.await(1_000, 0, searches::incrementAndGet));
    makePieces(reads);
    keepFlooding(List.of(), 5_000);
    assertThat(searches).hasValue(500);
  }

  private static void makePieces(Budget budget) {
    budget.await(
        300,
        0,
        () -> {
          budget.takeOverrun(6_000);
          makePieces(budget);
        });
  }

  private void assertASearchIsServedSoon() {
    Socket reader = bench.connect().get("/wait");
    search(exchange -> exchange.replyJson("small"));
    keepFlooding(List.of(), 1_000);
    assertThat(reader.received()).contains("200 OK");
  }

  /** Has all who wait pay for a search of history. */
  private void search(Consumer<Exchange> onFound) {
    bench.waiting.forEach(exchange -> exchange.afterPaying(1_000, () -> onFound.accept(exchange)));
    bench.waiting.clear();
  }

  @Test
  void aThousandWhomAStallTurnedAwayHaveTheirAnswersInHalfASecond() {
    List<Socket> clients =
        Stream.generate(() -> bench.connect().post("/shut", 300)).limit(1_000).toList();
    for (int ms = 0; ms < 500; ms++) {
      bench.advanceMs(1);
    }
    assertThat(clients).allMatch(each -> each.received().contains("200 OK"));
    assertThat(bench.server.crowd().waste().isOverdrawn()).isFalse();
  }

  @Test
  void aFullDoorTurnsAwayTenThousandPaymentsASecondAndHoldsNoConnectionBack() {
    Socket client = bench.connect();
    for (int batch = 0; batch < 100; batch++) {
      assertThat(client.post("/full", 32_000).received()).contains("200 OK");
      bench.advanceMs(10);
    }
    assertThat(bench.server.crowd().waste().isOverdrawn()).isFalse();
  }

  @Test
  void aShutDoorLetsNoMoreLargeBatchesBeRead() {
    for (int ms = 0; ms < 2_000; ms++) {
      bench.connect().post("/shut", LARGE).channel.finishAndReleaseAll();
      bench.advanceMs(1);
    }
    assertThat(bench.submissionsRead).isBetween(10, 110);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTakeAtMostTheirShareWithWhatAShutDoorTurnsAway(boolean isShut) {
    Socket reader = bench.connect().get("/echo/a");
    int answers = 0;
    for (int ms = 0; ms < 1_000; ms++) {
      for (; !reader.received().isEmpty(); answers++) {
        if (isShut && answers % 2 == 0) {
          reader.post("/shut", 0);
        } else {
          reader.get("/echo/a");
        }
      }
      bench.advanceMs(1);
    }
    assertThat(answers).isBetween(2_400, 2_800);
  }

  @Test
  void anAnswerThatOvertakesAHeldReadLeavesTheConnectionUsable() {
    Socket socket = bench.connect().get("/wait");
    Exchange exchange = bench.waiting.getFirst();
    exchange.afterPaying(50_000, () -> {});
    exchange.afterPaying(50_000, () -> {});
    exchange.replyJson("early");
    for (int ms = 0; ms < 1_000; ms++) {
      bench.advanceMs(1);
    }
    assertThat(socket.received()).contains("early");
    assertThat(socket.get("/echo/next").received()).contains("next");
  }

  @Test
  void waitersThatFillEveryPlaceDoNotSqueezeOutNewcomers() {
    Bench small = new Bench(new Limits(20, 20, 1_000, 100_000, 10_000, 60_000, 2, 25, 40));
    Stream.generate(small::connect).limit(20).forEach(each -> each.get("/wait"));
    Socket honest = small.connect();
    Stream.generate(small::connect).limit(50).forEach(each -> each.get("/wait"));
    assertThat(honest.post("/good", 10).received()).contains("200 OK");
  }

  @Test
  void aCrowdThatAsksForTheStatusHoldsUpNoProbe() {
    List<Socket> crowd = Stream.generate(() -> bench.connect().get("/status")).limit(500).toList();
    assertThat(crowd.getLast().received()).isEmpty();
    assertThat(bench.connect().get("/health").received()).contains("alive");
  }

  private List<Socket> startFlood(int connections) {
    return Stream.generate(() -> bench.connect().post("/junk", LARGE)).limit(connections).toList();
  }

  private void keepFlooding(List<Socket> flood, int durationMs) {
    for (int ms = 0; ms < durationMs; ms++) {
      bench.advanceMs(1);
      flood.stream()
          .filter(each -> !each.received().isEmpty())
          .forEach(s -> s.post("/junk", LARGE));
    }
  }
}
