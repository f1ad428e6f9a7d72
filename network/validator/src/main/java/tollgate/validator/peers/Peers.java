package tollgate.validator.peers;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import tollgate.crypto.Committee;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.pace.TokenBucket;

/**
 * The other validators, or a follower's sources: whom to ask first, and how fast to serve old data.
 */
public final class Peers {
  /** Slow enough that receipts do not notice, on one core. */
  static final int UPLOAD_BYTES_PER_SECOND = 24 << 20;

  /**
   * The time that a member spends on replies, while cuts leave it none to spare. That is by the
   * clock, so the fuller its cores are, the less it serves, but never nothing.
   */
  static final int BUSY_MICROS_PER_SECOND = 150_000;

  /** Enough for the longest leap. */
  private static final int BUSY_BURST_MICROS = 500_000;

  /** No vote waits on a follower, and it stands in for several servers. */
  private static final int FOLLOWERS_UPLOAD_FACTOR = 4;

  public static final int UPLOADS_PER_PEER_MAX = 32;

  /** What a reply costs beyond its bytes, so that tiny requests are not free. */
  private static final int REPLY_OVERHEAD_BYTES = 16 << 10;

  private static final int GUESTS_UPLOADS_MAX = 256;

  private record Upload<T>(Supplier<T> read, ToIntFunction<T> bytes, Consumer<T> done) {}

  private final Host host;
  private final Committee committee;
  private final int self;
  private final Census census;
  private final boolean isMember;
  private final List<Integer> nearestFirst;
  private final TokenBucket total;
  private final TokenBucket time;

  /** What each peer waits for, the one being read included. The first peer has the turn. */
  private final SequencedMap<Integer, Queue<Upload<?>>> uploads = new LinkedHashMap<>();

  private boolean mayHurry = true;

  public Peers(Host host, Committee committee, int self) {
    this(host, committee, self, true, nearestTo(self, committee, host));
  }

  private Peers(
      Host host, Committee committee, int self, boolean isMember, List<Integer> nearestFirst) {
    this.isMember = isMember;
    this.census = isMember ? Census.of(committee) : Census.ofSources(nearestFirst.size());
    this.nearestFirst = nearestFirst;
    this.host = host;
    this.committee = committee;
    this.self = self;
    long now = host.loop().nowMicros();
    int rate = (isMember ? 1 : FOLLOWERS_UPLOAD_FACTOR) * UPLOAD_BYTES_PER_SECOND;
    this.total = new TokenBucket(rate, rate / 32.0, now);
    this.time = new TokenBucket(BUSY_MICROS_PER_SECOND, BUSY_BURST_MICROS, now);
  }

  /**
   * A follower's peers, which are its sources in their order. Its own number comes after theirs.
   */
  public static Peers ofFollower(Host host, Committee committee, int sources) {
    return new Peers(host, committee, sources, false, IntStream.range(0, sources).boxed().toList());
  }

  private static List<Integer> nearestTo(int self, Committee committee, Host host) {
    List<Integer> others = new ArrayList<>();
    IntStream.range(0, committee.size()).filter(peer -> peer != self).forEach(others::add);
    Collections.shuffle(others, host.random());
    String home = committee.members().get(self).region();
    others.sort(Comparator.comparing(peer -> !committee.members().get(peer).region().equals(home)));
    int near = Math.min(others.size(), Fetcher.SERVERS_IN_TURN);
    Collections.shuffle(others.subList(near, others.size()), host.random());
    return List.copyOf(others);
  }

  public boolean isMember() {
    return isMember;
  }

  /** Says whether cuts leave time to spare. */
  public void setMayHurry(boolean now) {
    mayHurry = now || !isMember;
  }

  /** What the log calls a peer. */
  public String nameOf(int peer) {
    return (isMember ? "validator " : "source ") + peer;
  }

  public Census census() {
    return census;
  }

  public int self() {
    return self;
  }

  public Committee committee() {
    return committee;
  }

  /** The peers whose links seem up, a few of our own region first. */
  public List<Integer> linked() {
    return nearestFirst.stream().filter(host.network()::isLinked).toList();
  }

  /** The others, and those who have gone silent, rising. */
  public List<Integer> unlinked() {
    return nearestFirst.stream()
        .filter(peer -> !host.network().isLinked(peer) || host.network().isSilent(peer))
        .sorted()
        .toList();
  }

  /** Whether a peer is likely to answer a frame of a kind. */
  public boolean answers(int peer, int kind) {
    Network network = host.network();
    return network.isLinked(peer) && network.understands(peer, kind) && !network.isSilent(peer);
  }

  public void send(int peer, Message message) {
    host.network().send(peer, message.toFrame());
  }

  /** See {@link tollgate.host.Network#disowns}. */
  public boolean disowns(int peer, byte[] content) {
    return host.network().disowns(peer, content);
  }

  /** Sends what {@code reply} reads on the bulk worker, in turn with other peers' requests. */
  public void serve(int peer, Supplier<Optional<Message>> reply) {
    serve(peer, UPLOADS_PER_PEER_MAX, reply);
  }

  private void serve(int peer, int queuedMax, Supplier<Optional<Message>> reply) {
    Consumer<byte[]> send = frame -> host.network().send(peer, frame);
    queue(peer, queuedMax, framed(reply, frame -> frame.ifPresent(send)));
  }

  /** The same, in places that no other request can take: a fetch drops a server that is silent. */
  public void servePiece(int peer, Supplier<Optional<Message>> reply) {
    serve(peer, 2 * UPLOADS_PER_PEER_MAX, reply);
  }

  /** The same for anyone who is no peer. {@code done} hears of no frame if too many wait. */
  public void serveGuest(
      Guest guest, Supplier<Optional<Message>> reply, Consumer<Optional<byte[]>> done) {
    if (!queue(turnOf(guest), GUESTS_UPLOADS_MAX, framed(reply, done))) {
      done.accept(Optional.empty());
    }
  }

  /** The same for what is not a message. Returns false, and does nothing, if too many wait. */
  public <T> boolean serveGuest(
      Guest guest, Supplier<T> read, ToIntFunction<T> bytes, Consumer<T> done) {
    return queue(turnOf(guest), GUESTS_UPLOADS_MAX, new Upload<>(read, bytes, done));
  }

  /** All of a kind share one turn, so they cannot crowd out a returning validator. */
  private static int turnOf(Guest guest) {
    return -1 - guest.ordinal();
  }

  private static Upload<Optional<byte[]>> framed(
      Supplier<Optional<Message>> reply, Consumer<Optional<byte[]>> done) {
    return new Upload<>(
        () -> reply.get().map(Message::toFrame).filter(it -> it.length <= Network.FRAME_BYTES_MAX),
        frame -> frame.map(bytes -> bytes.length).orElse(0),
        done);
  }

  private boolean queue(int asker, int queuedMax, Upload<?> upload) {
    boolean wasIdle = uploads.isEmpty();
    var queue = uploads.computeIfAbsent(asker, _ -> new ArrayDeque<>());
    boolean hasRoom = queue.size() < queuedMax;
    if (hasRoom) {
      queue.add(upload);
    }
    if (wasIdle) {
      serveNext(upload);
    }
    return hasRoom;
  }

  private <T> void serveNext(Upload<T> next) {
    Loop loop = host.loop();
    Supplier<Runnable> job =
        () -> {
          long begunMicros = loop.nowMicros();
          T read = next.read().get();
          long tookMicros = TokenBucket.workIn(loop.nowMicros() - begunMicros);
          return () -> finish(next, read, tookMicros);
        };
    long now = loop.nowMicros();
    loop.after(
        Math.max(total.waitMicros(0, now), time.waitMicros(0, now)),
        () -> loop.work(Loop.Worker.BULK, job, Runnable::run));
  }

  private <T> void finish(Upload<T> upload, T read, long tookMicros) {
    time.spend(mayHurry ? 0 : tookMicros, host.loop().nowMicros());
    total.spend(REPLY_OVERHEAD_BYTES + upload.bytes().applyAsInt(read), host.loop().nowMicros());
    upload.done().accept(read);
    var served = uploads.pollFirstEntry();
    served.getValue().remove();
    if (!served.getValue().isEmpty()) {
      uploads.putLast(served.getKey(), served.getValue());
    }
    if (!uploads.isEmpty()) {
      serveNext(uploads.firstEntry().getValue().element());
    }
  }
}
