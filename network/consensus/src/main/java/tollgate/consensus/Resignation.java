package tollgate.consensus;

import java.util.HashMap;
import java.util.Map;
import tollgate.consensus.Message.Decline;

/**
 * Ends our own term early when it cannot go on. Those who vote to skip it cast no other vote, and
 * the rest would only find that out by their timeouts.
 */
final class Resignation {
  private static final long REPEAT_MICROS = 200_000;

  private final Context context;
  private final Certificates certificates;
  private final Patience patience;
  private final Map<Integer, Long> skippedViews = new HashMap<>();
  private long declinedMicros = Peers.LONG_AGO;

  Resignation(Context context, Certificates certificates, Patience patience) {
    this.context = context;
    this.certificates = certificates;
    this.patience = patience;
  }

  /** Takes a member's word that it has voted to skip a view. */
  void onSkip(int member, long view) {
    if (context.terms().termOf(view) == term() && isLeading()) {
      skippedViews.put(member, view);
    }
  }

  /** Whether too few may still vote: for certain, or to judge by how long nothing is final. */
  boolean isTermLost() {
    skippedViews
        .values()
        .removeIf(
            view -> view <= certificates.finalView() || context.terms().termOf(view) < term());
    return skippedViews.size() > context.committee().size() - context.committee().quorum()
        || (!skippedViews.isEmpty() && patience.isOverdue());
  }

  /** Tells everyone to skip the term, if it is ours. */
  void announce() {
    if (isLeading() && context.microsSince(declinedMicros) > context.forCommittee(REPEAT_MICROS)) {
      declinedMicros = context.nowMicros();
      context.peers().sendToAll(new Decline(term()));
      patience.onDecline(context.self(), term());
    }
  }

  private boolean isLeading() {
    return context.terms().leaderOfTerm(term()) == context.self();
  }

  private long term() {
    return context.terms().termOf(certificates.currentView());
  }
}
