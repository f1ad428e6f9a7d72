package tollgate.consensus;

import java.util.BitSet;

/**
 * Finds out whether the leader has had its chance to take a block of ours. Our own clock cannot
 * tell: if we are slow, the block leaves late, we hear of cuts late, and we come to them late. So
 * we ask questions, which are at least as slow as we are.
 *
 * <ol>
 *   <li>A question follows the block, to the leader and to a few others. Links keep their order, so
 *       the answers show that the block has come, or at least has left us.
 *   <li>A round trip later, a second question follows. Its answers bring their senders'
 *       certificates. So our current view is then one that was still open well after that, however
 *       far behind we were.
 *   <li>Once that view's cut is final and delivered, we have seen all that the leader did with its
 *       chance. Until then nothing is held against it.
 * </ol>
 *
 * <p>A leader that censors cannot hold this up. The others' answers do without its own, we ask more
 * of them until enough have answered, and it must finalize cuts to stay in office. Liars who answer
 * falsely can at worst bring back an objection that we would have raised with no inquiry. This only
 * puts objections off, so safety is untouched.
 */
final class Inquiry {
  private static final int ASKED_AT_ONCE = 8;

  /** More than can all be neighbours, as a rule, and no more than liars must leave us. */
  private static final int ANSWERS_MAX = 3;

  private static final long NONE = Long.MAX_VALUE;

  private final Context context;
  private final Order order;
  private final BitSet asked = new BitSet();
  private long askedMicros = Peers.LONG_AGO;
  private long askedBeforeMicros = Peers.LONG_AGO;
  private long dueMicros = Peers.LONG_AGO;
  private long awaitedView = NONE;
  private long awaitedChanceMicros;
  private long chanceMicros = Peers.LONG_AGO;

  Inquiry(Context context, Order order) {
    this.context = context;
    this.order = order;
  }

  /** The leader has had its chance with all that we had sent it by this moment. */
  long chanceMicros() {
    return chanceMicros;
  }

  /** Takes whether a block that the leader was sent is late. If not, nothing is asked. */
  void onTick(boolean isAnyLate) {
    int leader = context.terms().leaderOf(order.certificates().currentView());
    if (order.chain().delivered().cut().view() >= awaitedView) {
      chanceMicros = awaitedChanceMicros;
      awaitedView = NONE;
    }
    if (!asked.isEmpty() && isAnswered(leader)) {
      onAnswered();
    } else if (isAnyLate && leader != context.self() && context.nowMicros() >= dueMicros) {
      ask(leader);
    }
  }

  private void ask(int leader) {
    askedMicros = asked.isEmpty() ? context.nowMicros() : askedMicros;
    dueMicros = context.nowMicros() + 2 * RoundTrips.USUAL_MICROS;
    BitSet drawn = new BitSet();
    drawn.set(leader);
    for (int i = 0; i < ASKED_AT_ONCE; i++) {
      drawn.set(context.peers().pickAny());
    }
    drawn.stream().forEach(context.peers()::askForReceipt);
    asked.or(drawn);
  }

  private boolean isAnswered(int leader) {
    return context.peers().hasReceived(leader, askedMicros)
        || asked.stream().filter(peer -> context.peers().hasReceived(peer, askedMicros)).count()
            >= Math.min(ANSWERS_MAX, context.committee().faultsMax() + 1);
  }

  private void onAnswered() {
    // A later view would put the end off for ever, for one who always trails.
    if (awaitedView == NONE && askedBeforeMicros > chanceMicros) {
      awaitedView = order.certificates().currentView();
      awaitedChanceMicros = askedBeforeMicros;
    }
    askedBeforeMicros = askedMicros;
    asked.clear();
    dueMicros = context.nowMicros() + context.pace().stretch(RoundTrips.USUAL_MICROS);
  }
}
