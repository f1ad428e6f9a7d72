package tollgate.consensus;

import java.util.HashMap;
import java.util.Map;
import tollgate.consensus.Message.Ask;

/**
 * While terms fail, asks the next few leaders whether they are up. The link to one that is paused
 * or cut off looks sound, so each would otherwise cost a timeout of its own.
 */
final class RollCall {
  /** The last of these has four rounds of votes in which to answer. */
  private static final int LEADERS = 4;

  private final Context context;
  private final Map<Integer, Long> firstAskedMicros = new HashMap<>();

  RollCall(Context context) {
    this.context = context;
  }

  /** Asks those who lead after a term, and have not yet answered. */
  void callAfter(long term) {
    for (int i = 1; i <= LEADERS; i++) {
      int leader = context.terms().leaderOfTerm(term + i);
      firstAskedMicros.putIfAbsent(leader, context.nowMicros());
      if (isUnanswered(leader, 0)) {
        context.peers().send(leader, new Ask(0, false));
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
