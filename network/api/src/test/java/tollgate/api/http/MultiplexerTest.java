package tollgate.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.api.http.Bench.Socket;
import tollgate.api.http.Crowd.Phase;
import tollgate.schema.MediaType;

class MultiplexerTest {
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final String ENDED = "<ended>";
  private static final String RESET = "<reset>";
  private static final int CANCEL = 8;

  private final Bench bench = withRoomFor(1, 203_392);
  private final Crowd crowd = bench.server.crowd();
  private final Proxy proxy = new Proxy(bench.connect(true));

  private static Bench withRoomFor(int sockets, int spareBytes) {
    int bytesMax = sockets * Multiplexer.HELD_BYTES + spareBytes;
    return new Bench(new Limits(20, 2, 40_000, bytesMax, 10_000, 60_000, 2, 25, 40, 3));
  }

  @Test
  void aSocketWithNoStreamIsDropped() {
    Bench bench = withRoomFor(2, 6_784);
    Crowd crowd = bench.server.crowd();
    Proxy proxy = new Proxy(bench.connect(true));
    var silent = bench.connect(true).send(PREFACE.substring(0, 18));
    int stream = proxy.ask("GET", "/stream");
    bench.advanceMs(9_000);
    assertThat(silent.channel.isOpen()).isTrue();
    bench.advanceMs(3_000);
    assertThat(silent.channel.isOpen()).isFalse();

    bench.advanceMs(100_000);
    proxy.cancel(stream);
    bench.advanceMs(9_000);
    assertThat(proxy.socket.channel.isOpen()).isTrue();
    bench.advanceMs(3_000);
    assertThat(proxy.socket.channel.isOpen()).isFalse();
    assertThat(crowd.bufferedBytes()).isZero();
  }

  @Test
  void onlyAFollowersProxyIsSpokenTo() {
    assertThat(bench.connect().send(PREFACE).received()).contains("400", "apiProxies");
    assertThat(new Bench(Limits.DEFAULT).connect(true).send(PREFACE).received()).contains("400");
  }

  @Test
  void aRequestThatWaitsHoldsUpNoOther() {
    int waiter = proxy.ask("GET", "/wait");
    assertThat(proxy.heard(proxy.ask("GET", "/echo/a"))).isEqualTo("\"a\"" + ENDED);
    assertThat(proxy.heard(proxy.ask("HEAD", "/echo/b"))).isEqualTo(ENDED);
    bench.waiting.getFirst().replyJson("late");
    assertThat(proxy.heard(waiter)).isEqualTo("\"late\"" + ENDED);
    assertThat(crowd.all()).hasSize(1);
  }

  @Test
  void sharedStreamsHaveACeilingOfTheirOwn() {
    int first = proxy.ask("GET", "/stream");
    proxy.ask("GET", "/stream");
    assertThat(proxy.heard(proxy.ask("GET", "/stream"))).isEqualTo("\0");
    assertThat(proxy.heard(proxy.ask("GET", "/stream"))).contains("at most 3 streams");
    assertThat(bench.connect().get("/stream").received()).contains("200 OK");
    assertThat(bench.connect().get("/stream").received()).contains("at most 2 streams");
    assertThat(new Proxy(bench.connect(true)).socket.channel.isOpen()).isFalse();

    proxy.cancel(first);
    assertThat(proxy.heard(proxy.ask("GET", "/stream"))).isEqualTo("\0");
  }

  @Test
  void aProxyThatLeavesGivesEverythingBack() {
    for (Proxy each = proxy; bench.waiting.size() < 5; each = new Proxy(bench.connect(true))) {
      assertThat(each.heard(each.ask("GET", "/stream"))).isEqualTo("\0");
      each.ask("GET", "/wait");
      each.socket.channel.close();
      assertThat(bench.waiting).isNotEmpty().allMatch(Exchange::isFinished);
      assertThat(crowd.all()).isEmpty();
      assertThat(crowd.bufferedBytes()).isZero();
    }
  }

  @Test
  void aSlowReaderIsDroppedAlone() {
    proxy.send(Http2FrameTypes.WINDOW_UPDATE, 0, 0, word(1 << 20));
    int slow = proxy.ask("GET", "/wait");
    int prompt = proxy.ask("GET", "/stream");
    bench.waiting.getFirst().replyOk(MediaType.BINARY, new byte[100_000]);
    bench.advanceMs(9_000);
    assertThat(crowd.bufferedBytes()).isEqualTo(Multiplexer.HELD_BYTES + 100_000);
    assertThat(proxy.heard(proxy.ask("GET", "/echo/a"))).isEqualTo("\"a\"" + ENDED);

    bench.advanceMs(100_000);
    assertThat(proxy.heard(slow)).endsWith(RESET).doesNotContain(ENDED);
    assertThat(proxy.heard(prompt)).isEqualTo("\0");
    assertThat(crowd.connections(Phase.FOLLOWING)).isEqualTo(2);
    assertThat(crowd.bufferedBytes()).isEqualTo(Multiplexer.HELD_BYTES);
  }

  @Test
  void waitersAndHeavyHeadsMeetTheCeilingsOfAll() {
    for (int i = 0; i < 10; i++) {
      proxy.ask("GET", "/wait?" + "&".repeat(600));
    }
    assertThat(crowd.connections(Phase.SERVED)).isBetween(1, 2);
    for (int i = 0; i < 100; i++) {
      proxy.ask("GET", "/wait");
    }
    assertThat(crowd.connections(Phase.SERVED)).isEqualTo(20);
  }

  @Test
  void aBodyOrABadHeadFailsItsOwnStream() {
    int upload = proxy.open(Proxy.head("POST", "/good"), 0);
    proxy.send(Http2FrameTypes.DATA, Http2Flags.END_STREAM, upload, "abc");
    assertThat(proxy.heard(upload)).contains("over HTTP/1.1");
    assertThat(bench.submissionsRead).isZero();

    int pathless = proxy.open(Proxy.field(":method", "GET"), Http2Flags.END_STREAM);
    assertThat(proxy.heard(pathless)).contains(RESET);
    assertThat(proxy.heard(proxy.ask("GET", "/echo/a"))).isEqualTo("\"a\"" + ENDED);
    assertThat(crowd.all()).hasSize(1);
  }

  @Test
  void aHeadOfSeveralFramesEndsNoOtherStream() {
    int staying = proxy.ask("GET", "/stream");
    String head =
        Proxy.head("GET", "/echo/a") + Proxy.field("cookie", "x".repeat(15_000)).repeat(3);
    proxy.send(
        Http2FrameTypes.HEADERS, Http2Flags.END_STREAM, staying + 2, head.substring(0, 16_000));
    proxy.send(Http2FrameTypes.CONTINUATION, 0, staying + 2, head.substring(16_000, 32_000));
    proxy.send(
        Http2FrameTypes.CONTINUATION, Http2Flags.END_HEADERS, staying + 2, head.substring(32_000));
    assertThat(proxy.socket.channel.isOpen()).isTrue();
  }

  @Test
  void soDoesAHeadThatOnlyTheProxyFindsShortEnough() {
    int staying = proxy.ask("GET", "/stream");
    String head = Proxy.head("GET", "/echo/a") + Proxy.field("cookie", "x".repeat(15_000));
    int refused = proxy.open(head, Http2Flags.END_STREAM);

    assertThat(proxy.heard(proxy.ask("GET", "/echo/b"))).isEqualTo("\"b\"" + ENDED);
    assertThat(proxy.heard(refused)).contains("its head is too long");
    assertThat(proxy.heard(staying)).isEqualTo("\0");
    assertThat(crowd.connections(Phase.FOLLOWING)).isEqualTo(2);
    assertThat(crowd.bufferedBytes()).isEqualTo(Multiplexer.HELD_BYTES);
  }

  @Test
  void usersWhoComeAndGoArePacedAndEndNoOtherStream() {
    int staying = proxy.ask("GET", "/stream");
    int visits = 0;
    for (; visits < 2_000 && proxy.socket.channel.config().isAutoRead(); visits++) {
      proxy.cancel(proxy.ask("GET", "/stream"));
    }
    assertThat(visits).isBetween(300, 1_000);
    bench.advanceMs(100);
    assertThat(proxy.socket.channel.config().isAutoRead()).isTrue();
    assertThat(proxy.heard(staying)).isEqualTo("\0");
    assertThat(crowd.connections(Phase.FOLLOWING)).isEqualTo(2);
  }

  /** What a proxy passes on for one user, again and again. */
  enum Misuse {
    BAD_HEADER,
    BAD_HEADER_AND_A_BODY,
    BAD_HEADER_AND_A_RESET,
    BAD_HEADER_AND_A_WINDOW,
    BAD_NAME_AND_A_RESET,
    NO_PATH_AND_A_RESET,
    LONG_BODY,
    FALSE_LENGTH,
    EMPTY_PARTS,
    BAD_TRAILER
  }

  @ParameterizedTest
  @EnumSource
  void noNumberOfBadRequestsEndsAnotherStream(Misuse misuse) {
    int staying = proxy.ask("GET", "/stream");
    for (int i = 0; i < 300; i++) {
      int own = commit(misuse);
      assertThat(proxy.heard(own)).doesNotContain("\"a\"");
      bench.advanceMs(5);
    }

    assertThat(proxy.socket.channel.isOpen()).isTrue();
    assertThat(proxy.heard(proxy.ask("GET", "/echo/b"))).isEqualTo("\"b\"" + ENDED);
    assertThat(proxy.heard(staying)).isEqualTo("\0");
    assertThat(crowd.all()).hasSize(2);
  }

  private int commit(Misuse misuse) {
    String get = Proxy.head("GET", "/echo/a");
    String post = Proxy.head("POST", "/good");
    String bad = Proxy.field("x", "a\1b");
    int ends = Http2Flags.END_STREAM;
    int own =
        switch (misuse) {
          case BAD_HEADER, BAD_HEADER_AND_A_RESET, BAD_HEADER_AND_A_WINDOW ->
              proxy.open(get + bad, ends);
          case BAD_NAME_AND_A_RESET -> proxy.open(get + Proxy.field("x y", "z"), ends);
          case NO_PATH_AND_A_RESET -> proxy.open(Proxy.field(":method", "GET"), ends);
          case BAD_HEADER_AND_A_BODY -> proxy.open(post + bad, 0);
          case FALSE_LENGTH -> proxy.open(post + Proxy.field("content-length", "1"), 0);
          case LONG_BODY, EMPTY_PARTS, BAD_TRAILER -> proxy.open(post, 0);
        };
    switch (misuse) {
      case BAD_HEADER -> {}
      case BAD_HEADER_AND_A_RESET, BAD_NAME_AND_A_RESET, NO_PATH_AND_A_RESET -> proxy.cancel(own);
      case BAD_HEADER_AND_A_WINDOW -> proxy.send(Http2FrameTypes.WINDOW_UPDATE, 0, own, word(99));
      case BAD_HEADER_AND_A_BODY, FALSE_LENGTH ->
          proxy.send(Http2FrameTypes.DATA, ends, own, "abc");
      case LONG_BODY, EMPTY_PARTS -> {
        for (int part = 0; part < 5; part++) {
          proxy.send(Http2FrameTypes.DATA, 0, own, misuse == Misuse.LONG_BODY ? "abc" : "");
        }
        proxy.cancel(own);
      }
      case BAD_TRAILER ->
          proxy.send(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS | ends, own, bad);
    }
    return own;
  }

  private static String word(int value) {
    return new String(ByteBuffer.allocate(4).putInt(value).array(), ISO_8859_1);
  }

  /** Writes its own frames, and opens no window unless told to. */
  private static final class Proxy {
    final Socket socket;
    private final Map<Integer, String> heard = new HashMap<>();

    /** Netty takes a channel with no listener for a client's, and then reserves stream 1. */
    private int lastStream = 1;

    Proxy(Socket socket) {
      this.socket = socket;
      PREFACE.chars().forEach(each -> socket.send(Character.toString(each)));
      send(Http2FrameTypes.SETTINGS, 0, 0, "");
    }

    static String head(String method, String path) {
      return field(":method", method)
          + field(":scheme", "http")
          + field(":authority", "here")
          + field(":path", path);
    }

    static String field(String name, String value) {
      return "\0" + sized(name) + sized(value);
    }

    private static String sized(String text) {
      int rest = text.length() - 127;
      return rest < 0
          ? (char) text.length() + text
          : "\177" + (char) (128 + rest % 128) + (char) (rest / 128) + text;
    }

    int ask(String method, String path) {
      return open(head(method, path), Http2Flags.END_STREAM);
    }

    int open(String head, int flags) {
      lastStream += 2;
      send(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS | flags, lastStream, head);
      return lastStream;
    }

    void cancel(int stream) {
      send(Http2FrameTypes.RST_STREAM, 0, stream, word(CANCEL));
    }

    void send(int type, int flags, int stream, String payload) {
      socket.send(word((payload.length() << 8) | type) + (char) flags + word(stream) + payload);
    }

    /** A stream's body so far, and how it ended. */
    String heard(int stream) {
      socket.channel.runPendingTasks();
      ByteBuf in = Unpooled.buffer();
      for (ByteBuf next; (next = socket.channel.readOutbound()) != null; next.release()) {
        in.writeBytes(next);
      }
      while (in.isReadable()) {
        int length = in.readUnsignedMedium();
        int type = in.readByte();
        String end = (in.readByte() & Http2Flags.END_STREAM) == 0 ? "" : ENDED;
        int id = in.readInt();
        String payload = in.readString(length, ISO_8859_1);
        String body = type == Http2FrameTypes.DATA ? payload : "";
        heard.merge(id, type == Http2FrameTypes.RST_STREAM ? RESET : body + end, String::concat);
      }
      return heard.getOrDefault(stream, "");
    }
  }
}
