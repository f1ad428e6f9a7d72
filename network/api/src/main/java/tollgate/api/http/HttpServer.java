package tollgate.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Serves a router's routes on the channels that it is given, which must all be on its loop. */
public final class HttpServer {
  private static final long SWEEP_MS = 2_000;
  private static final long CONNECTION_MICROS = 30;
  private static final long TLS_CONNECTION_MICROS = 2_000;

  private final Router router;
  private final Crowd crowd;
  private final ScheduledFuture<?> sweeper;

  public HttpServer(Router router, Limits limits, EventExecutor loop) {
    this.router = router;
    this.crowd = new Crowd(limits, loop);
    this.sweeper =
        loop.scheduleWithFixedDelay(crowd::dropTheSlow, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
  }

  /** The handler for a listener, which paces the connections that it accepts. */
  public ChannelHandler entrance(boolean isTls) {
    return new Entrance(crowd.arrivals(), isTls ? TLS_CONNECTION_MICROS : CONNECTION_MICROS);
  }

  /** Only a proxy may speak HTTP/2, since no firewall can count the streams in its socket. */
  public void accept(Channel channel, boolean isProxy) {
    new Connection(channel, crowd, router, isProxy && crowd.streamsMax(true) > 0).start();
  }

  public Crowd crowd() {
    return crowd;
  }

  public void close() {
    sweeper.cancel(false);
    crowd.all().forEach(Connection::close);
  }
}
