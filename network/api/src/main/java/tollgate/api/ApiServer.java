package tollgate.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import tollgate.api.http.HttpServer;
import tollgate.api.http.Limits;
import tollgate.api.http.Router;
import tollgate.schema.NetworkFile;
import tollgate.validator.Validator;

/** Listens for one validator's clients. */
public final class ApiServer implements AutoCloseable {
  private static final int BACKLOG = 4096;

  /** PEM files. */
  public record Tls(Path certificateChain, Path privateKey) {}

  public record Options(InetSocketAddress listen, Optional<Tls> tls, Limits limits) {}

  private final Channel listener;
  private final HttpServer http;

  private ApiServer(Channel listener, HttpServer http) {
    this.listener = listener;
    this.http = http;
  }

  /**
   * Call this from another thread than the group's.
   *
   * @param group of one thread, which is the validator's loop
   */
  public static ApiServer start(
      Options options,
      EventLoopGroup group,
      Class<? extends ServerChannel> channelType,
      NetworkFile network,
      Validator validator)
      throws IOException {
    Optional<SslContext> tls =
        options.tls().isEmpty()
            ? Optional.empty()
            : Optional.of(TlsFiles.load(options.tls().get()));
    EventLoop loop = group.next();
    HttpServer http =
        loop.submit(() -> serve(loop, options.limits(), network, validator))
            .syncUninterruptibly()
            .getNow();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(channelType)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(http.entrance(tls.isPresent()))
            .childHandler(initializer(tls, http))
            .bind(options.listen())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      loop.execute(http::close);
      String cause = bound.cause().getMessage();
      throw new IOException("the API cannot listen on " + options.listen() + ": " + cause);
    }
    return new ApiServer(bound.channel(), http);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Drops every connection. Clients then try another validator. */
  @Override
  public void close() {
    listener.close();
    listener.eventLoop().execute(http::close);
  }

  private static HttpServer serve(
      EventLoop loop, Limits limits, NetworkFile network, Validator validator) {
    Router router = new Router();
    HttpServer http = new HttpServer(router, limits, loop);
    Watchers watchers = new Watchers(validator);
    new SubmissionRoutes(validator, loop).addTo(router);
    new ReceiptRoutes(validator, watchers).addTo(router);
    new LedgerRoutes(validator, network.domain()).addTo(router);
    new HistoryRoutes(validator, watchers).addTo(router);
    new StatusRoutes(validator, network, watchers).addTo(router);
    new MetricsRoute(validator, router, http.crowd()).add();
    new FileRoutes().addTo(router);
    return http;
  }

  private static ChannelInitializer<Channel> initializer(
      Optional<SslContext> tls, HttpServer http) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        tls.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
        http.accept(channel);
      }
    };
  }
}
