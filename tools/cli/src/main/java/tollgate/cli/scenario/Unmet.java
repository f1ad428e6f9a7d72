package tollgate.cli.scenario;

/** Why a scenario fails. */
final class Unmet extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String why;
  private final boolean isOutcome;
  private int line;

  /** The scenario itself is at fault. */
  Unmet(String why) {
    this(why, false);
  }

  private Unmet(String why, boolean isOutcome) {
    super(why, null, false, false);
    this.why = why;
    this.isOutcome = isOutcome;
  }

  /** The contract did something else. */
  static Unmet of(Object expected, Object got) {
    return new Unmet("expected " + expected + "\n     got " + got, true);
  }

  /** The first line that is named stays. */
  Unmet at(int number) {
    line = line == 0 ? number : line;
    return this;
  }

  String why() {
    return why;
  }

  boolean isOutcome() {
    return isOutcome;
  }

  int line() {
    return line;
  }
}
