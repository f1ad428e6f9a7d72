package tollgate.node.link;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * First in a channel's pipeline, it stops reading while the channel's {@link Allowance} is
 * overdrawn. Nothing is lost: the bytes, or a listener's connections, wait in the kernel.
 */
final class Throttle extends ChannelDuplexHandler {
  private final Supplier<Allowance> allowance;
  private @Nullable Future<?> pause;

  Throttle(Supplier<Allowance> allowance) {
    this.allowance = allowance;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long waitMicros = allowance.get().spendOn(() -> context.fireChannelRead(message));
    ChannelConfig config = context.channel().config();
    if (waitMicros > 0 && pause == null && config.isAutoRead()) {
      config.setAutoRead(false);
      Runnable resume =
          () -> {
            pause = null;
            config.setAutoRead(true);
          };
      pause = context.executor().schedule(resume, waitMicros, TimeUnit.MICROSECONDS);
    }
  }

  /** TLS asks for more by itself, whenever a read has yielded nothing. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (pause == null) {
      context.read();
    }
  }

  /** For a channel that leaves its loop. */
  void forgetPause() {
    if (pause != null) {
      pause.cancel(false);
      pause = null;
    }
  }
}
