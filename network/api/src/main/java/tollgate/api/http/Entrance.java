package tollgate.api.http;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Stops a listener from accepting while new connections have used up their share of the core. The
 * rest wait in the kernel's backlog, honest ones too, so the share is large and this a last resort.
 */
final class Entrance extends ChannelInboundHandlerAdapter {
  private final Budget arrivals;
  private final long connectionMicros;

  Entrance(Budget arrivals, long connectionMicros) {
    this.arrivals = arrivals;
    this.connectionMicros = connectionMicros;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ChannelConfig listener = context.channel().config();
    arrivals.take(connectionMicros);
    if (arrivals.isOverdrawn() && listener.isAutoRead()) {
      listener.setAutoRead(false);
      arrivals.await(0, 0, () -> listener.setAutoRead(true));
    }
    context.fireChannelRead(accepted);
  }
}
