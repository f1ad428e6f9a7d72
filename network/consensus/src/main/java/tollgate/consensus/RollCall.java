package tollgate.consensus;

import java.util.HashMap;
import java.util.Map;
import tollgate.consensus.Message.Ask;

/**
 * When cuts stop, asks the leader and the next few whether they are up. The link to one that is
 * paused or cut off looks sound, so each would otherwise cost a timeout of its own.
 */
final class RollCall {
  /** The last of these has four rounds of votes in which to answer. */
  private static final int LEADERS = 5;

  private static final long REPEAT_MICROS = 400_000;

  private final Context context;
  private final Map<Integer, Long> firstAskedMicros = new HashMap<>();
  private long calledTerm;
  private long calledMicros = Peers.LONG_AGO;

  RollCall(Context context) {
    this.context = context;
  }

  /** Asks those who lead from a term on and have not answered, unless we have only just done so. */
  void callFrom(long term) {
    if (term == calledTerm && context.microsSince(calledMicros) < REPEAT_MICROS) {
      return;
    }
    calledTerm = term;
    calledMicros = context.nowMicros();
    for (int i = 0; i < LEADERS; i++) {
      int leader = context.terms().leaderOfTerm(term + i);
      firstAskedMicros.putIfAbsent(leader, calledMicros);
      if (isUnanswered(leader, 0)) {
        context.peers().send(leader, Ask.NEWS);
      }
    }
  }

  /** Whether a peer was asked at least this long ago, and has said nothing since. */
  boolean isUnanswered(int peer, long waitMicros) {
    Long askedMicros = firstAskedMicros.get(peer);
    return askedMicros != null
        && context.microsSince(askedMicros) >= waitMicros
        && !context.peers().isHeardSince(peer, askedMicros);
  }

  void end() {
    firstAskedMicros.clear();
  }
}
