package tollgate.node.link;

import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import tollgate.host.Loop;

/**
 * Decides when to dial whom. It paces the handshakes, so that a validator that starts among a
 * thousand others still has time to vote, and it is silent while every link is up.
 */
final class Dialer {
  static final long TICK_MICROS = 10_000;
  static final int DIALS_PER_TICK_MAX = 8;
  static final long RETRY_MICROS_MIN = 100_000;
  static final long RETRY_MICROS_MAX = 1_600_000;

  /** The side that is not the pair's caller waits this much longer, so that few dials cross. */
  static final long DEFERENCE_MICROS = 1_500_000;

  /** The links as the dialer sees them. */
  interface Links {
    boolean isLinked(int peer);

    /** Whether there is room for one more handshake. */
    boolean canDial();

    /** Starts a dial, which must end in {@link Dialer#onDialEnded}. */
    void dial(int peer);
  }

  private record Turn(long dueMicros, int peer) {}

  private final Loop loop;
  private final RandomGenerator random;
  private final Links links;
  private final int self;
  private final long[] retryMicros;
  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::dueMicros));

  /** Peers that have a turn coming, or a dial under way. */
  private final BitSet pending = new BitSet();

  private long tickMicros = Long.MAX_VALUE;

  Dialer(Loop loop, RandomGenerator random, Links links, int self, int size) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.self = self;
    this.retryMicros = new long[size];
  }

  /** Which of a pair dials first. Each validator is the caller of about half of its links. */
  static boolean isCaller(int member, int other) {
    return (member < other) == ((member + other) % 2 == 0);
  }

  /** Dials everyone in random order, those for whom we are the caller first. */
  void start() {
    for (int peer = 0; peer < retryMicros.length; peer++) {
      if (peer != self) {
        enqueue(peer, random.nextLong(TICK_MICROS) + (isCaller(self, peer) ? 0 : TICK_MICROS));
      }
    }
  }

  /** A dial gave a link, or failed. */
  void onDialEnded(int peer) {
    pending.clear(peer);
    if (!links.isLinked(peer)) {
      retry(peer);
    }
  }

  /** A link broke. One that lasted resets the back-off, and one that keeps breaking does not. */
  void onUnlinked(int peer, long lastedMicros) {
    if (lastedMicros > RETRY_MICROS_MAX) {
      retryMicros[peer] = 0;
    }
    if (!pending.get(peer)) {
      retry(peer);
    }
  }

  private void retry(int peer) {
    long wait = Math.clamp(2 * retryMicros[peer], RETRY_MICROS_MIN, RETRY_MICROS_MAX);
    retryMicros[peer] = wait;
    enqueue(peer, random.nextLong(wait / 2, wait) + (isCaller(self, peer) ? 0 : DEFERENCE_MICROS));
  }

  private void enqueue(int peer, long delayMicros) {
    pending.set(peer);
    turns.add(new Turn(loop.nowMicros() + delayMicros, peer));
    scheduleTick();
  }

  private void scheduleTick() {
    Turn next = turns.peek();
    if (next == null) {
      return;
    }
    long now = loop.nowMicros();
    long due = Math.max(next.dueMicros(), now + TICK_MICROS);
    if (due < tickMicros) {
      tickMicros = due;
      loop.after(due - now, () -> tick(due));
    }
  }

  private void tick(long dueMicros) {
    if (dueMicros != tickMicros) {
      return; // An earlier tick took this one's place.
    }
    tickMicros = Long.MAX_VALUE;
    int dials = 0;
    while (dials < DIALS_PER_TICK_MAX && links.canDial() && isTurnDue()) {
      int peer = turns.remove().peer();
      if (links.isLinked(peer)) {
        pending.clear(peer);
      } else {
        links.dial(peer);
        dials++;
      }
    }
    scheduleTick();
  }

  private boolean isTurnDue() {
    Turn next = turns.peek();
    return next != null && next.dueMicros() <= loop.nowMicros();
  }
}
