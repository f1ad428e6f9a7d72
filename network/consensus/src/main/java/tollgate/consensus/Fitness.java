package tollgate.consensus;

import java.util.Optional;

/**
 * Says whether others can rely on us to lead, relay and bundle. One that comes back from a cut-off,
 * a pause or a restart hears the present long before it has run the past, and before all its links
 * are up. This bears on speed only.
 */
final class Fitness {
  private static final int BEHIND_CUTS = 16;

  /** A leader that keeps its cuts from us cannot leave us so far behind. */
  private static final int FAR_BEHIND_CUTS = 100;

  /** How long after catching up a missing link may still be our own doing. */
  private static final long RELINK_MICROS = 5_000_000;

  private static final long TOUCH_MICROS = 2_000_000;

  private final Context context;
  private final Order order;
  private final Application application;
  private long behindMicros = Peers.LONG_AGO;
  private long trailedMicros = Peers.LONG_AGO;
  private long newsMicros = Peers.LONG_AGO;
  private long backInTouchMicros = Peers.LONG_AGO;

  Fitness(Context context, Order order, Application application) {
    this.context = context;
    this.order = order;
    this.application = application;
  }

  boolean isFit() {
    if (isBehind()) {
      behindMicros = context.nowMicros();
      return false;
    }
    return !wasBehindLately() || isLinkedToAllPresent();
  }

  /**
   * A leap makes a slow validator fit for a moment. It goes on voting as any other, since rounds
   * would be longer without it, but others should not wait for it to lead or relay.
   */
  boolean hasTrailedLately() {
    trailedMicros = application.isTrailing() ? context.nowMicros() : trailedMicros;
    return context.microsSince(trailedMicros) <= RELINK_MICROS;
  }

  boolean wasBehindLately() {
    return context.microsSince(behindMicros) <= RELINK_MICROS;
  }

  /** Whether we have followed the network for a while, if only a few seconds behind it. */
  boolean hasKeptUp() {
    long behindCuts = order.certificates().certifiedHeight() - application.executedHeight();
    return behindCuts <= FAR_BEHIND_CUTS && context.microsSince(backInTouchMicros) > RELINK_MICROS;
  }

  void onNews() {
    if (!isInTouch() && newsMicros != Peers.LONG_AGO) {
      backInTouchMicros = context.nowMicros();
    }
    newsMicros = context.nowMicros();
  }

  /** Whether a certificate has come lately. If not, we may be far behind and not know it. */
  boolean isInTouch() {
    return context.microsSince(newsMicros) < TOUCH_MICROS;
  }

  /** Measured against what a quorum has done, so a slow network makes no one unfit. */
  private boolean isBehind() {
    Certificates certificates = order.certificates();
    Chain chain = order.chain();
    Cut.Link newest = certificates.newestNotarized();
    return certificates.certifiedHeight() - application.executedHeight() > BEHIND_CUTS
        || (newest != null
            && newest.view() - chain.tip().cut().view() > BEHIND_CUTS
            && Optional.ofNullable(chain.get(newest)).flatMap(chain::pathTo).isEmpty());
  }

  private boolean isLinkedToAllPresent() {
    return order.chain().tip().cut().content().present().stream()
        .filter(member -> member < context.committee().size())
        .allMatch(context.peers()::isLinked);
  }
}
