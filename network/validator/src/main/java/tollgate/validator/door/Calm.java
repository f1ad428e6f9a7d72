package tollgate.validator.door;

import tollgate.validator.pace.Allowance;

/**
 * Whether this door sees no signs of a flood. A trouble is an invalid or unfunded submission, or a
 * long run that is denied or must wait. One a second is no sign, nor is one for every four
 * admissions.
 */
final class Calm {
  /** How long the signs outlast a flood. */
  static final int MEMORY_SECONDS = 10;

  private static final int ADMISSIONS_PER_TROUBLE = 4;

  /** Counted in admissions. */
  private final Allowance patience;

  Calm(long nowMicros) {
    patience = new Allowance(ADMISSIONS_PER_TROUBLE, ADMISSIONS_PER_TROUBLE, nowMicros);
  }

  boolean holds(long nowMicros) {
    return patience.left(nowMicros) >= 0;
  }

  void onAdmission(long nowMicros) {
    patience.spend(-1, nowMicros);
  }

  void onTrouble(long nowMicros) {
    long floor = (long) -MEMORY_SECONDS * ADMISSIONS_PER_TROUBLE;
    patience.spendDownTo(floor, ADMISSIONS_PER_TROUBLE, nowMicros);
  }
}
