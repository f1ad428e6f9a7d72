package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.stream.IntStream;
import tollgate.host.Host;

/** Sends messages, and remembers who has been heard from and who has lied. */
final class Peers {
  /** A moment before every other, from which one can still subtract. */
  static final long LONG_AGO = Long.MIN_VALUE / 4;

  private static final System.Logger LOG = System.getLogger(Peers.class.getName());
  private static final long IGNORE_MICROS = 10_000_000;

  private final Host host;
  private final int self;
  private final int[] everyone;
  private final int[] nearby;
  private final int[] nearbyReversed;
  private final long[] heardMicros;
  private final long[] blamedMicros;

  Peers(Host host, int self, int size, Groups groups) {
    this.host = host;
    this.self = self;
    everyone = IntStream.range(1, size).map(i -> (self + i) % size).toArray();
    nearby = groups.members(groups.of(self)).stream().filter(i -> i != self).toArray();
    nearbyReversed =
        IntStream.range(0, nearby.length).map(i -> nearby[nearby.length - 1 - i]).toArray();
    heardMicros = new long[size];
    blamedMicros = new long[size];
    Arrays.fill(heardMicros, LONG_AGO);
    Arrays.fill(blamedMicros, LONG_AGO);
  }

  int self() {
    return self;
  }

  void send(int peer, Message message) {
    send(new int[] {peer}, message);
  }

  /** Sends to each of these but ourselves. */
  void send(int[] peers, Message message) {
    byte[] frame = message.toFrame();
    for (int peer : peers) {
      if (peer != self) {
        host.network().send(peer, frame);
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

  boolean isLinked(int peer) {
    return peer == self || host.network().isLinked(peer);
  }

  /** Someone linked, at random, if there is anyone. It may be ourselves if we are among them. */
  int pick(int[] among) {
    int start = host.random().nextInt(among.length);
    for (int i = 0; i < among.length; i++) {
      int peer = among[(start + i) % among.length];
      if (isLinked(peer) && !isBlamed(peer)) {
        return peer;
      }
    }
    return among[start];
  }

  int pickAny() {
    return everyone.length == 0 ? self : pick(everyone);
  }

  int pickNearby() {
    return nearby.length == 0 ? pickAny() : pick(nearby);
  }

  void onHeard(int peer) {
    heardMicros[peer] = host.loop().nowMicros();
  }

  boolean isHeardSince(int peer, long momentMicros) {
    return peer == self || heardMicros[peer] >= momentMicros;
  }

  /** Ignores for a while a peer that has sent what no honest validator would. */
  void blame(int peer, String offence) {
    if (peer != self && !isBlamed(peer)) {
      LOG.log(Level.WARNING, "ignoring validator {0}, which sent {1}", peer, offence);
      blamedMicros[peer] = host.loop().nowMicros();
    }
  }

  boolean isBlamed(int peer) {
    return host.loop().nowMicros() - blamedMicros[peer] < IGNORE_MICROS;
  }
}
