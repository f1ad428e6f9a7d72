package tollgate.node.link;

/**
 * How long the kernel bears with a link. Larger committees wait longer: an overload that breaks
 * every link costs them more handshakes, and each has more idle links to probe.
 *
 * @param silenceMillis a link breaks when bytes go unacknowledged for this long
 * @param idleSecondsMax a link on which nothing arrives is probed within this time
 */
record Deadlines(int silenceMillis, int idleSecondsMax) {
  static final int SILENCE_MILLIS_MIN = 5_000;
  private static final int SILENCE_MILLIS_MAX = 20_000;
  private static final int SILENCE_MILLIS_PER_MEMBER = 15;
  private static final int IDLE_SECONDS_MIN = 20;

  /** Some firewalls forget a connection after four minutes. */
  private static final int IDLE_SECONDS_MAX = 230;

  private static final int MEMBERS_PER_IDLE_SECOND = 4;

  static Deadlines among(int members) {
    return new Deadlines(
        Math.clamp(
            (long) members * SILENCE_MILLIS_PER_MEMBER, SILENCE_MILLIS_MIN, SILENCE_MILLIS_MAX),
        Math.clamp(members / MEMBERS_PER_IDLE_SECOND, IDLE_SECONDS_MIN, IDLE_SECONDS_MAX));
  }
}
