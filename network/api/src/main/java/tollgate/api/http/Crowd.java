package tollgate.api.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What all connections share: the ceilings, the budgets, and the choice of whom to drop. */
public final class Crowd {
  /** What a connection is doing, in the order in which connections are dropped to make room. */
  public enum Phase {
    /** Waiting for its turn in a budget. */
    HELD,
    RECEIVING,
    SENDING,
    IDLE,
    /** Following events, for as long as it likes. These have a ceiling of their own. */
    FOLLOWING,
    /** Waiting for the validator. */
    SERVED
  }

  private static final int PUSH_PERCENT = 50;
  private static final int PROBE_PERCENT = 5;
  private static final int SCREENING_PERCENT = 10;

  /** An answer that has waited this long for its reader is the first to give up its memory. */
  private static final long STALLED_MICROS = 500_000;

  private static final long HELD_BYTES_MAX = 32 << 20;
  private static final long WORKSHOP_BYTES_MAX = 48 << 20;

  private final Limits limits;
  private final EventExecutor loop;
  private final Budget waste;
  private final Budget reads;
  private final Budget pushes;
  private final Budget backlogs;
  private final Budget tickers;
  private final Budget probes;
  private final Budget statuses;
  private final Budget feeds;
  private final Budget listedFeeds;
  private final Budget gifts;
  private final Budget arrivals;
  private final Budget screening;
  private final Budget checks;
  private final Holdings holdings = new Holdings(HELD_BYTES_MAX);
  private final Workshop workshop = new Workshop(WORKSHOP_BYTES_MAX);

  /** For each phase, its connections and when they entered it, oldest first. */
  private final Map<Phase, SequencedMap<Connection, Long>> phases = new EnumMap<>(Phase.class);

  /** The HTTP/2 sockets that have no whole request, and since when. */
  private final SequencedMap<Connection, Long> streamless = new LinkedHashMap<>();

  private int count;
  private int streams;
  private int sharedStreams;
  private long accepted;
  private long dropped;
  private long bufferedBytes;

  Crowd(Limits limits, EventExecutor loop) {
    this.limits = limits;
    this.loop = loop;
    this.waste = new Budget(limits.wastePercent(), loop, this::nowMicros);
    Budget priced = new Budget(limits.readPercent(), loop, this::nowMicros);
    this.reads = limits.measuresReads() ? priced.with(new Discount(Discount.Used::now)) : priced;
    this.pushes = new Budget(PUSH_PERCENT, loop, this::nowMicros);
    this.backlogs = new Budget(limits.laggardPercent(), loop, this::nowMicros);
    this.tickers = new Budget(limits.laggardPercent(), loop, this::nowMicros);
    this.probes = new Budget(PROBE_PERCENT, loop, this::nowMicros);
    this.statuses = new Budget(PROBE_PERCENT, loop, this::nowMicros);
    this.feeds = new Budget(limits.readPercent(), loop, this::nowMicros);
    this.listedFeeds = new Budget(limits.readPercent(), loop, this::nowMicros);
    this.gifts = new Budget(limits.wastePercent(), loop, this::nowMicros);
    this.arrivals = new Budget(limits.arrivalPercent(), loop, this::nowMicros);
    this.screening = new Budget(SCREENING_PERCENT, loop, this::nowMicros);
    this.checks = new Budget(SCREENING_PERCENT, loop, this::nowMicros);
    for (Phase phase : Phase.values()) {
      phases.put(phase, new LinkedHashMap<>());
    }
  }

  public int connections(Phase phase) {
    return in(phase).size();
  }

  /** How many connections were closed to make room, or for being too slow. */
  public long dropped() {
    return dropped;
  }

  public long bufferedBytes() {
    return bufferedBytes;
  }

  /** The heap that answers hold until they are made. */
  public long heldBytes() {
    return holdings.bytes();
  }

  Holdings holdings() {
    return holdings;
  }

  Workshop workshop() {
    return workshop;
  }

  Budget screening() {
    return screening;
  }

  Budget checks() {
    return checks;
  }

  Limits limits() {
    return limits;
  }

  Budget waste() {
    return waste;
  }

  Budget reads() {
    return reads;
  }

  Budget pushes(Lag lag) {
    return switch (lag) {
      case NONE -> pushes;
      case BEHIND -> backlogs;
      case HARMLESS -> tickers;
    };
  }

  Budget probes() {
    return probes;
  }

  Budget statuses() {
    return statuses;
  }

  Budget feeds(boolean isListed) {
    return isListed ? listedFeeds : feeds;
  }

  Budget gifts() {
    return gifts;
  }

  Budget arrivals() {
    return arrivals;
  }

  long nowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(loop.ticker().nanoTime());
  }

  /** Makes room for a new connection, and returns its number. */
  long join(Connection connection) {
    if (count - streams >= limits.connectionsMax()) {
      drop(leastDeserving());
    }
    count++;
    in(Phase.IDLE).put(connection, nowMicros());
    return ++accepted;
  }

  /** Counts one more connection among the streams, if there is room. */
  boolean tryAddStream(boolean isShared) {
    boolean hasRoom = (isShared ? sharedStreams : streams - sharedStreams) < streamsMax(isShared);
    streams += hasRoom ? 1 : 0;
    sharedStreams += hasRoom && isShared ? 1 : 0;
    return hasRoom;
  }

  int streamsMax(boolean isShared) {
    return isShared ? limits.sharedStreamsMax() : limits.streamsMax();
  }

  void removeStream(boolean isShared) {
    streams--;
    sharedStreams -= isShared ? 1 : 0;
  }

  void setStreamless(Connection socket, boolean isStreamless) {
    if (isStreamless) {
      streamless.putLast(socket, nowMicros());
    } else {
      streamless.remove(socket);
    }
  }

  void move(Connection connection, Phase from, Phase to) {
    in(from).remove(connection);
    in(to).put(connection, nowMicros());
  }

  void leave(Connection connection, Phase from) {
    in(from).remove(connection);
    count--;
  }

  /** Books bytes that a connection has begun or ceased to hold, and keeps the sum bounded. */
  void buffer(long changeBytes) {
    bufferedBytes += changeBytes;
    if (changeBytes <= 0 || bufferedBytes <= limits.bufferedBytesMax()) {
      return;
    }
    long stalledMicros = nowMicros() - STALLED_MICROS;
    dropToFreeMemory(it -> in(Phase.SENDING).getOrDefault(it, Long.MAX_VALUE) < stalledMicros);
    // Or a few heavy heads that wait for a receipt would outrank every upload and download.
    dropToFreeMemory(connection -> connection.readerBytes() > 0);
    dropToFreeMemory(connection -> connection.bufferedBytes() > 0);
  }

  void dropTheSlow() {
    dropOlderThan(streamless, limits.transferMsMax());
    dropOlderThan(in(Phase.RECEIVING), limits.transferMsMax());
    dropOlderThan(in(Phase.SENDING), limits.transferMsMax());
    dropOlderThan(in(Phase.IDLE), limits.idleMsMax());
    workshop.dropTheSlow();
  }

  void drop(Connection connection) {
    dropped++;
    connection.drop();
  }

  List<Connection> all() {
    List<Connection> all = new ArrayList<>(count);
    phases.values().forEach(each -> all.addAll(each.keySet()));
    return all;
  }

  /**
   * The oldest in the first phase that is crowded, so that no one kind can squeeze out the rest.
   */
  private Connection leastDeserving() {
    List<SequencedMap<Connection, Long>> kinds =
        Stream.of(Phase.values()).filter(phase -> phase != Phase.FOLLOWING).map(this::in).toList();
    return kinds.stream()
        .filter(connections -> connections.size() * kinds.size() >= count - streams)
        .findFirst()
        .orElseThrow()
        .firstEntry()
        .getKey();
  }

  /** Dropping an eighth at once spares a walk over all connections for each packet. */
  private void dropToFreeMemory(Predicate<Connection> isCandidate) {
    int goal = limits.bufferedBytesMax() - limits.bufferedBytesMax() / 8;
    for (Connection connection : all()) {
      if (bufferedBytes > goal && isCandidate.test(connection)) {
        drop(connection);
      }
    }
  }

  private void dropOlderThan(SequencedMap<Connection, Long> connections, long ageMs) {
    long oldest = nowMicros() - TimeUnit.MILLISECONDS.toMicros(ageMs);
    while (!connections.isEmpty() && connections.firstEntry().getValue() <= oldest) {
      dropped++;
      connections.firstEntry().getKey().cutOff();
    }
  }

  private SequencedMap<Connection, Long> in(Phase phase) {
    return Objects.requireNonNull(phases.get(phase));
  }
}
