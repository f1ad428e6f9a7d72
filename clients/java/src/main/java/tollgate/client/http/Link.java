package tollgate.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;

/** One connection, which carries one call at a time. */
final class Link extends SimpleChannelInboundHandler<HttpObject> {
  static final int RESPONSE_BYTES_MAX = 32 << 20;

  /** Callers parse an error on the transport's thread. */
  private static final int ERROR_BYTES_MAX = 256 << 10;

  /** Heads, interim responses, chunks and TLS may take this much, and as much again as the body. */
  private static final int FRAMING_BYTES_MAX = 256 << 10;

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final Clock clock;
  private final long idleMs;
  private @Nullable Channel channel;
  private @Nullable Listener listener;
  private @Nullable Future<?> deadline;
  private @Nullable Future<?> silence;
  private OptionalLong silenceMsMax = OptionalLong.empty();
  private long allowedBytes;
  private ByteBuf received = Unpooled.EMPTY_BUFFER;
  private int bufferedBytes;
  private int status;
  private boolean keepAlive;
  private boolean closed;

  /** Whether nothing has come since the end of an earlier answer. */
  private boolean mayBeStale;

  private boolean isHandshaking;

  Link(Endpoint endpoint, EventLoop loop, Clock clock, long idleMs) {
    this.clock = clock;
    this.idleMs = idleMs;
    this.endpoint = endpoint;
    this.loop = loop;
  }

  void begin(Call call, Listener next, long timeoutMs) {
    listener = next;
    received = Unpooled.buffer(0, call.answerBytesMax());
    allowedBytes = FRAMING_BYTES_MAX;
    silenceMsMax = call.silenceMsMax();
    failAfter(timeoutMs);
    timeSilence();
  }

  /** So many bytes have come from the socket, and have been decoded. */
  void onRead(int bytes) {
    allowedBytes -= bytes;
    if (allowedBytes < 0) {
      fail(new IOException("the answer is mostly padding"));
    }
    timeSilence();
  }

  void write(FullHttpRequest request) {
    if (channel != null) {
      channel.writeAndFlush(request, channel.voidPromise());
    }
  }

  void fail(Throwable cause) {
    Listener waiting = listener;
    close();
    if (waiting != null) {
      waiting.onFailure(
          isHandshaking && cause instanceof IOException && !(cause instanceof SSLException)
              ? new SSLException("the TLS handshake did not finish: " + cause, cause)
              : cause);
    }
  }

  void awaitHandshake(SslHandler tls) {
    isHandshaking = true;
    tls.handshakeFuture().addListener(done -> isHandshaking = !done.isSuccess());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (closed) {
      context.close();
    } else {
      channel = context.channel();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    onBroken(new IOException("the connection was closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onBroken(cause);
  }

  private void onBroken(Throwable cause) {
    fail(mayBeStale && cause instanceof IOException ? new StaleConnectionException(cause) : cause);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    mayBeStale = false;
    Listener current = listener;
    if (current == null || part.decoderResult().isFailure()) {
      fail(new IOException("the answer is not HTTP, or was cut short"));
      return;
    }
    if (part instanceof HttpResponse head) {
      status = head.status().code();
      keepAlive = HttpUtil.isKeepAlive(head);
    }
    if (HttpStatusClass.INFORMATIONAL.contains(status)) {
      return;
    }
    if (part instanceof HttpContent content) {
      append(current, content.content());
    }
    if (part instanceof LastHttpContent) {
      end(current);
    }
  }

  private void append(Listener current, ByteBuf piece) {
    int bytesMax = received.maxCapacity();
    if (!HttpStatusClass.SUCCESS.contains(status)) {
      bytesMax = Math.min(bytesMax, ERROR_BYTES_MAX);
    }
    if (piece.readableBytes() > bytesMax - received.writerIndex()) {
      throw new IllegalStateException("the answer is over " + bytesMax + " bytes");
    }
    allowedBytes += 2L * piece.readableBytes();
    received.writeBytes(piece);
    if (status == HttpResponseStatus.OK.code()) {
      current.onData(received);
      received.discardSomeReadBytes();
    }
    if (!buffer(received.readableBytes())) {
      throw new IllegalStateException("the server's unfinished answers take too much memory");
    }
  }

  private boolean buffer(int bytes) {
    int moreBytes = bytes - bufferedBytes;
    bufferedBytes = bytes;
    return endpoint.buffer(moreBytes, received.maxCapacity());
  }

  private void end(Listener current) {
    Response response = new Response(status, Bytes.wrap(ByteBufUtil.getBytes(received)));
    received = Unpooled.EMPTY_BUFFER;
    buffer(0);
    listener = null;
    if (keepAlive) {
      mayBeStale = true;
      failAfter(idleMs);
      endpoint.onIdle(this);
    } else {
      close();
    }
    current.onEnd(response);
  }

  private void failAfter(long delayMs) {
    cancel(deadline);
    deadline = timeOutAfter(delayMs);
  }

  private void timeSilence() {
    cancel(silence);
    silence =
        listener == null || silenceMsMax.isEmpty() ? null : timeOutAfter(silenceMsMax.getAsLong());
  }

  private Future<?> timeOutAfter(long delayMs) {
    Runnable timeOut =
        () -> {
          String message = "no answer in " + delayMs + " ms";
          fail(new IOException(message, new TimeoutException(message)));
        };
    return clock.schedule(loop, timeOut, delayMs, TimeUnit.MILLISECONDS);
  }

  private static void cancel(@Nullable Future<?> timer) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void close() {
    if (closed) {
      return;
    }
    closed = true;
    received = Unpooled.EMPTY_BUFFER;
    buffer(0);
    listener = null;
    cancel(deadline);
    cancel(silence);
    endpoint.onClosed(this);
    if (channel != null) {
      channel.close();
    }
  }
}
