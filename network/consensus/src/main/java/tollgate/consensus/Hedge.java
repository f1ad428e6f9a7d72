package tollgate.consensus;

/** How long to wait for a round of votes before going round its relays: a little over the usual. */
final class Hedge {
  private static final long MICROS_MIN = 200_000;
  private static final int SMOOTHING_ROUNDS = 8;

  private final Context context;
  private final long microsMax;
  private long usualMicros;

  Hedge(Context context, long microsMax) {
    this.context = context;
    this.microsMax = microsMax;
    usualMicros = microsMax;
  }

  void onRound(long tookMicros) {
    usualMicros += (Math.min(tookMicros, microsMax) - usualMicros) / SMOOTHING_ROUNDS;
  }

  long micros() {
    return stretch(Math.clamp(usualMicros * 5 / 4, MICROS_MIN, microsMax));
  }

  long longestMicros() {
    return stretch(microsMax);
  }

  private long stretch(long micros) {
    return context.forCommittee(context.pace().stretch(micros));
  }
}
