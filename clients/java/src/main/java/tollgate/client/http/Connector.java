package tollgate.client.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects to a host by trying each of its addresses, the last that worked first. */
final class Connector {
  /** How long a silent address may keep the next one waiting. */
  private static final int TURN_MS = 1_500;

  private static final int CONNECT_MS_MAX = 30_000;

  private final Transport transport;
  private final InetSocketAddress host;
  private @Nullable InetSocketAddress lastGood;

  Connector(Transport transport, InetSocketAddress host) {
    this.transport = transport;
    this.host = host;
  }

  Future<Channel> connect(long timeoutMs) {
    Promise<Channel> connected = transport.loop().newPromise();
    Future<List<InetSocketAddress>> found =
        transport.resolvers().getResolver(transport.loop()).resolveAll(host);
    found.addListener(
        _ -> {
          if (found.isSuccess()) {
            Comparator<InetSocketAddress> order = Comparator.comparing(it -> !it.equals(lastGood));
            tryEach(found.getNow().stream().sorted(order).toList(), timeoutMs, connected);
          } else {
            connected.setFailure(found.cause());
          }
        });
    return connected;
  }

  private void tryEach(List<InetSocketAddress> left, long timeoutMs, Promise<Channel> connected) {
    boolean isLast = left.size() == 1;
    ChannelFuture attempt =
        new Bootstrap()
            .group(transport.loop())
            .channel(NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.ALLOCATOR, transport.allocator())
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                Math.clamp(timeoutMs, 1, isLast ? CONNECT_MS_MAX : TURN_MS))
            .handler(new ChannelInboundHandlerAdapter())
            .connect(left.getFirst());
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            lastGood = left.getFirst();
            connected.setSuccess(attempt.channel());
          } else if (isLast) {
            connected.setFailure(attempt.cause());
          } else {
            tryEach(left.subList(1, left.size()), timeoutMs, connected);
          }
        });
  }
}
