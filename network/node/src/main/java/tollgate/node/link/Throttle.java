package tollgate.node.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.node.link.Allowances.Allowance;

/**
 * First in a channel's pipeline, it stops reading while the channel's {@link Allowance} is
 * overdrawn. Nothing is lost: the bytes, or a listener's connections, wait in the kernel.
 */
final class Throttle extends ChannelDuplexHandler {
  private final Supplier<Allowance> allowance;
  private @Nullable Future<?> pause;
  private boolean isHeld;

  Throttle(Supplier<Allowance> allowance) {
    this.allowance = allowance;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    allowance.get().spendOn(() -> context.fireChannelRead(message));
    if (pause == null && context.channel().config().isAutoRead()) {
      pauseIfOverdrawn(context);
    }
  }

  private void pauseIfOverdrawn(ChannelHandlerContext context) {
    long waitMicros = allowance.get().waitMicros();
    pause =
        waitMicros == 0 || !context.channel().isOpen()
            ? null
            : context
                .executor()
                .schedule(() -> pauseIfOverdrawn(context), waitMicros, TimeUnit.MICROSECONDS);
    context.channel().config().setAutoRead(pause == null);
  }

  /** TLS asks for more by itself, whenever a read has yielded nothing. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (pause == null && !isHeld) {
      context.read();
    }
  }

  /** Stops reading, or goes on with it, whatever the allowance says. */
  void setHeld(Channel channel, boolean held) {
    isHeld = held;
    if (pause != null) {
      pause.cancel(false);
      pause = null;
    }
    channel.config().setAutoRead(!held);
  }
}
