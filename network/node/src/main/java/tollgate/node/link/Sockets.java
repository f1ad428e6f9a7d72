package tollgate.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tollgate.host.Loop;
import tollgate.node.host.ThreadLoop;

/** Opens TCP connections, with the settings that make the kernel notice a dead one. */
final class Sockets {
  /** Time for the first SYN and two more. The kernel's later retries would be too far apart. */
  private static final int CONNECT_MILLIS_MAX = 3_500;

  private static final int RESOLVERS_MAX = 4;

  private final Loop loop;
  private final EventLoop eventLoop;
  private final Deadlines deadlines;
  private final RandomGenerator random;

  /** Looking up a name can block, so it has threads of its own, which end when idle. */
  private final ThreadPoolExecutor resolvers =
      new ThreadPoolExecutor(
          RESOLVERS_MAX,
          RESOLVERS_MAX,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("resolver", /* daemon= */ true));

  Sockets(ThreadLoop loop, Deadlines deadlines, RandomGenerator random) {
    this.loop = loop;
    this.eventLoop = loop.eventLoop();
    this.deadlines = deadlines;
    this.random = random;
    resolvers.allowCoreThreadTimeOut(true);
  }

  ChannelFuture listen(InetSocketAddress address, Throttle throttle, Consumer<Channel> accepted) {
    return new ServerBootstrap()
        .group(eventLoop)
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.AUTO_READ, false)
        .handler(throttle)
        .childHandler(configuring(accepted))
        .bind(address);
  }

  /** Looks the host up afresh and connects. One of the callbacks then runs on the loop. */
  void dial(InetSocketAddress named, Consumer<Channel> connected, Runnable failed) {
    resolvers.execute(
        () -> {
          try {
            List<InetSocketAddress> found =
                Stream.of(InetAddress.getAllByName(named.getHostString()))
                    .map(address -> new InetSocketAddress(address, named.getPort()))
                    .toList();
            loop.after(0, () -> connectToAny(found, connected, failed));
          } catch (UnknownHostException _) {
            loop.after(0, failed);
          }
        });
  }

  private void connectToAny(
      List<InetSocketAddress> left, Consumer<Channel> connected, Runnable failed) {
    List<InetSocketAddress> rest = left.subList(1, left.size());
    connect(
        left.getFirst(),
        connected,
        rest.isEmpty() ? failed : () -> connectToAny(rest, connected, failed));
  }

  private void connect(InetSocketAddress address, Consumer<Channel> connected, Runnable failed) {
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS_MAX)
            .handler(configuring(_ -> {}))
            .connect(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            connected.accept(attempt.channel());
          } else {
            failed.run();
          }
        });
  }

  private ChannelInitializer<EpollSocketChannel> configuring(Consumer<Channel> then) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(EpollSocketChannel channel) {
        configure(channel.config());
        then.accept(channel);
      }
    };
  }

  private void configure(EpollSocketChannelConfig config) {
    // A pooled buffer that a peer leaves unread pins its whole chunk, which no limit counts.
    config.setAllocator(UnpooledByteBufAllocator.DEFAULT);
    config.setTcpNoDelay(true);
    config.setTcpUserTimeout(deadlines.silenceMillis());
    config.setKeepAlive(true);
    // Links that came up together must not all be probed together.
    config.setTcpKeepIdle(
        random.nextInt(deadlines.idleSecondsMax() / 2, deadlines.idleSecondsMax()));
    config.setTcpKeepIntvl(deadlines.silenceMillis() / 1_000);
    config.setWriteBufferWaterMark(new WriteBufferWaterMark(16 << 10, 48 << 10));
    config.setRecvByteBufAllocator(new SharedReads());
  }
}
