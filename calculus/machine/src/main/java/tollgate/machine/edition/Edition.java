package tollgate.machine.edition;

/** A version of the rules that this machine can run. One that was released never changes. */
public enum Edition {
  RULES_4(4),
  RULES_5(5),
  RULES_6(6),
  RULES_7(7),
  RULES_8(8),
  RULES_9(9);

  public static final Edition NEWEST = RULES_9;

  private final int version;

  Edition(int version) {
    this.version = version;
  }

  public int version() {
    return version;
  }

  public boolean has(Gate gate) {
    return version >= gate.firstVersion();
  }
}
