package tollgate.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.ScheduledFuture;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Crowd.Phase;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.schema.Problem;

/**
 * One request and its response, which is sent whole or in pieces. Once the response has ended or
 * the client has gone, all further calls do nothing.
 */
public final class Exchange {
  private static final System.Logger LOG = System.getLogger(Exchange.class.getName());
  private static final byte[] EMPTY = new byte[0];

  /**
   * One system call, since a stream's piece needs no parsing and its events are written already.
   */
  private static final long PUSH_MICROS = 15;

  private static final long PUSH_BYTES_PER_MICRO = 500;

  private final Connection connection;
  private final HttpRequest head;
  private final List<Runnable> cleanups = new ArrayList<>(2);
  private Map<String, String> extraHeaders = Map.of();
  private @Nullable ScheduledFuture<?> timer;
  private byte[] body = EMPTY;
  private int bodyBytes;
  private long usefulMicros;
  private long wastedMicros;
  private long shutOutMicros;
  private boolean keepAlive;
  private boolean streaming;
  private boolean finished;

  Exchange(Connection connection, HttpRequest head) {
    this.connection = connection;
    this.head = head;
    this.keepAlive = HttpUtil.isKeepAlive(head);
  }

  /** Hands over the body, which the exchange then forgets. */
  public byte[] takeBody() {
    byte[] taken = body.length == bodyBytes ? body : Arrays.copyOf(body, bodyBytes);
    connection.buffer(-body.length);
    body = EMPTY;
    return taken;
  }

  /** Books a submission as useful or as wasted. An exchange that books none is a read. */
  public void book(int bytes, boolean isUseful) {
    long costMicros = ConnectionScore.costMicros(bytes);
    usefulMicros += isUseful ? costMicros : 0;
    wastedMicros += isUseful ? 0 : costMicros;
    if (finished && !isUseful) {
      connection.settle(0, costMicros, () -> {});
    }
  }

  /**
   * Books a submission that came while the door was shut to all. A small request has only asked
   * whether it is open, so it is paid for as a read, of which a flood could have as many anyway. A
   * large one stays waste, since only that budget keeps bodies from being read.
   */
  public void bookShutOut(int bytes) {
    if (finished || bodyBytes > ConnectionScore.TRUSTED_BYTES) {
      book(bytes, false);
    } else {
      shutOutMicros += ConnectionScore.costMicros(bytes);
    }
  }

  /** Starts a read that is dearer than its bytes suggest, once its estimate has been paid for. */
  public void afterPaying(long costMicros, Runnable read) {
    connection.payForRead(costMicros, () -> run(read));
  }

  /** Charges for work that took longer than its estimate, even if the client has left. */
  public void charge(long costMicros) {
    connection.chargeForRead(costMicros);
  }

  /** Marks a request after the validator's own health, which no crowd of readers may hold up. */
  public Exchange asProbe() {
    connection.payAsProbe();
    return this;
  }

  /** Takes a place among the streams, or else refuses the request and returns false. */
  public boolean becomeStream() {
    Crowd crowd = connection.crowd();
    if (!crowd.tryAddStream()) {
      int max = crowd.limits().streamsMax();
      fail(ErrorCode.BUSY, "this validator carries at most " + max + " streams; try another");
      return false;
    }
    onFinish(crowd::removeStream);
    head.setUri("/").headers().clear();
    connection.onEndless();
    return true;
  }

  public boolean isFinished() {
    return finished;
  }

  /** Runs a task when the response has ended or the client has gone. */
  public void onFinish(Runnable cleanup) {
    if (finished) {
      cleanup.run();
    } else {
      cleanups.add(cleanup);
    }
  }

  /** Runs a task after a delay, unless the exchange finishes or the timer is set again first. */
  public void setTimer(long delayMs, Runnable task) {
    cancelTimer();
    if (!finished) {
      EventLoop loop = connection.channel().eventLoop();
      timer = loop.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
    }
  }

  /** Wraps a callback, so that a failure in it fails this request and not the validator. */
  public <T> Consumer<T> guard(Consumer<T> callback) {
    return value -> run(() -> callback.accept(value));
  }

  public Exchange withHeaders(Map<String, String> headers) {
    extraHeaders = headers;
    return this;
  }

  public void replyJson(Object json) {
    replyOk(MediaType.JSON, Json.toBytes(json));
  }

  /** Answers with a body that could take too long to make on the loop, and charges its time. */
  public void replyOffLoop(String mediaType, Supplier<byte[]> render) {
    EventLoop loop = connection.channel().eventLoop();
    Supplier<byte[]> charged =
        () -> {
          long startNanos = System.nanoTime();
          byte[] bytes = render.get();
          long costMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
          loop.execute(() -> charge(costMicros));
          return bytes;
        };
    CompletableFuture<byte[]> job = CompletableFuture.supplyAsync(charged, connection.renderer());
    onFinish(() -> job.cancel(false));
    job.whenCompleteAsync((_, _) -> run(() -> replyOk(mediaType, job.join())), loop);
  }

  public void replyOk(String mediaType, byte[] bytes) {
    reply(HttpResponseStatus.OK.code(), mediaType, bytes);
  }

  public void fail(ErrorCode code, String message) {
    fail(new Problem(code, message));
  }

  public void fail(Problem problem) {
    if (streaming) {
      connection.close();
      return;
    }
    // Asking after something that is not there yet is no fault, but a bad request is.
    if (isRead() && problem.code().isCallersFault()) {
      book(bodyBytes, false);
    }
    reply(problem.code().httpStatus(), MediaType.JSON, Json.toBytes(problem.toJson()));
  }

  public void reply(int status, String mediaType, byte[] bytes) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(bytes));
    response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    conclude(describe(response, mediaType), bytes.length);
  }

  /** Sends a piece of the response. {@code written} runs once the socket has taken all of it. */
  public void send(String mediaType, byte[] piece, Runnable written) {
    if (finished) {
      return;
    }
    if (!streaming) {
      streaming = true;
      HttpResponse response =
          new DefaultHttpResponse(head.protocolVersion(), HttpResponseStatus.OK);
      keepAlive &= head.protocolVersion().equals(HttpVersion.HTTP_1_1);
      HttpUtil.setTransferEncodingChunked(response, keepAlive);
      connection.channel().write(describe(response, mediaType));
    }
    connection.buffer(piece.length);
    write(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)), piece.length, () -> run(written));
  }

  /**
   * Sends a piece of an endless response. {@code next} runs once it is written and paid for, in a
   * task of its own, so that the other streams that await the same news get it first.
   */
  public void feed(byte[] piece, Runnable next) {
    connection.enter(Phase.SENDING);
    long costMicros = PUSH_MICROS + piece.length / PUSH_BYTES_PER_MICRO;
    Runnable follow =
        () -> {
          connection.enter(Phase.FOLLOWING);
          connection.payForPush(costMicros, () -> run(next));
        };
    send(
        MediaType.EVENTS, piece, () -> connection.channel().eventLoop().execute(() -> run(follow)));
  }

  /** Ends the response with its last piece, which may be its first, and is never held back. */
  public void end(String mediaType, byte[] piece) {
    if (wastedMicros + shutOutMicros > 0) {
      send(mediaType, piece, () -> {});
      conclude(LastHttpContent.EMPTY_LAST_CONTENT, 0);
    } else if (streaming) {
      conclude(new DefaultLastHttpContent(Unpooled.wrappedBuffer(piece)), piece.length);
    } else {
      replyOk(mediaType, piece);
    }
  }

  HttpRequest head() {
    return head;
  }

  long source() {
    return connection.number();
  }

  int bodyBytes() {
    return bodyBytes;
  }

  /** The array grows with what has arrived, so a length that is only announced costs nothing. */
  void append(ByteBuf part) {
    int start = bodyBytes;
    int before = body.length;
    bodyBytes += part.readableBytes();
    if (bodyBytes > before) {
      body = Arrays.copyOf(body, Math.max(bodyBytes, 2 * before));
    }
    part.readBytes(body, start, bodyBytes - start);
    connection.buffer(body.length - before);
  }

  /** Refuses a request that was not read to its end, so no other can follow it. */
  void abort(ErrorCode code, String message) {
    keepAlive = false;
    fail(code, message);
  }

  void run(Runnable task) {
    if (finished) {
      return;
    }
    try {
      task.run();
    } catch (MalformedException e) {
      fail(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "a request failed", e);
      fail(ErrorCode.INTERNAL, "the validator has a bug; its log says more");
    }
  }

  /** The client has gone. Leaving early does not excuse it from what it has wasted. */
  void abandon() {
    if (!finished) {
      finish();
      settle(() -> {});
    }
  }

  private void finish() {
    if (!finished) {
      finished = true;
      connection.buffer(-body.length);
      body = EMPTY;
      cancelTimer();
      cleanups.forEach(Runnable::run);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private boolean isRead() {
    return usefulMicros + wastedMicros + shutOutMicros == 0;
  }

  /** The end of the response is what waits for a budget, so a client knows when to go on. */
  private void conclude(Object last, int bytes) {
    if (finished) {
      return;
    }
    finish();
    connection.enter(Phase.SENDING);
    connection.buffer(bytes);
    Runnable proceed = () -> write(last, bytes, () -> connection.onAnswered(keepAlive));
    if (isRead()) {
      connection.payForRead(ConnectionScore.costMicros((long) bodyBytes + bytes), proceed);
    } else {
      settle(proceed);
    }
  }

  private void settle(Runnable proceed) {
    connection.settle(
        usefulMicros, wastedMicros, () -> connection.payForRead(shutOutMicros, proceed));
  }

  private void write(Object message, int bytes, Runnable written) {
    ChannelFuture future = connection.channel().writeAndFlush(message);
    future.addListener(
        _ -> {
          connection.buffer(-bytes);
          if (future.isSuccess()) {
            written.run();
          } else {
            connection.close();
          }
        });
  }

  private HttpResponse describe(HttpResponse response, String mediaType) {
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, mediaType);
    // The API holds no secret and takes no cookie, so any page may call it.
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    extraHeaders.forEach(response.headers()::set);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    return response;
  }
}
