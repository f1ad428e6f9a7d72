package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tollgate.host.Host;

/** Sends messages, and remembers who has been heard from and who has lied. */
final class Peers {
  /** A moment before every other, from which one can still subtract. */
  static final long LONG_AGO = Long.MIN_VALUE / 4;

  private static final System.Logger LOG = System.getLogger(Peers.class.getName());
  private static final long IGNORE_MICROS = 10_000_000;
  static final int FALSE_SUMS_MAX = 8;

  /** What all peers together may ask of us in a second, though each may have a megabyte. */
  private static final int ALL_REPLY_BYTES_PER_SECOND = 128 << 20;

  private static final int REPLY_OVERHEAD_BYTES = 4 << 10;
  private static final long REPLY_BURST_MICROS = 4_000_000;

  /** A smaller frame holds up no link, however often it is sent. */
  static final int BULKY_BYTES = 16 << 10;

  private final Host host;
  private final Backlogs backlogs;
  private final Counters counters;
  private final int self;
  private final int[] everyone;
  private final int[] nearby;
  private final int[] nearbyReversed;
  private final long[] heardMicros;
  private final long[] blamedMicros;
  private final long[] paidUntilMicros;
  private final int replyBytesPerSecond;
  private final long[] forgivenUntilMicros;
  private final BitSet older = new BitSet();
  private long lastBlamedMicros = LONG_AGO;
  private boolean isMuted;

  Peers(Host host, int self, int size, Groups groups, Counters counters) {
    this.counters = counters;
    this.host = host;
    this.self = self;
    backlogs = new Backlogs(host.loop(), size, this::send);
    everyone = IntStream.range(1, size).map(i -> (self + i) % size).toArray();
    nearby = groups.members(groups.of(self)).stream().filter(i -> i != self).toArray();
    nearbyReversed =
        IntStream.range(0, nearby.length).map(i -> nearby[nearby.length - 1 - i]).toArray();
    heardMicros = new long[size];
    blamedMicros = new long[size];
    Arrays.fill(heardMicros, LONG_AGO);
    Arrays.fill(blamedMicros, LONG_AGO);
    paidUntilMicros = heardMicros.clone();
    forgivenUntilMicros = heardMicros.clone();
    replyBytesPerSecond = Math.max(1 << 20, ALL_REPLY_BYTES_PER_SECOND / size);
  }

  static boolean isBulky(Block.Id block) {
    return block.payloadBytes() >= BULKY_BYTES;
  }

  int self() {
    return self;
  }

  void send(int peer, Message message) {
    send(new int[] {peer}, message);
  }

  /** Sends to each of these that has a link. Nothing is kept for a later one. */
  void send(int[] peers, Message message) {
    send(peers, message.toFrame());
  }

  /**
   * Sends what may have been sent before, and that its receiver can ask for. If it is bulky it does
   * not go behind a backlog, which may hold the last copy, and behind which votes wait.
   */
  void sendAgain(int[] peers, Message message) {
    byte[] frame = message.toFrame();
    IntPredicate isClear = peer -> frame.length < BULKY_BYTES || !backlogs.wasBackedUp(peer);
    send(Arrays.stream(peers).filter(isClear).toArray(), frame);
  }

  void sendAgainToAll(Message message) {
    sendAgain(everyone, message);
  }

  /** Sends the lean form to those behind a backlog, who can ask for the rest. */
  void sendToAll(Message full, Message lean) {
    byte[] fullFrame = full.toFrame();
    byte[] leanFrame = lean.toFrame();
    for (int peer : everyone) {
      send(new int[] {peer}, backlogs.wasBackedUp(peer) ? leanFrame : fullFrame);
    }
  }

  boolean isUnderWay(int peer, long sentMicros) {
    return backlogs.isUnderWay(peer, sentMicros);
  }

  /** Asks a question whose answer will show that the peer {@link #hasReceived} all so far. */
  void askForReceipt(int peer) {
    backlogs.ask(peer);
  }

  boolean hasReceived(int peer, long sentMicros) {
    return backlogs.hasReceived(peer, sentMicros);
  }

  void onAnswer(int peer, Message.Answer answer) {
    backlogs.onAnswer(peer, answer.nonce());
  }

  /** Sends what a peer asked for, at the cost of its share. */
  void reply(int peer, Message message) {
    byte[] frame = message.toFrame();
    long costMicros = (REPLY_OVERHEAD_BYTES + frame.length) * 1_000_000L / replyBytesPerSecond;
    paidUntilMicros[peer] = Math.max(paidUntilMicros[peer], host.loop().nowMicros()) + costMicros;
    send(new int[] {peer}, frame);
  }

  /** Whether a peer has some of its share left. A small request can call for a large reply. */
  boolean mayAsk(int peer) {
    return paidUntilMicros[peer] - host.loop().nowMicros() < REPLY_BURST_MICROS;
  }

  /** Nothing more leaves, not even a vote that waits for its sync. */
  void mute() {
    isMuted = true;
  }

  boolean isMuted() {
    return isMuted;
  }

  private void send(int[] peers, byte[] frame) {
    for (int peer : peers) {
      if (peer != self
          && !isMuted
          && host.network().isLinked(peer)
          && host.network().understands(peer, frame[0])) {
        host.network().send(peer, frame);
        backlogs.onSent(peer, frame.length);
      }
    }
  }

  void sendToAll(Message message) {
    send(everyone, message);
  }

  /** Two relays start from opposite ends of the group, which halves the time to reach it all. */
  void sendToGroup(Message message, int place) {
    send(place == 0 ? nearby : nearbyReversed, message);
  }

  void sendToGroup(Message message, int place, IntPredicate only) {
    send(Arrays.stream(place == 0 ? nearby : nearbyReversed).filter(only).toArray(), message);
  }

  /** Begins with one member, if it is of our group. */
  void sendToGroupFrom(int first, Message message) {
    int start = Math.max(0, Arrays.binarySearch(nearby, first));
    byte[] frame = message.toFrame();
    send(Arrays.copyOfRange(nearby, start, nearby.length), frame);
    send(Arrays.copyOf(nearby, start), frame);
  }

  /** One that we ignore counts as unlinked, so that nothing is left to it or awaited from it. */
  boolean isLinked(int peer) {
    return peer == self || (host.network().isLinked(peer) && !isBlamed(peer));
  }

  /** Someone linked, at random, if there is anyone. It may be ourselves if we are among them. */
  int pick(int[] among) {
    int start = host.random().nextInt(among.length);
    for (int i = 0; i < among.length; i++) {
      int peer = among[(start + i) % among.length];
      if (isLinked(peer)) {
        return peer;
      }
    }
    return among[start];
  }

  int pickAny() {
    return everyone.length == 0 ? self : pick(everyone);
  }

  void onHeard(int peer) {
    heardMicros[peer] = host.loop().nowMicros();
    older.set(peer, !host.network().understands(peer, Message.Nomination.TAG));
  }

  /** Asked of those heard from, since every peer seems old for a moment after its link opens. */
  boolean canAllFollowStandIns() {
    return older.stream().noneMatch(this::isLinked);
  }

  boolean reads(int peer, int tag) {
    return host.network().isLinked(peer) && host.network().understands(peer, tag);
  }

  /** Those of our group who are linked, and do not read a kind of frame. */
  BitSet nearbyWhoLack(int tag) {
    BitSet lacking = new BitSet(0);
    for (int peer : nearby) {
      lacking.set(peer, host.network().isLinked(peer) && !host.network().understands(peer, tag));
    }
    return lacking;
  }

  boolean isHeardSince(int peer, long momentMicros) {
    return peer == self || heardMicros[peer] >= momentMicros;
  }

  /** Ignores for a while a peer that has sent what no honest validator would. */
  void blame(int peer, String offence) {
    if (peer != self && !isBlamed(peer)) {
      LOG.log(Level.WARNING, "ignoring validator {0}, which sent {1}", peer, offence);
      counters.count("peers_ignored");
      lastBlamedMicros = host.loop().nowMicros();
      blamedMicros[peer] = lastBlamedMicros;
    }
  }

  /** An honest relay can pass on a few false sums, before it finds the vote that spoilt them. */
  void blameForSum(int peer) {
    counters.count("false_sums");
    long now = host.loop().nowMicros();
    if (forgivenUntilMicros[peer] - now > FALSE_SUMS_MAX * IGNORE_MICROS) {
      blame(peer, "sums of votes that do not verify");
    } else {
      forgivenUntilMicros[peer] = Math.max(forgivenUntilMicros[peer], now) + IGNORE_MICROS;
    }
  }

  List<Integer> blamed() {
    return host.loop().nowMicros() - lastBlamedMicros >= IGNORE_MICROS
        ? List.of()
        : Arrays.stream(everyone).filter(this::isBlamed).boxed().toList();
  }

  boolean isBlamed(int peer) {
    return blamedMicros[peer] != LONG_AGO
        && host.loop().nowMicros() - blamedMicros[peer] < IGNORE_MICROS;
  }
}
