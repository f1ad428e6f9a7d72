package tollgate.client.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import tollgate.schema.BaseUrl;
import tollgate.schema.MediaType;

/** One server, and the connections that are kept open to it. */
public final class Endpoint {
  /** Responses that are still coming may take this much together, or 1.5 of the longest allowed. */
  private static final int ROOM_BYTES_MIN = 16 << 20;

  private record Queued(Call call, long deadlineNanos, Listener listener) {}

  private final Transport transport;
  private final Connector connector;
  private final URI base;
  private final String host;
  private final Optional<String> authorization;
  private final String basePath;
  private final int connectionsMax;
  private final SequencedSet<Link> idle = new LinkedHashSet<>();
  private final Queue<Queued> queued = new ArrayDeque<>();
  private int connections;
  private int bufferedBytes;

  Endpoint(Transport transport, URI base, int connectionsMax) {
    this.transport = transport;
    this.base = base;
    this.host = BaseUrl.of(base).getRawAuthority();
    this.authorization = BaseUrl.authorization(base);
    this.basePath = BaseUrl.of(base).getRawPath();
    this.connectionsMax = connectionsMax;
    this.connector =
        new Connector(transport, InetSocketAddress.createUnresolved(base.getHost(), port()));
  }

  public URI base() {
    return base;
  }

  /** The share of the allowed connections that are in use. Only the transport's thread may ask. */
  public double fullness() {
    return (double) (connections - idle.size()) / connectionsMax;
  }

  /** Makes a call from any thread, and gathers its response. It waits its turn for a connection. */
  public CompletableFuture<Response> fetch(Call call, long timeoutMs) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    Listener listener =
        new Listener() {
          @Override
          public void onEnd(Response whole) {
            response.complete(whole);
          }

          @Override
          public void onFailure(Throwable cause) {
            response.completeExceptionally(cause);
          }
        };
    Queued next =
        new Queued(
            call, transport.clock().nanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMs), listener);
    transport
        .loop()
        .execute(
            () -> {
              queued.add(next);
              sendQueued();
            });
    return response;
  }

  /** Makes a call from the transport's thread. It fails at once if all connections are taken. */
  public void send(Call call, long timeoutMs, Listener listener) {
    if (!idle.isEmpty()) {
      Link link = idle.removeLast();
      link.begin(call, listener, timeoutMs);
      link.write(toRequest(call));
    } else if (connections < connectionsMax) {
      connect(call, timeoutMs, listener);
    } else {
      listener.onFailure(new IOException("all " + connectionsMax + " connections are in use"));
    }
  }

  void onIdle(Link link) {
    idle.add(link);
    onRoom();
  }

  void onClosed(Link link) {
    idle.remove(link);
    connections--;
    onRoom();
  }

  /** Notes a change in what a connection holds, and says whether all are within the limit. */
  boolean buffer(int moreBytes, int answerBytesMax) {
    bufferedBytes += moreBytes;
    return bufferedBytes <= Math.max(ROOM_BYTES_MIN, 3L * answerBytesMax / 2);
  }

  /** Later, since the connection's last listener has yet to hear of its end. */
  private void onRoom() {
    if (!queued.isEmpty()) {
      transport.loop().execute(this::sendQueued);
    }
  }

  private void sendQueued() {
    while (!queued.isEmpty() && (!idle.isEmpty() || connections < connectionsMax)) {
      Queued next = queued.remove();
      long leftMs = TimeUnit.NANOSECONDS.toMillis(next.deadlineNanos() - transport.clock().nanos());
      if (leftMs < 0 || transport.loop().isShuttingDown()) {
        next.listener().onFailure(new IOException("no connection was free in time"));
      } else {
        send(next.call(), leftMs + 1, next.listener());
      }
    }
  }

  private void connect(Call call, long timeoutMs, Listener listener) {
    connections++;
    Link link = new Link(this, transport.loop(), transport.clock(), transport.idleMs());
    link.begin(call, listener, timeoutMs);
    Future<Channel> connected = connector.connect(timeoutMs);
    connected.addListener(
        _ -> {
          if (connected.isSuccess()) {
            open(connected.getNow(), link, call);
          } else {
            link.fail(connected.cause());
          }
        });
  }

  private void open(Channel channel, Link link, Call call) {
    channel.pipeline().addLast(new HttpClientCodec(), link);
    try {
      if (isSecure()) {
        var tls = transport.tls().newHandler(channel.alloc(), base.getHost(), port());
        link.awaitHandshake(tls);
        channel.pipeline().addFirst(tls);
      }
      channel.pipeline().addFirst(new SocketMeter(link));
      link.write(toRequest(call));
    } catch (SSLException | IllegalArgumentException e) {
      link.fail(e);
    }
  }

  private FullHttpRequest toRequest(Call call) {
    boolean hasBody = call.body().length() > 0;
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            hasBody ? HttpMethod.POST : HttpMethod.GET,
            basePath + call.target(),
            Unpooled.wrappedBuffer(call.body().array()));
    request.headers().set(HttpHeaderNames.HOST, host);
    authorization.ifPresent(it -> request.headers().set(HttpHeaderNames.AUTHORIZATION, it));
    request.headers().set(HttpHeaderNames.ACCEPT, call.accepts());
    if (hasBody) {
      request.headers().set(HttpHeaderNames.CONTENT_TYPE, MediaType.BINARY);
      request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length());
    }
    return request;
  }

  private boolean isSecure() {
    return base.getScheme().equals("https");
  }

  private int port() {
    int usual = isSecure() ? 443 : 80;
    return base.getPort() < 0 ? usual : base.getPort();
  }
}
