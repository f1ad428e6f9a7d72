package tollgate.consensus;

import java.util.Arrays;
import java.util.function.BiConsumer;
import tollgate.consensus.Message.Ask;
import tollgate.host.Loop;

/**
 * Says whether what we have sent to a peer is still on its way. Only the peer can tell, since the
 * kernel and the network each hold megabytes. So a <i>marker</i> follows every so many bytes: a
 * question, whose answer shows that all before it has come.
 */
final class Backlogs {
  private static final int MARKED_BYTES = 128 << 10;

  /** Two of the widest round trips. */
  private static final long PROMPT_MICROS = 500_000;

  private static final long THIN_MICROS_MAX = 10_000_000;

  /** A marker's nonce counts down from here with the time, far below those of probes. */
  private static final long FIRST_NONCE = -(1L << 62);

  private static final long NONE = Long.MAX_VALUE / 2;

  private final Loop loop;
  private final BiConsumer<Integer, Ask> asker;
  private final long startMicros;
  private final int[] unmarkedBytes;
  private final long[] markedMicros;
  private final long[] askedMicros;
  private final long[] thinUntilMicros;
  private final long[] arrivedUntilMicros;
  private final long[] unansweredSinceMicros;

  Backlogs(Loop loop, int size, BiConsumer<Integer, Ask> asker) {
    this.loop = loop;
    this.asker = asker;
    startMicros = loop.nowMicros();
    unmarkedBytes = new int[size];
    markedMicros = new long[size];
    askedMicros = new long[size];
    unansweredSinceMicros = new long[size];
    thinUntilMicros = new long[size];
    Arrays.fill(thinUntilMicros, Peers.LONG_AGO);
    arrivedUntilMicros = thinUntilMicros.clone();
    Arrays.fill(unansweredSinceMicros, NONE);
  }

  void onSent(int peer, int bytes) {
    unmarkedBytes[peer] += bytes;
    if (unmarkedBytes[peer] >= MARKED_BYTES) {
      unmarkedBytes[peer] = 0;
      markedMicros[peer] = loop.nowMicros();
      unansweredSinceMicros[peer] = Math.min(unansweredSinceMicros[peer], markedMicros[peer]);
      ask(peer);
    }
  }

  /** Takes the nonce of any answer. */
  void onAnswer(int peer, long nonce) {
    if (nonce <= FIRST_NONCE && nonce >= nonceAt(askedMicros[peer])) {
      long sentMicros = startMicros + FIRST_NONCE - nonce;
      unansweredSinceMicros[peer] = sentMicros >= markedMicros[peer] ? NONE : sentMicros;
      arrivedUntilMicros[peer] = sentMicros;
      long tookMicros = Math.min(THIN_MICROS_MAX, loop.nowMicros() - sentMicros);
      if (tookMicros > PROMPT_MICROS) {
        thinUntilMicros[peer] = Math.max(thinUntilMicros[peer], loop.nowMicros() + tookMicros);
      }
    }
  }

  /** If so it asks again, in case the marker was lost with its link. */
  private boolean isBackedUp(int peer) {
    boolean isLate = loop.nowMicros() - unansweredSinceMicros[peer] > PROMPT_MICROS;
    if (isLate && loop.nowMicros() - askedMicros[peer] > PROMPT_MICROS) {
      ask(peer);
    }
    return isLate;
  }

  /** The same, or it was so until lately, and what has just come has had no time to take effect. */
  boolean wasBackedUp(int peer) {
    return isBackedUp(peer) || loop.nowMicros() < thinUntilMicros[peer];
  }

  /** Whether what we sent at a moment is still held up, by a marker that is unanswered. */
  boolean isUnderWay(int peer, long sentMicros) {
    return sentMicros > arrivedUntilMicros[peer]
        && (isBackedUp(peer) || (wasBackedUp(peer) && sentMicros <= markedMicros[peer]));
  }

  /** Whether an answer has shown that all has come which we sent by a moment. */
  boolean hasReceived(int peer, long sentMicros) {
    return arrivedUntilMicros[peer] >= sentMicros;
  }

  /** Sends a marker now. */
  void ask(int peer) {
    askedMicros[peer] = loop.nowMicros();
    asker.accept(peer, new Ask(nonceAt(askedMicros[peer]), /* isJoining= */ false));
  }

  private long nonceAt(long momentMicros) {
    return FIRST_NONCE - (momentMicros - startMicros);
  }
}
