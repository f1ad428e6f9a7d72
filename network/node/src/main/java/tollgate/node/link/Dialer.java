package tollgate.node.link;

import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tollgate.host.Loop;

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
  private final DialPace pace;
  private final long[] dialedMicros;

  /** Peers that have a turn coming, or a dial under way. */
  private final BitSet pending = new BitSet();

  private long tickMicros = NEVER;

  Dialer(Loop loop, RandomGenerator random, DialPace pace, Links links, int self, int size) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.self = self;
    this.retryMicros = new long[size];
    this.dialedMicros = new long[size];
    this.pace = pace;
  }

  /** Which of a pair dials first. Each validator is the caller of about half of its links. */
  static boolean isCaller(int member, int other) {
    return (member < other) == ((member + other) % 2 == 0);
  }

  /**
   * Dials these in random order, those for whom we are the caller first. Voting begins while a
   * third of the links are missing, so near peers, who relay our votes, come early. Some far ones
   * come among them, or a silent region would keep the window from growing.
   */
  void start(IntStream peers, IntPredicate isNear) {
    peers.forEach(
        peer -> {
          long spreadMicros = isNear.test(peer) ? TICK_MICROS / 2 : TICK_MICROS;
          long deferenceMicros = isCaller(self, peer) ? 0 : TICK_MICROS;
          enqueue(peer, random.nextLong(spreadMicros) + deferenceMicros, firstTries);
        });
    scheduleTick();
  }

  /** A dial gave a link, or failed. */
  void onDialEnded(int peer) {
    pending.clear(peer);
    pace.onEnded(dialedMicros[peer], links.isLinked(peer));
    if (!links.isLinked(peer)) {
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
    // One that is back from an old backup does not know us, and must hear of us before it votes.
    long deferenceMicros = isCaller(self, peer) || wait == RETRY_MICROS_MAX ? 0 : DEFERENCE_MICROS;
    enqueue(peer, random.nextLong(wait / 2, wait) + deferenceMicros, queue);
  }

  private void enqueue(int peer, long delayMicros, Queue<Turn> queue) {
    pending.set(peer);
    queue.add(new Turn(loop.nowMicros() + delayMicros, peer));
  }

  private void scheduleTick() {
    long now = loop.nowMicros();
    long retryDue = Math.max(dueMicros(retries), now + pace.microsToRetry());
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
    for (int dials = 0; dials < DIALS_PER_TICK_MAX && pace.hasRoom(); dials++) {
      if (isDue(firstTries, now)) {
        dial(firstTries.remove().peer());
      } else if (isDue(retries, now) && pace.takeRetry()) {
        dial(retries.remove().peer());
      } else {
        break;
      }
    }
    scheduleTick();
  }

  private void dial(int peer) {
    dialedMicros[peer] = pace.onStarted();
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
