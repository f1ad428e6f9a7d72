package tollgate.validator.peers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.peers.Uploads.Upload;

/**
 * The other validators, or a follower's sources: whom to ask first, and how fast to serve old data.
 */
public final class Peers {
  /** Slow enough that receipts do not notice, on one core. */
  static final int UPLOAD_BYTES_PER_SECOND = 24 << 20;

  /** Changes are only copied, which takes a tenth of a core at this rate. */
  private static final int CHANGES_BYTES_PER_SECOND = 64 << 20;

  /** How long a busy member serves before its share of the time counts. */
  private static final int BURST_MICROS = 500_000;

  /** Enough for the longest leap on full cores, or the next to ask would wait in vain. */
  private static final int MERGES_BURST_MICROS = 2_000_000;

  /** No vote waits on a follower, and it stands in for several servers. */
  private static final int FOLLOWERS_UPLOAD_FACTOR = 4;

  public static final int UPLOADS_PER_PEER_MAX = 32;

  private static final int GUESTS_UPLOADS_MAX = 256;

  private final Committee committee;
  private final int self;
  private final Census census;
  private final boolean isMember;
  private final List<Integer> nearestFirst;
  private final Uploads past;
  private final Uploads merges;
  private final Uploads merged;
  private Network network;

  public Peers(Host host, Committee committee, int self) {
    this(host, committee, self, true, nearestTo(self, committee, host));
  }

  private Peers(
      Host host, Committee committee, int self, boolean isMember, List<Integer> nearestFirst) {
    this.isMember = isMember;
    this.census = isMember ? Census.of(committee) : Census.ofSources(nearestFirst.size());
    this.nearestFirst = nearestFirst;
    this.network = host.network();
    this.committee = committee;
    this.self = self;
    int rate = (isMember ? 1 : FOLLOWERS_UPLOAD_FACTOR) * UPLOAD_BYTES_PER_SECOND;
    this.past = new Uploads(host.loop(), Loop.Worker.BULK, rate, BURST_MICROS);
    this.merges = new Uploads(host.loop(), Loop.Worker.SERVE, rate, MERGES_BURST_MICROS);
    this.merged = new Uploads(host.loop(), null, CHANGES_BYTES_PER_SECOND, BURST_MICROS);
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

  /** Reaches the same peers in another way from now on. */
  public void reachBy(Network other) {
    network = other;
  }

  public boolean isMember() {
    return isMember;
  }

  /** Says whether cuts leave time to spare. */
  public void setMayHurry(boolean now) {
    List.of(past, merges, merged).forEach(it -> it.setMayHurry(now || !isMember));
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

  /** A few of our own region first, and the rest at random. */
  public List<Integer> all() {
    return nearestFirst;
  }

  /** The peers whose links seem up, a few of our own region first. */
  public List<Integer> linked() {
    return nearestFirst.stream().filter(network::isLinked).toList();
  }

  /** Whether a peer is in our own region. A follower takes all of its sources to be. */
  public boolean isNear(int peer) {
    List<Member> members = committee.members();
    return !isMember || members.get(peer).region().equals(members.get(self).region());
  }

  /** The others, and those who have gone silent, rising. */
  public List<Integer> unlinked() {
    return nearestFirst.stream()
        .filter(peer -> !network.isLinked(peer) || network.isSilent(peer))
        .sorted()
        .toList();
  }

  /** Whether a peer is likely to answer a frame of a kind. */
  public boolean answers(int peer, int kind) {
    return network.isLinked(peer) && network.understands(peer, kind) && !network.isSilent(peer);
  }

  public void send(int peer, Message message) {
    network.send(peer, message.toFrame());
  }

  /** See {@link tollgate.host.Network#disowns}. */
  public boolean disowns(int peer, byte[] content) {
    return network.disowns(peer, content);
  }

  /** Sends what {@code reply} reads on the bulk worker, in turn with other peers' requests. */
  public void serve(int peer, Supplier<Optional<Message>> reply) {
    serve(past, peer, UPLOADS_PER_PEER_MAX, reply);
  }

  private void serve(Uploads line, int peer, int queuedMax, Supplier<Optional<Message>> reply) {
    Consumer<byte[]> send = frame -> network.send(peer, frame);
    line.add(peer, queuedMax, framed(reply, frame -> frame.ifPresent(send)));
  }

  /** The same, in places that no other request can take: a fetch drops a server that is silent. */
  public void servePiece(int peer, Supplier<Optional<Message>> reply) {
    serve(past, peer, 2 * UPLOADS_PER_PEER_MAX, reply);
  }

  /**
   * The same for a leap's changes, on a worker and a budget of their own. A quorum may be waiting
   * for the one who asks, so they wait for no old receipt and no sync.
   */
  public void serveMerge(int peer, Supplier<Optional<Message>> reply) {
    serve(merges, peer, UPLOADS_PER_PEER_MAX, reply);
  }

  /** The same on the loop, for changes that are merged already, and wait for no other merge. */
  public void serveMerged(int peer, Supplier<Optional<Message>> reply) {
    serve(merged, peer, UPLOADS_PER_PEER_MAX, reply);
  }

  /** The same for anyone who is no peer. {@code done} hears of no frame if too many wait. */
  public void serveGuest(
      Guest guest, Supplier<Optional<Message>> reply, Consumer<Optional<byte[]>> done) {
    if (!past.add(turnOf(guest), GUESTS_UPLOADS_MAX, framed(reply, done))) {
      done.accept(Optional.empty());
    }
  }

  /** The same for what is not a message. Returns false, and does nothing, if too many wait. */
  public <T> boolean serveGuest(
      Guest guest, Supplier<T> read, ToIntFunction<T> bytes, Consumer<T> done) {
    return past.add(turnOf(guest), GUESTS_UPLOADS_MAX, new Upload<>(read, bytes, done));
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
}
