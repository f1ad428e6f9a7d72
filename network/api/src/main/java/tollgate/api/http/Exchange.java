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
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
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
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Crowd.Phase;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.schema.Problem;
import tollgate.validator.pace.TokenBucket;

/**
 * One request and its response, which is sent whole or in pieces. Once the response has ended or
 * the client has gone, all further calls do nothing.
 */
public final class Exchange {
  private static final System.Logger LOG = System.getLogger(Exchange.class.getName());
  private static final byte[] EMPTY = new byte[0];

  /** The door's first look at one deployment, on the validator's loop, and its answer. */
  private static final long SCREENING_MICROS = 10;

  private static final long SCREENED_BYTES_PER_MICRO = 200;

  /** Payments and bids are smaller, and so are short payouts. */
  private static final int SMALL_BYTES_MAX = 3 << 10;

  private static final Problem NO_ROOM =
      new Problem(ErrorCode.BUSY, "this validator has no room for this request now; try another");

  private final Connection connection;
  private final HttpRequest head;
  private final List<Runnable> cleanups = new ArrayList<>(2);
  private Map<String, List<String>> parameters = Map.of();
  private Map<String, String> extraHeaders = Map.of();
  private @Nullable ScheduledFuture<?> timer;
  private @Nullable Rendering rendering;
  private byte[] body = EMPTY;
  private int bodyBytes;
  private long usefulMicros;
  private long wastedMicros;
  private long shutOutMicros;
  private long renderedMicros;
  private boolean keepAlive;
  private boolean streaming;
  private boolean hasWritten;
  private volatile boolean finished;

  Exchange(Connection connection, HttpRequest head) {
    this.connection = connection;
    this.head = head;
    this.keepAlive = HttpUtil.isKeepAlive(head);
  }

  /** It counts against the memory limit until the exchange ends, or it is forgotten. */
  public byte[] body() {
    if (body.length > bodyBytes) {
      connection.buffer(bodyBytes - body.length);
      body = Arrays.copyOf(body, bodyBytes);
    }
    return body;
  }

  /** Nothing that was decoded from the body may be kept after this. */
  public void forgetBody() {
    connection.buffer(-body.length);
    body = EMPTY;
  }

  /**
   * Books heap that the exchange is about to keep, and returns what gives it back. If there is no
   * room, now or later, the client is told so.
   */
  public Runnable hold(Weight weight) {
    if (finished) {
      return () -> {};
    }
    Optional<Runnable> release = connection.crowd().holdings().hold(weight, this::turnAway);
    release.ifPresentOrElse(this::onFinish, this::turnAway);
    return release.orElse(() -> {});
  }

  /** Hands submissions to the validator once their turn has come. Leaving gives up the turn. */
  public void afterScreening(int deployments, Runnable submit) {
    connection.payForScreening(
        deployments * SCREENING_MICROS + bodyBytes / SCREENED_BYTES_PER_MICRO, () -> run(submit));
  }

  /** Books a submission as useful or as wasted. An exchange that books none is a read. */
  public void book(int bytes, boolean isUseful) {
    long costMicros = ConnectionScore.costMicros(bytes);
    usefulMicros += isUseful ? costMicros : 0;
    wastedMicros += isUseful ? 0 : costMicros;
    if (finished && !isUseful) {
      connection.settleLate(costMicros);
    }
  }

  /**
   * Books a submission that came while the door was shut to all. A small one has only asked whether
   * it is open, so it is paid for as a read, of which a flood could have as many anyway. A large
   * one stays waste, since only that budget keeps bodies from being read.
   */
  public void bookShutOut(int bytes) {
    if (finished || (bytes > SMALL_BYTES_MAX && bodyBytes > ConnectionScore.TRUSTED_BYTES)) {
      book(bytes, false);
    } else {
      long requestMicros = ConnectionScore.costMicros(0);
      long ownMicros = 1 + ConnectionScore.costMicros(bytes) - requestMicros;
      shutOutMicros = Math.max(shutOutMicros, requestMicros - 1) + ownMicros;
    }
  }

  /** Starts a read that is dearer than its bytes suggest, once its estimate has been paid for. */
  public void afterPaying(long costMicros, Runnable read) {
    if (!finished) {
      connection.payForRead(costMicros, () -> run(read));
    }
  }

  /**
   * Books the time by which a read overran its estimate. The connection waits in line with that
   * before its next request, so cheap reads pass it.
   */
  public void owe(long elapsedMicros) {
    connection.owe(TokenBucket.workIn(elapsedMicros));
  }

  /** Starts checking a stranger's signatures, from a budget that no read shares. */
  public void afterPayingForChecks(long costMicros, Runnable check) {
    connection.pay(connection.crowd().checks(), costMicros, () -> run(check));
  }

  /** Charges for work that had no turn, even if the client has left. */
  public void charge(long costMicros) {
    connection.chargeForRead(costMicros);
  }

  /** Marks a request after the validator's own health, which no crowd of readers may hold up. */
  public Exchange asProbe() {
    connection.payFrom(connection.crowd().probes());
    return this;
  }

  /** Marks a request for the status. Readers make these too, so probes share nothing with them. */
  public Exchange asStatus() {
    connection.payFrom(connection.crowd().statuses());
    return this;
  }

  /** Marks a follower's request. No crowd of readers holds up those who could take it off. */
  public Exchange asFeed(boolean isListed) {
    connection.payFrom(connection.crowd().feeds(isListed));
    return this;
  }

  /** Takes a place among the streams, or else answers the request and returns false. */
  public boolean becomeStream() {
    if (head.method().equals(HttpMethod.HEAD)) {
      replyOk(MediaType.EVENTS, EMPTY);
      return false;
    }
    Crowd crowd = connection.crowd();
    boolean isShared = connection.isShared();
    if (!crowd.tryAddStream(isShared)) {
      int max = crowd.streamsMax(isShared);
      fail(ErrorCode.BUSY, "this validator carries at most " + max + " streams; try another");
      return false;
    }
    onFinish(() -> crowd.removeStream(isShared));
    forgetHead();
    connection.renewReader();
    // A stream reads the disk only when it is behind.
    connection.payFrom(crowd.pushes(Lag.BEHIND));
    return true;
  }

  /** Any thread may ask. */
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

  public void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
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

  public void reply(Draft draft) {
    render(draft, connection.crowd().reads(), piece -> end(draft.mediaType(), piece));
  }

  public void replyOk(String mediaType, byte[] bytes) {
    reply(HttpResponseStatus.OK.code(), mediaType, bytes);
  }

  public void fail(ErrorCode code, String message) {
    fail(new Problem(code, message));
  }

  public void fail(Problem problem) {
    if (finished) {
      return;
    }
    if (streaming) {
      connection.cutOff();
      return;
    }
    // Asking after something that is not there yet is no fault, but a bad request is.
    if (isRead() && problem.code().isCallersFault()) {
      book(bodyBytes, false);
    }
    reply(problem.code().httpStatus(), MediaType.JSON, Json.toBytes(problem.toJson()));
  }

  public void reply(int status, String mediaType, byte[] bytes) {
    conclude(whole(status, mediaType, bytes), bytes.length);
  }

  /** Sends a piece of the response. {@code written} runs once the socket has taken all of it. */
  public void send(Draft draft, Runnable written) {
    render(draft, connection.crowd().reads(), piece -> send(draft.mediaType(), piece, written));
  }

  /** The same for an endless response. {@code next} runs in a task of its own. */
  public void feed(Draft draft, Lag lag, Runnable next) {
    Runnable follow =
        () -> {
          connection.enter(Phase.FOLLOWING);
          connection.channel().eventLoop().execute(() -> run(next));
        };
    render(draft, connection.crowd().pushes(lag), piece -> send(draft.mediaType(), piece, follow));
  }

  void send(String mediaType, byte[] piece, Runnable written) {
    if (finished) {
      return;
    }
    if (!streaming) {
      streaming = true;
      HttpResponse response =
          new DefaultHttpResponse(head.protocolVersion(), HttpResponseStatus.OK);
      keepAlive &= head.protocolVersion().equals(HttpVersion.HTTP_1_1);
      HttpUtil.setTransferEncodingChunked(response, keepAlive);
      hasWritten = true;
      connection.channel().write(describe(response, mediaType));
    }
    connection.enter(Phase.SENDING);
    connection.buffer(piece.length);
    Runnable goOn =
        () -> {
          connection.enter(Phase.SERVED);
          written.run();
        };
    write(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)), piece.length, () -> run(goOn));
  }

  /** Ends a response in pieces. Its last, which may be its first, is not held back for waste. */
  public void end(Draft draft) {
    render(draft, connection.crowd().reads(), piece -> endPromptly(draft.mediaType(), piece));
  }

  private void endPromptly(String mediaType, byte[] piece) {
    if (wastedMicros + shutOutMicros > 0) {
      send(mediaType, piece, () -> {});
      conclude(LastHttpContent.EMPTY_LAST_CONTENT, 0);
    } else {
      end(mediaType, piece);
    }
  }

  private void end(String mediaType, byte[] piece) {
    if (streaming) {
      conclude(new DefaultLastHttpContent(Unpooled.wrappedBuffer(piece)), piece.length);
    } else {
      replyOk(mediaType, piece);
    }
  }

  /** Submissions pay for a brief answer with what they are charged, and so wait for no reader. */
  private void render(Draft draft, Budget budget, Consumer<byte[]> onLastPiece) {
    if (finished) {
      return;
    }
    stopRendering();
    long allowedMicros = bookedMicros() + (usefulMicros > 0 ? Draft.BRIEF_MICROS_MAX : 0);
    long coveredMicros = Math.clamp(allowedMicros - renderedMicros, 0, draft.micros());
    renderedMicros += draft.isBrief() ? draft.micros() : 0;
    Rendering begun =
        new Rendering(
            connection,
            this,
            budget,
            draft,
            piece -> {
              rendering = null;
              onLastPiece.accept(piece);
            });
    rendering = begun;
    begun.start(draft.micros() - coveredMicros);
  }

  private void stopRendering() {
    if (rendering != null) {
      rendering.stop();
      rendering = null;
    }
  }

  void turnAway() {
    fail(NO_ROOM);
  }

  /** Whether any of the response has been sent. */
  public boolean hasWritten() {
    return hasWritten;
  }

  /** The response for a connection that is about to be dropped. */
  HttpResponse lastWords() {
    keepAlive = false;
    return whole(NO_ROOM.code().httpStatus(), MediaType.JSON, Json.toBytes(NO_ROOM.toJson()));
  }

  HttpRequest head() {
    return head;
  }

  /** What was asked, for as long as the exchange keeps its head. */
  Request toRequest(Map<String, List<String>> given) {
    parameters = given;
    return new Request(() -> parameters, head.headers(), connection.number());
  }

  /** A head stops counting here, and the validator's queues may keep the exchange much longer. */
  private void forgetHead() {
    head.setUri("/").headers().clear();
    parameters = Map.of();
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
      onBug(e);
    }
  }

  void onBug(Throwable cause) {
    LOG.log(Level.ERROR, "a request failed", cause);
    fail(ErrorCode.INTERNAL, "the validator has a bug; its log says more");
  }

  /** The client has gone. Leaving early does not excuse it from what it has wasted. */
  void abandon() {
    if (!finished) {
      if (isRead() && bodyBytes > ConnectionScore.TRUSTED_BYTES) {
        book(bodyBytes, false);
      }
      finish();
      settle(() -> {});
    }
  }

  private void finish() {
    if (!finished) {
      finished = true;
      forgetHead();
      forgetBody();
      cancelTimer();
      stopRendering();
      cleanups.forEach(Runnable::run);
      cleanups.clear();
    }
  }

  private boolean isRead() {
    return bookedMicros() == 0;
  }

  private long bookedMicros() {
    return usefulMicros + wastedMicros + shutOutMicros;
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
      long costMicros = ConnectionScore.costMicros((long) bodyBytes + bytes);
      connection.payForRead(Math.max(0, costMicros - renderedMicros), proceed);
    } else {
      settle(proceed);
    }
  }

  private void settle(Runnable proceed) {
    connection.settle(
        usefulMicros, wastedMicros, () -> connection.payForRead(shutOutMicros, proceed));
  }

  private void write(Object message, int bytes, Runnable written) {
    hasWritten = true;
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

  private HttpResponse whole(int status, String mediaType, byte[] bytes) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(bytes));
    response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    return describe(response, mediaType);
  }

  private HttpResponse describe(HttpResponse response, String mediaType) {
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, mediaType);
    // The API holds no secret and takes no cookie, so any page may call it.
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    // Any answer may change, and a browser would otherwise keep a 410 for ever.
    response.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (mediaType.equals(MediaType.EVENTS)) {
      // nginx would otherwise hold events until its buffer is full.
      response.headers().set("x-accel-buffering", "no");
    }
    extraHeaders.forEach(response.headers()::set);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    return response;
  }
}
