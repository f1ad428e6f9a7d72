package tollgate.api;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tollgate.api.http.Limits;
import tollgate.codec.Hash;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile;
import tollgate.validator.GenesisSource;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.metrics.Metrics;

/**
 * A real validator that is its own committee, with its API on loopback and the rest on one thread.
 */
final class LoneValidator implements AutoCloseable {
  final ValidatorKey key = new ValidatorKey(new SigningKey(Hash.ofText("lone").toBytes()));
  final NetworkFile network;

  private final Ticker clock = new StallFreeClock();
  private final EventLoop loop =
      new DefaultEventLoop() {
        @Override
        public Ticker ticker() {
          return clock;
        }
      };
  private final Validator validator;
  private final ApiServer server;
  private volatile long frozenForMicros;
  private volatile long hungAtMs;
  private volatile boolean isHistoryHung;
  private volatile LongSupplier stopwatchMicros = this::clockMicros;

  /** It listens, but is not ready until it is started. */
  LoneValidator(Optional<ApiServer.Tls> tls) throws IOException {
    this(tls, Limits.DEFAULT);
  }

  LoneValidator(Optional<ApiServer.Tls> tls, Limits limits) throws IOException {
    this(tls, limits, URI.create("http://x"));
  }

  LoneValidator(Optional<ApiServer.Tls> tls, Limits limits, URI listedApi) throws IOException {
    NetworkFile.Seat seat = new NetworkFile.Seat(key.toMember("here"), "", listedApi);
    network =
        new NetworkFile(
            Hash.ofText("network"),
            0,
            new NetworkFile.Funding(100, Optional.empty()),
            List.of(seat));
    MemoryDisk disk = new MemoryDisk();
    Validator.format(disk);
    Host host = new Host(new OneThread(), new NoPeers(), disk, new SplittableRandom(1));
    validator =
        new Validator(
            host,
            network.newCommittee(),
            key,
            GenesisSource.of(Genesis.forDevelopment(100)),
            Settings.STANDARD);
    ApiServer.Options options =
        new ApiServer.Options(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ApiServer.Transport(NioIoHandler.newFactory(), NioServerSocketChannel.class),
            tls,
            limits);
    var setting = new ApiServer.Setting(network, List.of());
    server = ApiServer.start(options, () -> setting, validator, loop);
  }

  void start() throws InterruptedException {
    loop.execute(validator::start);
    awaitPhase(Phase.READY);
  }

  void awaitPhase(Phase wanted) throws InterruptedException {
    while (server.phase() != wanted) {
      Thread.sleep(20);
    }
  }

  /** Keeps the validator's loop from turning until the latch opens. */
  void blockUntil(CountDownLatch latch) {
    loop.submit(
        () -> {
          latch.await();
          return null;
        });
  }

  /** Stops its timers for good and moves its clock on, so that it has certified nothing lately. */
  void freezeFor(long micros) throws InterruptedException {
    frozenForMicros = micros;
    awaitPhase(Phase.STALE);
  }

  /**
   * No sync ends from now on, so what it admits stays under way. Its calendar stops, so it does not
   * go stale.
   */
  void hangDisk() {
    hungAtMs = System.currentTimeMillis();
  }

  /** No read or write of history ends from now on. */
  void hangHistory() {
    isHistoryHung = true;
  }

  /** Skips ahead and then measures no time, so its budgets do not refill. Its timers still run. */
  void holdStopwatchAfter(long skippedMicros) {
    long heldMicros = stopwatchMicros.getAsLong() + skippedMicros;
    stopwatchMicros = () -> heldMicros;
  }

  void resumeStopwatchAfter(long skippedMicros) {
    long offsetMicros = stopwatchMicros.getAsLong() + skippedMicros - clockMicros();
    stopwatchMicros = () -> clockMicros() + offsetMicros;
  }

  long read(ToLongFunction<Metrics> figure) throws InterruptedException {
    return loop.submit(() -> figure.applyAsLong(validator.metrics())).sync().getNow();
  }

  int port() {
    return server.address().getPort();
  }

  @Override
  public void close() {
    server.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private long clockMicros() {
    return clock.nanoTime() / 1000;
  }

  /**
   * Real time, less this machine's stalls, after which a validator would rightly say that it is
   * stale. A running loop reads it every 100 ms, and so does whoever waits for a phase.
   */
  private static final class StallFreeClock implements Ticker {
    private static final long STEP_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(200);

    private long readNanos = System.nanoTime();
    private long elapsedNanos;

    @Override
    public long initialNanoTime() {
      return 0;
    }

    @Override
    public synchronized long nanoTime() {
      long realNanos = System.nanoTime();
      elapsedNanos += Math.min(realNanos - readNanos, STEP_NANOS_MAX);
      readNanos = realNanos;
      return elapsedNanos;
    }

    @Override
    public void sleep(long delay, TimeUnit unit) throws InterruptedException {
      unit.sleep(delay);
    }
  }

  private static final class NoPeers implements Network {
    @Override
    public void send(int peer, byte[] frame) {}

    @Override
    public boolean isLinked(int peer) {
      return false;
    }
  }

  private final class OneThread implements Loop {
    @Override
    public long wallMicros() {
      return (hungAtMs == 0 ? System.currentTimeMillis() : hungAtMs) * 1000 + frozenForMicros;
    }

    @Override
    public long nowMicros() {
      return stopwatchMicros.getAsLong();
    }

    @Override
    public void after(long delayMicros, Runnable task) {
      loop.schedule(
          () -> {
            if (frozenForMicros == 0) {
              task.run();
            }
          },
          delayMicros,
          TimeUnit.MICROSECONDS);
    }

    @Override
    public <T> void work(Worker worker, Supplier<T> job, Consumer<T> done) {
      if ((worker != Worker.SYNC || hungAtMs == 0) && (worker != Worker.BULK || !isHistoryHung)) {
        loop.execute(() -> done.accept(job.get()));
      }
    }
  }
}
