package tollgate.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.util.List;
import java.util.function.Consumer;

/**
 * HTTP/2 on a proxy's socket. Each of its streams becomes a {@link Connection}, and so pays, waits
 * and is dropped as a socket would be.
 */
final class Multiplexer extends ChannelDuplexHandler {
  static final int STREAMS_MAX = 1024;

  /** A frame and a head that have partly come, the tables of headers, and what is unsent. */
  static final int HELD_BYTES = 320 << 10;

  /** Flow control holds back bodies, but not heads or acknowledgements. */
  private static final int UNSENT_BYTES_MAX = 128 << 10;

  /** Netty ends all the streams at a head well past this, so it is more than proxies pass on. */
  private static final int DECODED_HEAD_BYTES_MAX = 128 << 10;

  /** The part of the preface that reads as a head of HTTP/1.1. */
  private static final int PREFACE_HEAD_BYTES = 18;

  private static final long READ_MICROS = 10;
  private static final long READ_BYTES_PER_MICRO = 4;
  private static final long STREAM_MICROS = 30;

  private final Channel socket;
  private final Budget arrivals;
  private boolean isWaiting;

  private Multiplexer(Channel socket, Budget arrivals) {
    this.socket = socket;
    this.arrivals = arrivals;
  }

  static boolean isPreface(HttpRequest head) {
    return head.method().name().equals("PRI") && head.protocolVersion().majorVersion() == 2;
  }

  /**
   * Takes the place of a socket's encoder.
   *
   * @param unread what came after the preface's head
   */
  static void takeOver(
      ChannelHandlerContext encoder, ByteBuf unread, Budget arrivals, Consumer<Channel> accept) {
    Http2Settings settings =
        new Http2Settings()
            .maxConcurrentStreams(STREAMS_MAX)
            .maxHeaderListSize(DECODED_HEAD_BYTES_MAX);
    ChannelInitializer<Channel> opener =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            arrivals.take(STREAM_MICROS);
            stream.pipeline().addLast(new Translator());
            accept.accept(stream);
          }
        };
    // Netty counts these for a whole connection, and ends all its streams at a limit. But any one
    // of a proxy's users can cause them, so the budget and the unsent bytes bound them instead.
    // A head that the codec refuses opens no stream, so that stream's next frame would end all the
    // others too. The translator checks heads instead.
    var frames =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(settings)
            .validateHeaders(false)
            .validateRequiredPseudoHeaders(false)
            .decoderEnforceMaxRstFramesPerWindow(0, 0)
            .encoderEnforceMaxRstFramesPerWindow(0, 0)
            .decoderEnforceMaxConsecutiveEmptyDataFrames(0)
            .encoderEnforceMaxQueuedControlFrames(0)
            .build();
    ChannelPipeline pipeline = encoder.pipeline();
    pipeline.replace(encoder.name(), "pace", new Multiplexer(encoder.channel(), arrivals));
    pipeline
        .addAfter("pace", "frames", frames)
        .addAfter("frames", "streams", new Http2MultiplexHandler(opener));
    ByteBuf head = Http2CodecUtil.connectionPrefaceBuf().writerIndex(PREFACE_HEAD_BYTES);
    pipeline.context("pace").fireChannelRead(head).fireChannelRead(unread);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      arrivals.take(READ_MICROS + bytes.readableBytes() / READ_BYTES_PER_MICRO);
    }
    context.fireChannelRead(message);
    if (!isWaiting && arrivals.isOverdrawn()) {
      isWaiting = true;
      arrivals.await(0, 0, this::onTurn);
    }
    pace();
  }

  /** A decoder asks for more whenever a read has given it no message, even while reading is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (socket.config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.fireChannelWritabilityChanged();
    pace();
  }

  private void onTurn() {
    isWaiting = false;
    pace();
  }

  private void pace() {
    socket.config().setAutoRead(!isWaiting && socket.bytesBeforeWritable() <= UNSENT_BYTES_MAX);
  }

  /** Turns one stream's frames into the parts of HTTP/1.1, and back. */
  private static final class Translator extends Http2StreamFrameToHttpObjectCodec {
    private boolean isHeadOnly;

    Translator() {
      super(/* isServer= */ true, /* validateHeaders= */ true);
    }

    @Override
    protected void decode(ChannelHandlerContext context, Http2StreamFrame frame, List<Object> out)
        throws Exception {
      super.decode(context, frame, out);
      if (out.getFirst() instanceof HttpRequest head) {
        isHeadOnly = head.method().equals(HttpMethod.HEAD);
      }
    }

    @Override
    protected void encode(ChannelHandlerContext context, HttpObject part, List<Object> out)
        throws Exception {
      if (isHeadOnly && part instanceof HttpContent body) {
        body.content().clear();
      }
      super.encode(context, part, out);
    }

    /** The head was malformed. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
