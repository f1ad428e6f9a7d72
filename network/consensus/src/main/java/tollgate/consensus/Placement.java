package tollgate.consensus;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import tollgate.crypto.Committee;

/**
 * Whether we lie so far from the rest that others should lead. Only a leader acts on it, by giving
 * up its own term, so nothing needs agreeing.
 */
final class Placement {
  /** Lets a least round trip follow a route that has grown longer. */
  private static final long AGEING_MICROS = 500;

  private static final long REPORT_LIFE_MICROS = 10_000_000;
  private static final double MARGIN = 1.2;
  private static final long MARGIN_MICROS = 10_000;

  /** The least of fewer round trips may be all jitter, as when an epoch starts on cold caches. */
  private static final int ROUND_TRIPS_MIN = 10;

  private static final long UNKNOWN = Long.MAX_VALUE / Committee.SIZE_MAX;

  private final Context context;

  /** The least to each group, which liars cannot raise while it has an honest member. */
  private final long[] roundTripsMicros;

  private final long[] reportsMicros;
  private final long[] reportedMicros;
  private long roundTrips;

  Placement(Context context) {
    this.context = context;
    roundTripsMicros = new long[context.groups().count()];
    Arrays.fill(roundTripsMicros, UNKNOWN);
    if (context.groups().members(context.ownGroup()).cardinality() == 1) {
      roundTripsMicros[context.ownGroup()] = 0;
    }
    reportsMicros = new long[context.committee().size()];
    reportedMicros = new long[reportsMicros.length];
    Arrays.fill(reportedMicros, Peers.LONG_AGO);
  }

  void onRoundTrip(int peer, long micros) {
    int group = context.groups().of(peer);
    roundTrips++;
    roundTripsMicros[group] = Math.min(micros, roundTripsMicros[group] + AGEING_MICROS);
  }

  void onReport(int peer, long reachMicros) {
    reportsMicros[peer] = Math.min(reachMicros, UNKNOWN);
    reportedMicros[peer] = context.nowMicros();
  }

  /** The round trip within which we reach nearly everyone, once we have timed every group. */
  OptionalLong reachMicros() {
    return Arrays.stream(roundTripsMicros).anyMatch(micros -> micros == UNKNOWN)
        ? OptionalLong.empty()
        : IntStream.range(0, reportsMicros.length)
            .mapToLong(member -> roundTripsMicros[context.groups().of(member)])
            .sorted()
            .skip(reportsMicros.length * 9L / 10)
            .findFirst();
  }

  /**
   * It takes the word of over two-fifths, so some are honest, truly nearer, and keep their terms.
   */
  boolean isRemote() {
    long ownMicros = reachMicros().orElse(0);
    long nearer =
        IntStream.range(0, reportsMicros.length)
            .filter(peer -> context.microsSince(reportedMicros[peer]) < REPORT_LIFE_MICROS)
            .filter(context.peers()::isLinked)
            .filter(peer -> reportsMicros[peer] * MARGIN + MARGIN_MICROS < ownMicros)
            .count();
    return roundTrips >= ROUND_TRIPS_MIN && 5 * nearer > 2L * reportsMicros.length;
  }
}
