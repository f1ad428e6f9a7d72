package tollgate.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.api.http.Bench.Socket;
import tollgate.schema.MediaType;

/** Memory and time are booked before the work, and whoever is dropped is told. */
class ReservationTest {
  private static final Limits SMALL =
      new Limits(1_000, 2, 40_000, 100_000, 10_000, 60_000, 2, 25, 40);

  private final Bench bench = new Bench(SMALL);

  @Test
  void aBodyCountsForAsLongAsItsRequestWaits() {
    List<Socket> waiters =
        Stream.generate(() -> bench.connect().post("/slow", 8_000)).limit(100).toList();
    assertThat(waiters).filteredOn(each -> each.channel.isOpen()).hasSizeBetween(10, 12);
    assertThat(waiters.getFirst().received()).contains("429", "busy", "connection: close");
  }

  @Test
  void leavingBuysNoMoreOfTheDoorsTime() {
    for (int ms = 0; ms < 1_000; ms++) {
      bench.connect().post("/batch", 256).channel.finishAndReleaseAll();
      bench.advanceMs(1);
    }
    bench.advanceMs(60_000);
    assertThat(bench.submissionsRead).isBetween(30, 50);
  }

  @Test
  void answersAreMadeInTurnAndNotForThoseWhoHaveLeft() {
    List<Socket> readers = Stream.generate(() -> bench.connect().get("/wait")).limit(500).toList();
    AtomicInteger made = new AtomicInteger();
    Weight shared = Weight.of(1 << 20, 0);
    Draft draft = new Draft(MediaType.JSON, shared, 1_000, _ -> made.incrementAndGet());
    bench.waiting.forEach(exchange -> exchange.reply(draft));
    assertThat(made).hasValueBetween(20, 30);
    assertThat(bench.server.crowd().heldBytes()).isEqualTo(shared.bytes());

    readers.subList(100, 500).forEach(each -> each.channel.close());
    for (int ms = 0; ms < 2_000; ms++) {
      bench.advanceMs(1);
    }
    assertThat(made).hasValue(100);
    assertThat(readers.subList(0, 100)).allMatch(each -> each.received().contains("200 OK"));
    assertThat(bench.server.crowd().heldBytes()).isZero();
  }

  @Test
  void whenTheHeapForAnswersIsFullTheHeaviestGoes() {
    Holdings holdings = new Holdings(100);
    List<String> evicted = new ArrayList<>();
    assertThat(holdings.hold(Weight.of(1_000, 0), () -> evicted.add("giant"))).isPresent();
    assertThat(holdings.hold(Weight.of(45, 0), () -> evicted.add("large"))).isPresent();
    assertThat(holdings.hold(Weight.of(50, 0), () -> evicted.add("late"))).isEmpty();
    assertThat(holdings.hold(Weight.of(10, 0), () -> evicted.add("small"))).isPresent();
    assertThat(evicted).containsExactly("giant");
    assertThat(holdings.bytes()).isEqualTo(55);
  }

  @Test
  void aRequestsTimeRunsFromItsFirstByte() {
    Socket halfHead = bench.connect().send("GET /echo/x HTTP/1.1\r\nHost: ");
    Socket slowThroughout = bench.connect().send("POST /good HTTP/1.1\r\n");
    bench.advanceMs(9_000);
    slowThroughout.send("Content-Length: 5\r\n\r\n");
    assertThat(List.of(halfHead, slowThroughout)).allMatch(each -> each.channel.isOpen());
    bench.advanceMs(3_000);
    assertThat(List.of(halfHead, slowThroughout)).noneMatch(each -> each.channel.isOpen());
  }

  @Test
  void halfSentTlsRecordsCountAndADroppedConnectionClosesAtOnce() throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=v").setIsCertificateAuthority(true).buildSelfSigned();
    var tls = SslContextBuilder.forServer(own.toKeyManagerFactory()).build();
    List<Socket> senders = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      Socket socket = new Socket().stopReading();
      socket.channel.pipeline().addLast(tls.newHandler(socket.channel.alloc()));
      bench.server.accept(socket.channel, false);
      socket.channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {22, 3, 1, 0x3F, 0, 1}));
      senders.add(socket);
    }
    assertThat(senders).filteredOn(each -> each.channel.isOpen()).hasSize(2);
    assertThat(bench.server.crowd().bufferedBytes()).isEqualTo(2 * TlsMeter.UNFINISHED_BYTES);
  }
}
