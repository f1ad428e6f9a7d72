package tollgate.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.MediaType;

/** A server with a few toy routes, on channels in memory, under a clock that the test moves. */
final class Bench {
  private static final int PAYMENT_BYTES = 320;
  private static final int DEPLOYMENT_BYTES = 4 << 10;

  final List<Exchange> waiting = new ArrayList<>();
  final List<byte[]> keptBodies = new ArrayList<>();
  final List<Request> keptRequests = new ArrayList<>();
  final HttpServer server;
  int submissionsRead;
  int viewsRun;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel loop = EmbeddedChannel.builder().ticker(clock).build();

  Bench(Limits limits) {
    Router router =
        new Router()
            .post("/good", (_, exchange) -> submit(exchange, n -> exchange.book(n, true)))
            .post("/junk", (_, exchange) -> submit(exchange, n -> exchange.book(n, false)))
            .post("/shut", (_, exchange) -> submit(exchange, n -> shutOut(exchange, n)))
            .post("/full", (_, exchange) -> submit(exchange, n -> shutOutPayments(exchange, n)))
            .post("/batch", (_, exchange) -> exchange.afterScreening(256, () -> submissionsRead++))
            .post("/slow", (_, exchange) -> keptBodies.add(exchange.body()))
            .get("/wait", (_, exchange) -> waiting.add(exchange))
            .get("/large", (_, exchange) -> exchange.reply(200, MediaType.BINARY, new byte[30_000]))
            .get(
                "/stream",
                (_, exchange) -> {
                  if (exchange.becomeStream()) {
                    exchange.feed(
                        new Draft(MediaType.EVENTS, Weight.NONE, 1, out -> out.write(0)),
                        Lag.NONE,
                        () -> {});
                  }
                })
            .get("/view", (_, exchange) -> exchange.afterPaying(200, () -> overrun(exchange)))
            .get("/kept", (request, _) -> keptRequests.add(request))
            .get(
                "/refused-stream",
                (_, exchange) -> {
                  if (exchange.becomeStream()) {
                    exchange.fail(ErrorCode.NOT_READY, "stale");
                  }
                })
            .get("/status", (_, exchange) -> exchange.asStatus().replyJson("ready"))
            .get("/health", (_, exchange) -> exchange.asProbe().replyJson("alive"))
            .get("/bug", (_, _) -> List.of().getFirst())
            .get("/echo/{text}", (in, out) -> out.replyJson(in.get("text", text -> text)));
    server = new HttpServer(router, limits, loop.eventLoop());
  }

  Socket connect() {
    return connect(false);
  }

  Socket connect(boolean isProxy) {
    Socket socket = new Socket();
    server.accept(socket.channel, isProxy);
    return socket;
  }

  void advanceMs(long ms) {
    clock.advance(ms, TimeUnit.MILLISECONDS);
    loop.runPendingTasks();
  }

  static String head(String path, int bodyBytes) {
    return "POST " + path + " HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n\r\n";
  }

  private void submit(Exchange exchange, IntConsumer book) {
    submissionsRead++;
    int bytes = exchange.body().length;
    book.accept(bytes);
    exchange.replyJson(Json.object("bytes", bytes));
  }

  private void overrun(Exchange exchange) {
    viewsRun++;
    exchange.owe(30_000);
    exchange.replyJson("dear");
  }

  /** Books a body as a batch. */
  private static void shutOut(Exchange exchange, int bytes) {
    for (int left = bytes; left >= 0; left -= DEPLOYMENT_BYTES) {
      exchange.bookShutOut(Math.min(left, DEPLOYMENT_BYTES));
    }
  }

  private static void shutOutPayments(Exchange exchange, int bytes) {
    for (int left = bytes; left > 0; left -= PAYMENT_BYTES) {
      exchange.bookShutOut(PAYMENT_BYTES);
    }
  }

  static final class Socket {
    private SocketAddress client = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

    final EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          public SocketAddress remoteAddress() {
            return client;
          }
        };

    Socket from(String address) {
      client = new InetSocketAddress(InetAddress.ofLiteral(address), 1);
      return this;
    }

    Socket send(String text) {
      if (channel.isOpen()) {
        channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
      }
      return this;
    }

    Socket get(String path) {
      return send("GET " + path + " HTTP/1.1\r\n\r\n");
    }

    Socket post(String path, int bodyBytes) {
      return send(head(path, bodyBytes) + "x".repeat(bodyBytes));
    }

    /** From now on, no write completes. */
    Socket stopReading() {
      channel
          .pipeline()
          .addFirst(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object data, ChannelPromise done) {
                  ReferenceCountUtil.release(data);
                }
              });
      return this;
    }

    String received() {
      StringBuilder text = new StringBuilder();
      for (ByteBuf next = channel.readOutbound(); next != null; next = channel.readOutbound()) {
        text.append(next.toString(UTF_8));
        next.release();
      }
      return text.toString();
    }
  }
}
