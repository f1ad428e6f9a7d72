package tollgate.validator.door;

import tollgate.codec.Recent;

/**
 * Each source's score at this door: one up for a deployment that is admitted, and one down for one
 * that is invalid or unfunded. A newcomer's first offence therefore tells at once, while a gateway
 * with a few careless users is never in doubt.
 */
final class Manners {
  static final int PROVEN_SCORE = 8;
  static final int SCORE_MAX = 40;
  static final int SCORE_MIN = -8;

  /** One offence is forgotten in this time. */
  static final long PARDON_MICROS = 5_000_000;

  /** Twice the API's connections. */
  private static final int TRACKED_MAX = 16_384;

  private record Score(int points, long sinceMicros) {
    Score at(long nowMicros) {
      long pardons = (nowMicros - sinceMicros) / PARDON_MICROS;
      return points + pardons >= 0
          ? new Score(Math.max(0, points), nowMicros)
          : new Score((int) (points + pardons), sinceMicros + pardons * PARDON_MICROS);
    }
  }

  private final Recent<Long, Score> scores = new Recent<>(TRACKED_MAX);

  Standing of(long source, long nowMicros) {
    int points = scoreOf(source, nowMicros).points();
    return points < 0 ? Standing.DOUBTED : points < PROVEN_SCORE ? Standing.NEW : Standing.PROVEN;
  }

  void add(long source, int points, long nowMicros) {
    Score score = scoreOf(source, nowMicros);
    int sum = Math.clamp((long) score.points() + points, SCORE_MIN, SCORE_MAX);
    scores.put(source, new Score(sum, score.sinceMicros()));
  }

  private Score scoreOf(long source, long nowMicros) {
    Score score = scores.get(source);
    return score == null ? new Score(0, nowMicros) : score.at(nowMicros);
  }
}
