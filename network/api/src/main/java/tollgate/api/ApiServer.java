package tollgate.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.api.http.HttpServer;
import tollgate.api.http.Limits;
import tollgate.api.http.Router;
import tollgate.crypto.Member;
import tollgate.schema.NetworkFile;
import tollgate.validator.Phase;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;

/** Listens for one validator's clients. */
public final class ApiServer implements AutoCloseable {
  private static final int BACKLOG = 4096;

  /** PEM files. */
  public record Tls(Path certificateChain, Path privateKey) {}

  /**
   * A kind of socket, such as epoll's, and what to set on each client's that only this kind has.
   */
  public record Transport(
      IoHandlerFactory io,
      Class<? extends ServerChannel> channelType,
      Consumer<ChannelConfig> tune) {
    public Transport(IoHandlerFactory io, Class<? extends ServerChannel> channelType) {
      this(io, channelType, _ -> {});
    }
  }

  public record Options(
      InetSocketAddress listen,
      Transport transport,
      Optional<Tls> tls,
      Limits limits,
      List<String> listedFollowers,
      Optional<List<InetAddress>> proxies) {
    /** For one that lists no followers or proxies. */
    public Options(
        InetSocketAddress listen, Transport transport, Optional<Tls> tls, Limits limits) {
      this(listen, transport, tls, limits, List.of(), Optional.empty());
    }

    /** Loopback too must be listed, since it may be a relay of strangers' TCP. */
    boolean isProxy(InetAddress client) {
      return proxies.orElse(List.of()).contains(client);
    }
  }

  /**
   * What a node has around it in its present epoch.
   *
   * @param sources a follower's, in their order
   */
  public record Setting(NetworkFile network, List<URI> sources, List<String> regions) {
    public Setting(NetworkFile network, List<URI> sources) {
      this(network, sources, network.members().stream().map(Member::region).toList());
    }
  }

  private final Channel listener;
  private final HttpServer http;
  private final ValidatorProxy validator;

  private ApiServer(Channel listener, HttpServer http, ValidatorProxy validator) {
    this.listener = listener;
    this.http = http;
    this.validator = validator;
  }

  /**
   * Starts the API's own thread. Call this from another than the validator's loop, which is where
   * {@code setting} is asked.
   */
  public static ApiServer start(
      Options options, Supplier<Setting> setting, Validator validator, EventLoop validatorLoop)
      throws IOException {
    Optional<SslContext> tls =
        options.tls().isEmpty()
            ? Optional.empty()
            : Optional.of(TlsFiles.load(options.tls().get()));
    EventLoop loop =
        new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("api", /* daemon= */ true), options.transport().io())
            .next();
    ValidatorProxy proxy =
        runOn(validatorLoop, () -> new ValidatorProxy(validator, setting, validatorLoop, loop));
    HttpServer http = runOn(loop, () -> serve(loop, options, proxy));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(options.transport().channelType())
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            // A pooled buffer pins its whole chunk, which no limit counts.
            .childOption(ChannelOption.ALLOCATOR, UnpooledByteBufAllocator.DEFAULT)
            .handler(http.entrance(tls.isPresent()))
            .childHandler(initializer(tls, options, http))
            .bind(options.listen())
            .awaitUninterruptibly();
    ApiServer server = new ApiServer(bound.channel(), http, proxy);
    if (!bound.isSuccess()) {
      server.close();
      String cause = bound.cause().getMessage();
      throw new IOException("the API cannot listen on " + options.listen() + ": " + cause);
    }
    return server;
  }

  /** The validator's phase, as clients are told it. */
  public Phase phase() {
    return validator.phase();
  }

  /** A copy, which is a tenth of a second old at most. */
  public ValidatorStatus status() {
    return validator.status();
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Drops every connection. Clients then try another validator. */
  @Override
  public void close() {
    listener.close();
    validator.close();
    // Its waits are cancelled on the validator's loop, which must not have closed by then.
    listener.eventLoop().submit(http::close).awaitUninterruptibly();
    listener.eventLoop().parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static <T> T runOn(EventLoop loop, Callable<T> task) {
    return loop.submit(task).syncUninterruptibly().getNow();
  }

  private static HttpServer serve(EventLoop loop, Options options, ValidatorProxy validator) {
    Router router = new Router();
    HttpServer http = new HttpServer(router, options.limits(), loop);
    Watchers watchers = new Watchers(validator);
    new SubmissionRoutes(validator, loop).addTo(router);
    new ReceiptRoutes(validator, watchers).addTo(router);
    LedgerReads reads = new LedgerReads(validator, watchers);
    new LedgerRoutes(reads).addTo(router);
    new AssetRoutes(reads).addTo(router);
    new OwnerRoutes(reads).addTo(router);
    new TermsRoutes(reads, validator).addTo(router);
    new ServiceRoute(reads).addTo(router);
    new DryRunRoute(reads, validator.network().domain()).addTo(router);
    IntentRoutes intents = new IntentRoutes(validator, watchers);
    intents.addTo(router);
    new HistoryRoutes(validator, watchers, intents).addTo(router);
    new StatusRoutes(validator, watchers).addTo(router);
    new MetricsRoute(validator, router, http.crowd()).add();
    new CommitteeRoutes(validator).addTo(router);
    FeedRoute.addTo(router, validator, options.listedFollowers());
    new FileRoutes().addTo(router);
    return http;
  }

  private static ChannelInitializer<Channel> initializer(
      Optional<SslContext> tls, Options options, HttpServer http) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        options.transport().tune().accept(channel.config());
        tls.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
        http.accept(
            channel,
            channel.remoteAddress() instanceof InetSocketAddress client
                && options.isProxy(client.getAddress()));
      }
    };
  }
}
