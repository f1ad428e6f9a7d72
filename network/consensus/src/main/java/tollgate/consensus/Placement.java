package tollgate.consensus;

import java.util.Arrays;
import java.util.OptionalLong;
import tollgate.crypto.Committee;

/**
 * Whether we are so far from the rest, or so slow, that others should lead. Only a leader acts on
 * it, by giving up its own term, so nothing needs agreeing.
 */
final class Placement {
  /** Lets a least round trip follow a route that has grown longer. */
  private static final long AGEING_MICROS = 500;

  private static final long REPORT_LIFE_MICROS = 10_000_000;
  private static final double MARGIN = 1.2;
  private static final long MARGIN_MICROS = 10_000;

  /** The least of fewer round trips may be all jitter, as when an epoch starts on cold caches. */
  private static final int ROUND_TRIPS_MIN = 10;

  private static final double LAG_MARGIN = 2;
  private static final int SMOOTHING_TICKS = 25;

  /** Longer than a collection, or than a new leader takes to compile its code. */
  private static final long SLOW_MICROS = 3_000_000;

  private static final long PACING_MICROS = 250_000;
  private static final long UNKNOWN = Long.MAX_VALUE / Committee.SIZE_MAX;

  private final Context context;

  /** The least to each group, which liars cannot raise while it has an honest member. */
  private final long[] roundTripsMicros;

  private final Reports reaches;
  private final Reports lags;
  private long roundTrips;
  private long tickLateMicros;
  private long quickMicros;
  private long pacedMicros = Peers.LONG_AGO;

  /** What each peer has lately said of itself. */
  private final class Reports {
    final long[] micros = new long[context.committee().size()];
    final long[] heardMicros = new long[micros.length];

    Reports() {
      Arrays.fill(heardMicros, Peers.LONG_AGO);
    }

    void add(int peer, long reported) {
      micros[peer] = Math.min(reported, UNKNOWN);
      heardMicros[peer] = context.nowMicros();
    }

    boolean isKnown(int peer) {
      return context.microsSince(heardMicros[peer]) < REPORT_LIFE_MICROS
          && context.peers().isLinked(peer);
    }

    /** It takes over two-fifths, so some are honest, truly better, and keep their terms. */
    boolean haveManyUnder(double boundMicros) {
      long better = 0;
      for (int peer = 0; peer < micros.length && boundMicros > 0; peer++) {
        better += micros[peer] < boundMicros && isKnown(peer) ? 1 : 0;
      }
      return 5 * better > 2L * micros.length;
    }
  }

  Placement(Context context) {
    this.context = context;
    roundTripsMicros = new long[context.groups().count()];
    Arrays.fill(roundTripsMicros, UNKNOWN);
    if (context.groups().members(context.ownGroup()).cardinality() == 1) {
      roundTripsMicros[context.ownGroup()] = 0;
    }
    reaches = new Reports();
    lags = new Reports();
    quickMicros = context.nowMicros();
  }

  void onRoundTrip(int peer, long micros) {
    int group = context.groups().of(peer);
    roundTrips++;
    roundTripsMicros[group] = Math.min(micros, roundTripsMicros[group] + AGEING_MICROS);
  }

  /** The least that has lately been timed to a member's group. */
  OptionalLong roundTripMicros(int member) {
    long micros = member == context.self() ? 0 : roundTripsMicros[context.groups().of(member)];
    return micros == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(micros);
  }

  void onReport(int peer, long reachMicros) {
    reaches.add(peer, reachMicros);
  }

  void onLag(int peer, long lagMicros) {
    lags.add(peer, lagMicros);
  }

  /** Takes how late a timer has run. */
  void onTick(long lateMicros) {
    tickLateMicros += (Math.max(0, lateMicros) - tickLateMicros) / SMOOTHING_TICKS;
    if (!isSlow(lagMicros())) {
      quickMicros = context.nowMicros();
    }
    if (context.microsSince(pacedMicros) > PACING_MICROS) {
      pacedMicros = context.nowMicros();
      context.pace().onQuorumLag(quorumLagMicros());
    }
  }

  /** Liars can raise it no more than by voting late, and lower it only for the slowest third. */
  private OptionalLong quorumLagMicros() {
    long[] known = new long[lags.micros.length];
    int count = 0;
    for (int member = 0; member < known.length; member++) {
      if (member == context.self() || lags.isKnown(member)) {
        known[count++] = member == context.self() ? lagMicros() : lags.micros[member];
      }
    }
    Arrays.sort(known, 0, count);
    int quorum = context.committee().quorum();
    return count < quorum ? OptionalLong.empty() : OptionalLong.of(known[quorum - 1]);
  }

  /** What our leading would add to a wait: our loop's queue, and half a cut of our slower pace. */
  long lagMicros() {
    long cutMicros = context.tuning().cutMicros();
    return tickLateMicros + (context.pace().stretch(cutMicros) - cutMicros) / 2;
  }

  /** The round trip within which we reach nearly everyone, once we have timed every group. */
  OptionalLong reachMicros() {
    long reachMicros = UNKNOWN;
    for (long micros : roundTripsMicros) {
      if (micros == UNKNOWN) {
        return OptionalLong.empty();
      }
      if (micros < reachMicros && membersWithin(micros) > context.committee().size() * 9L / 10) {
        reachMicros = micros;
      }
    }
    return OptionalLong.of(reachMicros);
  }

  private int membersWithin(long micros) {
    int members = 0;
    for (int group = 0; group < roundTripsMicros.length; group++) {
      members +=
          roundTripsMicros[group] <= micros ? context.groups().members(group).cardinality() : 0;
    }
    return members;
  }

  boolean shouldOthersLead() {
    return context.microsSince(quickMicros) > SLOW_MICROS
        || (roundTrips >= ROUND_TRIPS_MIN && isFar(reachMicros().orElse(0)));
  }

  /** The same as far as we can tell without asking everyone, as a leader does. */
  boolean seemsFar() {
    double boundMicros = (reachMicros().orElse(0) - MARGIN_MICROS) / MARGIN;
    long[] heard = Arrays.stream(reaches.micros).filter(micros -> micros > 0).toArray();
    return roundTrips >= ROUND_TRIPS_MIN
        && 5 * Arrays.stream(heard).filter(micros -> micros < boundMicros).count()
            > 2L * heard.length;
  }

  /** Whether, by its own word, a peer would keep a term. */
  boolean isWellPlaced(int peer) {
    return reaches.isKnown(peer) && !isFar(reaches.micros[peer]) && !isSlow(lags.micros[peer]);
  }

  private boolean isFar(long reachMicros) {
    return reaches.haveManyUnder((reachMicros - MARGIN_MICROS) / MARGIN);
  }

  private boolean isSlow(long lagMicros) {
    return lagMicros > MARGIN_MICROS
        && lags.haveManyUnder((lagMicros - MARGIN_MICROS) / LAG_MARGIN);
  }
}
