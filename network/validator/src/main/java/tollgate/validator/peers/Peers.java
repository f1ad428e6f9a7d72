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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.crypto.Committee;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.pace.TokenBucket;

/** The other validators: whom to ask first, and how fast to serve them old data. */
public final class Peers {
  /** Slow enough that receipts do not notice, on one core. */
  static final int UPLOAD_BYTES_PER_SECOND = 24 << 20;

  public static final int UPLOADS_PER_PEER_MAX = 32;

  /** What a reply costs beyond its bytes, so that tiny requests are not free. */
  private static final int REPLY_OVERHEAD_BYTES = 16 << 10;

  private final Host host;
  private final Committee committee;
  private final int self;
  private final List<Integer> nearestFirst;
  private final TokenBucket total;

  /** What each peer waits for, the one being read included. The first peer has the turn. */
  private final SequencedMap<Integer, Queue<Supplier<Optional<Message>>>> uploads =
      new LinkedHashMap<>();

  public Peers(Host host, Committee committee, int self) {
    this.host = host;
    this.committee = committee;
    this.self = self;
    long now = host.loop().nowMicros();
    this.total = new TokenBucket(UPLOAD_BYTES_PER_SECOND, UPLOAD_BYTES_PER_SECOND / 32.0, now);
    List<Integer> others = new ArrayList<>();
    IntStream.range(0, committee.size()).filter(peer -> peer != self).forEach(others::add);
    Collections.shuffle(others, host.random());
    String home = committee.members().get(self).region();
    others.sort(Comparator.comparing(peer -> !committee.members().get(peer).region().equals(home)));
    int near = Math.min(others.size(), Fetcher.SERVERS_IN_TURN);
    Collections.shuffle(others.subList(near, others.size()), host.random());
    this.nearestFirst = List.copyOf(others);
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

  public void send(int peer, Message message) {
    host.network().send(peer, message.toFrame());
  }

  /** Sends what {@code reply} reads on the bulk worker, in turn with other peers' requests. */
  public void serve(int peer, Supplier<Optional<Message>> reply) {
    boolean wasIdle = uploads.isEmpty();
    var queue = uploads.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    if (queue.size() < UPLOADS_PER_PEER_MAX) {
      queue.add(reply);
    }
    if (wasIdle) {
      serveNext();
    }
  }

  private void serveNext() {
    Loop loop = host.loop();
    Supplier<Optional<Message>> next = uploads.firstEntry().getValue().element();
    loop.after(
        total.waitMicros(0, loop.nowMicros()),
        () -> loop.work(Loop.Worker.BULK, () -> next.get().map(Message::toFrame), this::finish));
  }

  private void finish(Optional<byte[]> frame) {
    var served = uploads.pollFirstEntry();
    int peer = served.getKey();
    served.getValue().remove();
    if (!served.getValue().isEmpty()) {
      uploads.putLast(peer, served.getValue());
    }
    int cost = REPLY_OVERHEAD_BYTES + frame.map(bytes -> bytes.length).orElse(0);
    total.spend(cost, host.loop().nowMicros());
    frame.ifPresent(bytes -> host.network().send(peer, bytes));
    if (!uploads.isEmpty()) {
      serveNext();
    }
  }
}
