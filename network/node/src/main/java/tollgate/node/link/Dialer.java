package tollgate.node.link;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tollgate.host.Loop;
import tollgate.validator.pace.Allowance;

/**
 * Decides when to dial whom. It paces the handshakes, so that a validator that starts among a
 * thousand others still has time to vote. It is silent while every link is up, and its rate does
 * not grow with the number of peers that are down.
 */
final class Dialer {
  static final long TICK_MICROS = 10_000;
  static final int DIALS_PER_TICK_MAX = 8;
  static final long RETRY_MICROS_MIN = 100_000;
  static final long RETRY_MICROS_MAX = 1_600_000;

  /** Only so many dials are under way at once, so the pace follows what both sides can do. */
  static final int YOUNG_DIALS_MAX = 64;

  /** An older dial goes on but is not counted, so that silent peers cannot hold up the rest. */
  static final long YOUNG_MICROS = 1_000_000;

  /** The pace after failures, to all peers together. A peer that comes back dials us itself. */
  static final int RETRIES_PER_SECOND = 20;

  /** A dial that works is a sign that a partition has healed, and lets more follow at once. */
  private static final int RETRIES_PER_SUCCESS = 4;

  private static final long NEVER = Long.MAX_VALUE;

  /** The side that is not the pair's caller waits this much longer, so that few dials cross. */
  static final long DEFERENCE_MICROS = 1_500_000;

  /** The links as the dialer sees them. */
  interface Links {
    boolean isLinked(int peer);

    /** Starts a dial, which must later end in {@link Dialer#onDialEnded}. */
    void dial(int peer);
  }

  private record Turn(long dueMicros, int peer) {}

  private static final Comparator<Turn> SOONEST_FIRST = Comparator.comparingLong(Turn::dueMicros);

  private final Loop loop;
  private final RandomGenerator random;
  private final Links links;
  private final int self;
  private final long[] retryMicros;
  private final Queue<Turn> firstTries = new PriorityQueue<>(SOONEST_FIRST);
  private final Queue<Turn> retries = new PriorityQueue<>(SOONEST_FIRST);
  private final Allowance retryAllowance;

  /** The dials that are counted, each with the moment at which it no longer is. */
  private final Queue<Turn> young = new ArrayDeque<>();

  /** Peers that have a turn coming, or a dial under way. */
  private final BitSet pending = new BitSet();

  private long tickMicros = NEVER;

  Dialer(Loop loop, RandomGenerator random, Links links, int self, int size) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.self = self;
    this.retryMicros = new long[size];
    retryAllowance = new Allowance(RETRIES_PER_SECOND, YOUNG_DIALS_MAX, loop.nowMicros());
  }

  /** Which of a pair dials first. Each validator is the caller of about half of its links. */
  static boolean isCaller(int member, int other) {
    return (member < other) == ((member + other) % 2 == 0);
  }

  /** Dials these in random order, those for whom we are the caller first. */
  void start(IntStream peers) {
    peers.forEach(
        peer -> {
          long deferenceMicros = isCaller(self, peer) ? 0 : TICK_MICROS;
          enqueue(peer, random.nextLong(TICK_MICROS) + deferenceMicros, firstTries);
        });
    scheduleTick();
  }

  /** A dial gave a link, or failed. */
  void onDialEnded(int peer) {
    pending.clear(peer);
    young.removeIf(dial -> dial.peer() == peer);
    if (links.isLinked(peer)) {
      retryAllowance.spend(-RETRIES_PER_SUCCESS, loop.nowMicros());
    } else {
      retry(peer, retries);
    }
    scheduleTick();
  }

  /** A link broke. One that lasted resets the back-off, and one that keeps breaking does not. */
  void onUnlinked(int peer, long lastedMicros) {
    if (lastedMicros > RETRY_MICROS_MAX) {
      retryMicros[peer] = 0;
    }
    if (!pending.get(peer)) {
      retry(peer, firstTries);
      scheduleTick();
    }
  }

  private void retry(int peer, Queue<Turn> queue) {
    long wait = Math.clamp(2 * retryMicros[peer], RETRY_MICROS_MIN, RETRY_MICROS_MAX);
    retryMicros[peer] = wait;
    long deferenceMicros = isCaller(self, peer) ? 0 : DEFERENCE_MICROS;
    enqueue(peer, random.nextLong(wait / 2, wait) + deferenceMicros, queue);
  }

  private void enqueue(int peer, long delayMicros, Queue<Turn> queue) {
    pending.set(peer);
    queue.add(new Turn(loop.nowMicros() + delayMicros, peer));
  }

  private void scheduleTick() {
    long now = loop.nowMicros();
    long retryDue = Math.max(dueMicros(retries), now + retryAllowance.waitMicros(1, now));
    long due = Math.max(Math.min(dueMicros(firstTries), retryDue), now + TICK_MICROS);
    if (due < tickMicros) {
      tickMicros = due;
      loop.after(due - now, () -> tick(due));
    }
  }

  private void tick(long dueMicros) {
    if (dueMicros != tickMicros) {
      return; // An earlier tick took this one's place.
    }
    tickMicros = NEVER;
    long now = loop.nowMicros();
    young.removeIf(dial -> dial.dueMicros() <= now);
    int youngMax = Math.min(young.size() + DIALS_PER_TICK_MAX, YOUNG_DIALS_MAX);
    while (young.size() < youngMax) {
      if (isDue(firstTries, now)) {
        dial(firstTries.remove().peer());
      } else if (isDue(retries, now) && retryAllowance.trySpend(1, now)) {
        dial(retries.remove().peer());
      } else {
        break;
      }
    }
    scheduleTick();
  }

  private void dial(int peer) {
    young.add(new Turn(loop.nowMicros() + YOUNG_MICROS, peer));
    links.dial(peer);
  }

  /** Whether a queue's next turn has come, once those of peers who dialed us are dropped. */
  private boolean isDue(Queue<Turn> queue, long nowMicros) {
    while (dueMicros(queue) <= nowMicros && links.isLinked(queue.element().peer())) {
      pending.clear(queue.remove().peer());
    }
    return dueMicros(queue) <= nowMicros;
  }

  private static long dueMicros(Queue<Turn> queue) {
    return queue.isEmpty() ? NEVER : queue.element().dueMicros();
  }
}
