package tollgate.client.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The thread that all of a client's connections share. */
public final class Transport implements AutoCloseable {
  /** Shorter than a validator's own limit, so that it never closes a link that is being reused. */
  public static final long IDLE_MS_MAX = 60_000;

  private final long idleMs;
  private final Clock clock;
  private final EventLoopGroup group;
  private final Resolvers resolvers;
  private final Optional<Path> authorities;
  private @Nullable SslContext tls;
  private ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;

  public Transport(String threadName) {
    this(threadName, Optional.empty());
  }

  /** Trusts the certificate authorities in a PEM file, in place of the system's. */
  public Transport(String threadName, Optional<Path> authorities) {
    this(threadName, authorities, IDLE_MS_MAX, Clock.SYSTEM);
  }

  /** Also closes a connection once it has been idle for this long. */
  public Transport(String threadName, Optional<Path> authorities, long idleMs, Clock clock) {
    this(threadName, authorities, idleMs, clock, InetAddress::getAllByName);
  }

  Transport(
      String threadName,
      Optional<Path> authorities,
      long idleMs,
      Clock clock,
      Resolvers.Lookup lookup) {
    this.clock = clock;
    this.resolvers = new Resolvers(lookup);
    this.idleMs = Math.clamp(idleMs, 0, IDLE_MS_MAX);
    this.authorities = authorities;
    this.group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
  }

  /** For a process with little direct memory: a pooled buffer that is kept pins its whole chunk. */
  public static Transport unpooled(String threadName) {
    Transport transport = new Transport(threadName);
    transport.allocator = UnpooledByteBufAllocator.DEFAULT;
    return transport;
  }

  public Endpoint endpoint(URI base, int connectionsMax) {
    return new Endpoint(this, base, connectionsMax);
  }

  public Clock clock() {
    return clock;
  }

  public EventLoop loop() {
    return group.next();
  }

  /** Closes every connection, which fails the calls that are under way. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(_ -> resolvers.close());
  }

  ByteBufAllocator allocator() {
    return allocator;
  }

  Resolvers resolvers() {
    return resolvers;
  }

  long idleMs() {
    return idleMs;
  }

  /** Built on first use, because loading the system's authorities is slow. */
  SslContext tls() throws SSLException {
    if (tls == null) {
      // BoringSSL, which is Netty's choice where it is present, refuses P-521 and Ed25519 keys.
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      authorities.ifPresent(file -> builder.trustManager(file.toFile()));
      tls = builder.endpointIdentificationAlgorithm("HTTPS").build();
    }
    return tls;
  }
}
