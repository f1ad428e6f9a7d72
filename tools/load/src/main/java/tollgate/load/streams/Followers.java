package tollgate.load.streams;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tollgate.client.Subject;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Listener;
import tollgate.client.http.Response;
import tollgate.client.http.Transport;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.load.plan.Population;
import tollgate.load.report.Durations;
import tollgate.schema.MediaType;
import tollgate.schema.NetworkFile;

/** Streams on one validator, each following one user's main purse. One thread reads them all. */
public final class Followers implements AutoCloseable {
  private static final long FOREVER_MS = TimeUnit.DAYS.toMillis(7);
  private static final int OPENING_MAX = 256;
  private static final long PROBE_GAP_MS = 250;
  private static final long PROBE_TIMEOUT_MS = 60_000;

  /** What a stream hears: the height of an event or of a heartbeat, and which it is. */
  private interface Ear {
    void hear(long height, boolean isEvent);
  }

  private record Heard(long height, long nanos) {}

  private final Transport transport = new Transport("tollgate-followers");

  /** Cuts and probes have a thread of their own, so that no event delays them. */
  private final Transport witnesses = new Transport("tollgate-witnesses");

  private final Map<Long, Long> firstNewsNanos = new ConcurrentHashMap<>();
  private final Queue<Heard> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lost = new AtomicInteger();
  private final AtomicLong readyNanosMax = new AtomicLong();
  private final int count;
  private final int connections;

  /**
   * Returns once each stream is open or lost.
   *
   * @param carriers the APIs of followers that carry the streams in that validator's place, if any
   * @param perConnection above 1, so many streams share each connection
   */
  public Followers(
      NetworkFile network,
      Population population,
      int validator,
      List<URI> carriers,
      int count,
      int perConnection)
      throws InterruptedException {
    this.count = count;
    NetworkFile.Seat seat = network.validators().get(validator);
    List<URI> apis = carriers.isEmpty() ? List.of(seat.api()) : carriers;
    List<Endpoint> followed = apis.stream().map(api -> transport.endpoint(api, count)).toList();
    Map<Integer, SharedConnection> shared = new HashMap<>();
    Semaphore opening = new Semaphore(OPENING_MAX);
    for (int i = 0; i < count; i++) {
      Hash purse = population.purse(population.fuelPurse(i % population.users())).address();
      opening.acquire();
      Stream stream = new Stream(this::onEvent, opening::release, lost::incrementAndGet);
      String path = Subject.purse(purse).path() + "/events";
      int api = i % apis.size();
      if (perConnection == 1) {
        open(transport, followed.get(api), path, stream);
      } else {
        int first = i - i % (perConnection * apis.size()) + api;
        shared
            .computeIfAbsent(first, _ -> new SharedConnection(transport.loop(), apis.get(api)))
            .follow(path, stream);
      }
    }
    this.connections = perConnection == 1 ? count : shared.size();
    opening.acquire(OPENING_MAX);
    watchCuts(seat);
    // A follower's source may be in any region, and the first to have a cut.
    network.validators().stream()
        .filter(other -> !other.equals(seat))
        .filter(
            other -> !carriers.isEmpty() || other.member().region().equals(seat.member().region()))
        .limit(carriers.isEmpty() ? 1 : 3)
        .forEach(this::watchCuts);
    probe(witnesses.endpoint(apis.getFirst(), 1));
  }

  public StreamReport report() {
    Durations lagsMicros = new Durations();
    events.stream()
        .mapToLong(
            event -> event.nanos() - firstNewsNanos.getOrDefault(event.height(), event.nanos()))
        .forEach(nanos -> lagsMicros.add(Math.max(0, nanos) / 1000));
    return new StreamReport(
        count,
        connections,
        lost.get(),
        lagsMicros.count(),
        lagsMicros.percentile(50) / 1000,
        lagsMicros.percentile(99) / 1000,
        lagsMicros.percentile(100) / 1000,
        readyNanosMax.get() / 1e6);
  }

  @Override
  public void close() {
    transport.close();
    witnesses.close();
  }

  private void onEvent(long height, boolean isEvent) {
    if (isEvent) {
      events.add(new Heard(height, System.nanoTime()));
    }
  }

  private void watchCuts(NetworkFile.Seat seat) {
    Ear ear = (height, _) -> firstNewsNanos.putIfAbsent(height, System.nanoTime());
    open(
        witnesses,
        witnesses.endpoint(seat.api(), 1),
        "/v1/live",
        new Stream(ear, () -> {}, () -> {}));
  }

  private void probe(Endpoint endpoint) {
    long startNanos = System.nanoTime();
    endpoint
        .fetch(Call.get("/v1/ready"), PROBE_TIMEOUT_MS)
        .whenComplete(
            (_, _) -> {
              readyNanosMax.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
              witnesses.loop().schedule(() -> probe(endpoint), PROBE_GAP_MS, TimeUnit.MILLISECONDS);
            });
  }

  private static void open(Transport on, Endpoint endpoint, String path, Stream stream) {
    Call call = new Call(path, Bytes.EMPTY, MediaType.EVENTS);
    on.loop().execute(() -> endpoint.send(call, FOREVER_MS, stream));
  }

  /** Reads the ids of server-sent events, and skips their data. */
  private static final class Stream implements Listener {
    private static final int LINE_START_BYTES = 40;

    private final Ear ear;
    private final Runnable onLost;
    private Runnable onOpen;
    private boolean hasData;

    Stream(Ear ear, Runnable onOpen, Runnable onLost) {
      this.ear = ear;
      this.onOpen = onOpen;
      this.onLost = onLost;
    }

    @Override
    public void onData(ByteBuf received) {
      opened();
      for (int length; (length = received.bytesBefore((byte) '\n')) >= 0; ) {
        String start =
            received.toString(received.readerIndex(), Math.min(length, LINE_START_BYTES), US_ASCII);
        received.skipBytes(length + 1);
        if (start.startsWith("id: ")) {
          ear.hear(Long.parseLong(start.substring("id: ".length()).split("\\.", 2)[0]), hasData);
        }
        hasData = start.startsWith("data: ");
      }
    }

    @Override
    public void onEnd(Response response) {
      opened();
      onLost.run();
    }

    @Override
    public void onFailure(Throwable cause) {
      opened();
      onLost.run();
    }

    private void opened() {
      onOpen.run();
      onOpen = () -> {};
    }
  }
}
