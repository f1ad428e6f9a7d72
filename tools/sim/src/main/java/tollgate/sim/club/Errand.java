package tollgate.sim.club;

/** One call of the club, as {@code errand.rho} takes it. Only a promise uses the time. */
record Errand(Kind kind, long amount, long dueMs) {
  enum Kind {
    SAVE,
    WITHDRAW,
    GIFT,
    SWEEP,
    PROMISE,
    STAKE,
    TIP
  }

  boolean aborts(long timeMs, long endMs) {
    return timeMs >= endMs
        || (kind == Kind.PROMISE && dueMs > endMs)
        || ((kind == Kind.SAVE || kind == Kind.TIP) && amount % 5 == 0);
  }
}
