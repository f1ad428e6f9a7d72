package tollgate.load.streams;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import tollgate.client.http.Listener;

/** Many streams on one connection of plain HTTP/2, as a proxy in front of a follower has them. */
final class SharedConnection {
  private final URI api;
  private final EventLoop loop;
  private final ChannelFuture connected;

  SharedConnection(EventLoop loop, URI api) {
    this.api = api;
    this.loop = loop;
    this.connected =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    socket
                        .pipeline()
                        .addLast(Http2FrameCodecBuilder.forClient().build())
                        .addLast(new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                  }
                })
            .connect(api.getHost(), api.getPort() < 0 ? 80 : api.getPort());
  }

  /** However the stream ends, the listener hears of a failure. */
  void follow(String path, Listener listener) {
    Http2Headers head =
        new DefaultHttp2Headers()
            .method("GET")
            .scheme("http")
            .authority(api.getHost())
            .path(api.getRawPath() + path);
    // The preface is written only after the listeners have run.
    connected.addListener(_ -> loop.execute(() -> open(head, listener)));
  }

  private void open(Http2Headers head, Listener listener) {
    new Http2StreamChannelBootstrap(connected.channel())
        .handler(new Reader(head, listener))
        .open()
        .addListener(
            opened -> {
              if (!opened.isSuccess()) {
                listener.onFailure(opened.cause());
              }
            });
  }

  private static final class Reader extends SimpleChannelInboundHandler<Http2DataFrame> {
    private final ByteBuf unread = Unpooled.buffer(0);
    private final Http2Headers head;
    private final Listener listener;

    Reader(Http2Headers head, Listener listener) {
      this.head = head;
      this.listener = listener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(new DefaultHttp2HeadersFrame(head, /* endStream= */ true));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2DataFrame frame) {
      listener.onData(unread.writeBytes(frame.content()));
      unread.discardReadBytes().capacity(unread.readableBytes());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      listener.onFailure(new ClosedChannelException());
    }
  }
}
