package tollgate.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Crowd.Phase;
import tollgate.schema.ErrorCode;

/**
 * One client's socket, or one stream of a proxy's. It gathers a request, and reads no more until
 * that exchange is over.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final System.Logger LOG = System.getLogger(Connection.class.getName());

  /** Many clients read no answer until they have sent all, so a body this size is let pass. */
  private static final long SKIPPED_BYTES_MAX = 32 << 20;

  private static final int SKIPPING_SPEED_UP = 10;

  private final Channel channel;
  private final Crowd crowd;
  private final Router router;
  private final ConnectionScore account;
  private final long number;
  private boolean mayMultiplex;
  private RequestReader requests;

  private Phase phase = Phase.IDLE;
  private @Nullable Exchange exchange;
  private @Nullable Runnable giveUpTurn;
  private long bufferedBytes;
  private long readerBytes;
  private long tlsBytes;
  private Budget reads;
  private long refusedMicros;
  private long owedMicros;
  private int openStreams;

  /** Whether it ever gave up a turn, as a crowd's connections do before they ask again. */
  private boolean hasLeftLine;

  private boolean isSkippingBody;
  private boolean isMultiplexed;
  private boolean reading;
  private boolean closed;

  Connection(Channel channel, Crowd crowd, Router router, boolean mayMultiplex) {
    this.mayMultiplex = mayMultiplex;
    this.channel = channel;
    this.crowd = crowd;
    this.router = router;
    this.reads = crowd.reads();
    this.account = new ConnectionScore(crowd.gifts());
    this.requests = new RequestReader(crowd.limits().bodyBytesMax());
    this.number = crowd.join(this);
  }

  void start() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      channel.pipeline().addFirst(new TlsMeter(tls, this::onTlsHeld));
      // Netty would keep every byte that follows.
      tls.sslCloseFuture().addListener(_ -> cutOff());
    }
    if (!isShared()) {
      channel.pipeline().addLast(new ResponseEncoder());
    }
    channel.pipeline().addLast(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!closed && message instanceof HttpRequest head) {
      readShared(head);
    }
    if (closed || !(message instanceof ByteBuf bytes)) {
      ReferenceCountUtil.release(message);
      return;
    }
    requests.add(bytes);
    readOn();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean isClientsDoing =
        cause instanceof IOException
            || cause.getCause() instanceof IOException
            || Http2CodecUtil.getEmbeddedHttp2Exception(cause) != null;
    LOG.log(isClientsDoing ? Level.DEBUG : Level.WARNING, "closing an API connection", cause);
    close();
  }

  Channel channel() {
    return channel;
  }

  boolean isShared() {
    return channel instanceof Http2StreamChannel;
  }

  long number() {
    return number;
  }

  long bufferedBytes() {
    return bufferedBytes;
  }

  /** The part of those that is a heavy head, or has yet to be parsed. */
  long readerBytes() {
    return readerBytes + (isClientsTurn() || isMultiplexed ? 0 : tlsBytes);
  }

  void buffer(long changeBytes) {
    if (!closed) {
      bufferedBytes += changeBytes;
      crowd.buffer(changeBytes);
    }
  }

  void enter(Phase next) {
    if (!closed) {
      crowd.move(this, phase, next);
      phase = next;
    }
  }

  /** Runs {@code proceed} once an exchange's waste has been paid for. */
  void settle(long usefulMicros, long wastedMicros, Runnable proceed) {
    long debtMicros = account.settle(usefulMicros, wastedMicros);
    pay(crowd.waste(), debtMicros, proceed);
  }

  /** For waste that shows after its exchange has ended, and so can have no turn. */
  void settleLate(long wastedMicros) {
    crowd.waste().tryTake(account.settle(0, wastedMicros));
  }

  /** Runs {@code proceed} once a read has been paid for. */
  void payForRead(long costMicros, Runnable proceed) {
    long handicapMicros = refusedMicros;
    refusedMicros = 0;
    long dueMicros = costMicros + owedMicros;
    boolean isNewcomer = handicapMicros == 0 && !hasLeftLine;
    owedMicros = 0;
    pay(
        reads,
        dueMicros,
        proceed,
        onTurn ->
            isNewcomer
                ? reads.awaitAsNewcomer(channel.remoteAddress(), dueMicros, onTurn)
                : reads.await(dueMicros, handicapMicros, onTurn));
  }

  void owe(long micros) {
    owedMicros += micros;
  }

  /** Its next read is likely to be as dear, and must not stand in line as a cheap one. */
  void onRefused(Draft draft) {
    refusedMicros = draft.micros();
  }

  /** A connection whose deployments have been admitted lately need not wait. */
  void payForScreening(long costMicros, Runnable proceed) {
    pay(crowd.screening(), account.covers(costMicros) ? 0 : costMicros, proceed);
  }

  /** Pays for this exchange from a budget that no other kind of request can use up. */
  void payFrom(Budget own) {
    reads = own;
  }

  /** Frees the buffers that parsed a request, which has been read to its end. */
  void renewReader() {
    ByteBuf unread = requests.surrender();
    requests = new RequestReader(crowd.limits().bodyBytesMax());
    requests.add(unread);
  }

  Crowd crowd() {
    return crowd;
  }

  void chargeForRead(long costMicros) {
    crowd.reads().take(costMicros);
  }

  /** The response has been written, so the next request may be read. */
  void onAnswered(boolean keepAlive) {
    exchange = null;
    reads = crowd.reads();
    if (keepAlive) {
      enter(Phase.IDLE);
      readOn();
    } else {
      close();
    }
  }

  /** Makes room for others, and says so unless a response has begun. */
  void drop() {
    if (!closed && exchange != null && !exchange.hasWritten()) {
      channel.writeAndFlush(exchange.lastWords());
    }
    cutOff();
  }

  /** Closes, and frees every buffer at once. */
  void cutOff() {
    if (isShared()) {
      // Closing a stream leaves its last piece queued, for as long as its window is shut.
      channel.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.CANCEL));
    }
    close();
    // TLS would first wait for all that is unsent, and this goes past it.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  void close() {
    if (closed) {
      return;
    }
    buffer(-bufferedBytes);
    closed = true;
    crowd.leave(this, phase);
    if (isMultiplexed) {
      crowd.removeStream(false);
      crowd.setStreamless(this, false);
    }
    requests.clear();
    renewReader();
    leaveQueue();
    if (exchange != null) {
      exchange.abandon();
    }
    account.close();
    channel.close();
  }

  void leaveQueue() {
    if (giveUpTurn != null) {
      hasLeftLine = true;
      giveUpTurn.run();
      giveUpTurn = null;
    }
  }

  /** An answer can come while a read waits for its turn, and then takes that read's place. */
  void pay(Budget budget, long costMicros, Runnable proceed) {
    pay(budget, costMicros, proceed, onTurn -> budget.await(costMicros, 0, onTurn));
  }

  private void pay(
      Budget budget, long costMicros, Runnable proceed, UnaryOperator<Runnable> joinLine) {
    leaveQueue();
    if (costMicros == 0 || budget.tryTake(costMicros)) {
      proceed.run();
    } else if (!closed) {
      Phase before = phase;
      enter(Phase.HELD);
      giveUpTurn =
          joinLine.apply(
              () -> {
                giveUpTurn = null;
                enter(before);
                proceed.run();
              });
    }
  }

  private void onTlsHeld(long bytes) {
    long changeBytes = bytes - tlsBytes;
    tlsBytes = bytes;
    buffer(changeBytes);
    timeRequest();
  }

  /** A request's time runs from its first byte. */
  private void timeRequest() {
    boolean hasBegun = exchange != null || tlsBytes > 0 || requests.isInHead();
    if (phase == (hasBegun ? Phase.IDLE : Phase.RECEIVING)) {
      enter(hasBegun ? Phase.RECEIVING : Phase.IDLE);
    }
  }

  /** Reading stops only once something arrives out of turn, since stopping is a system call. */
  private void readOn() {
    if (reading) {
      return;
    }
    reading = true;
    for (HttpObject part = nextInTurn(); part != null; part = nextInTurn()) {
      try {
        read(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    reading = false;
    timeRequest();
    long before = readerBytes;
    readerBytes = requests.heldBytes();
    buffer(readerBytes - before);
    boolean wantsMore = isClientsTurn() || !requests.hasUnread();
    if (!closed && channel.config().isAutoRead() != wantsMore) {
      channel.config().setAutoRead(wantsMore);
    }
  }

  private @Nullable HttpObject nextInTurn() {
    return isClientsTurn() ? requests.next(channel.pipeline().lastContext()) : null;
  }

  private boolean isClientsTurn() {
    return phase == Phase.IDLE || phase == Phase.RECEIVING;
  }

  private void read(HttpObject part) {
    if (part instanceof HttpRequest head) {
      if (mayMultiplex && Multiplexer.isPreface(head)) {
        multiplex();
        return;
      }
      mayMultiplex = false;
      exchange = new Exchange(this, head);
      timeRequest();
    }
    Exchange current = exchange;
    if (current == null) {
      close();
    } else if (part.decoderResult().isFailure()) {
      current.abort(ErrorCode.BAD_REQUEST, "this is not an HTTP request, or its head is too long");
    } else if (part instanceof HttpRequest head && Multiplexer.isPreface(head)) {
      current.abort(
          ErrorCode.BAD_REQUEST, "only a follower speaks HTTP/2, and only to its apiProxies");
    } else if (part instanceof HttpRequest head) {
      admitBody(current, head);
    } else if (part instanceof HttpContent content) {
      readBody(current, content);
    }
  }

  /** The socket is as endless as a stream's, and takes the place of one. */
  private void multiplex() {
    if (!crowd.tryAddStream(false)) {
      close();
      return;
    }
    isMultiplexed = true;
    enter(Phase.FOLLOWING);
    countStreams(0);
    Multiplexer.takeOver(
        channel.pipeline().context(ResponseEncoder.class),
        requests.surrender(),
        crowd.arrivals(),
        this::acceptStream);
    buffer(Multiplexer.HELD_BYTES);
  }

  private void acceptStream(Channel stream) {
    countStreams(1);
    stream.closeFuture().addListener(_ -> countStreams(-1));
    new Connection(stream, crowd, router, false).start();
  }

  private void countStreams(int change) {
    openStreams += change;
    crowd.setStreamless(this, openStreams == 0 && !closed);
  }

  /** A body that waited for its turn would use up the window that all the streams share. */
  private void readShared(HttpRequest head) {
    HttpUtil.setKeepAlive(head, false);
    if (head instanceof LastHttpContent) {
      requests.add(head);
      readOn();
    } else {
      exchange = new Exchange(this, head);
      exchange.abort(ErrorCode.BAD_REQUEST, "send a request that has a body over HTTP/1.1");
    }
  }

  private void admitBody(Exchange current, HttpRequest head) {
    long bytes = HttpUtil.getContentLength(head, 0L);
    isSkippingBody = bytes > crowd.limits().bodyBytesMax();
    if (isSkippingBody && (bytes > SKIPPED_BYTES_MAX || HttpUtil.is100ContinueExpected(head))) {
      refuseAsTooLarge(current);
      return;
    }
    long kept = HttpUtil.isTransferEncodingChunked(head) ? crowd.limits().bodyBytesMax() : bytes;
    long costMicros = ConnectionScore.costMicros(isSkippingBody ? bytes / SKIPPING_SPEED_UP : kept);
    boolean isDoubtful =
        kept > ConnectionScore.TRUSTED_BYTES
            && !account.covers(costMicros)
            && crowd.waste().isOverdrawn();
    boolean mustPrepay = isSkippingBody || isDoubtful;
    pay(
        crowd.waste(),
        mustPrepay ? costMicros : 0,
        () -> {
          account.prepay(mustPrepay ? costMicros : 0);
          if (HttpUtil.is100ContinueExpected(head)) {
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
          }
          readOn();
        });
  }

  private void readBody(Exchange current, HttpContent content) {
    if (isSkippingBody) {
      if (content instanceof LastHttpContent) {
        refuseAsTooLarge(current);
      }
      return;
    }
    if (current.bodyBytes() + content.content().readableBytes() > crowd.limits().bodyBytesMax()) {
      refuseAsTooLarge(current);
      return;
    }
    current.append(content.content());
    if (content instanceof LastHttpContent && !closed) {
      enter(Phase.SERVED);
      router.serve(current);
    }
  }

  private void refuseAsTooLarge(Exchange current) {
    int bytesMax = crowd.limits().bodyBytesMax();
    current.abort(ErrorCode.TOO_LARGE, "a request's body has at most " + bytesMax + " bytes");
  }

  private final class ResponseEncoder extends HttpResponseEncoder {
    @Override
    protected boolean isContentAlwaysEmpty(HttpResponse response) {
      return (exchange != null && exchange.head().method().equals(HttpMethod.HEAD))
          || super.isContentAlwaysEmpty(response);
    }
  }
}
