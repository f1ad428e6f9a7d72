package tollgate.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/** First in a pipeline, it shows a link every byte that comes, whatever TLS and HTTP make of it. */
final class SocketMeter extends ChannelInboundHandlerAdapter {
  private final Link link;

  SocketMeter(Link link) {
    this.link = link;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls != null) {
      // Netty would keep every byte that follows.
      tls.sslCloseFuture().addListener(_ -> context.close());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int bytes = ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    link.onRead(bytes);
  }
}
