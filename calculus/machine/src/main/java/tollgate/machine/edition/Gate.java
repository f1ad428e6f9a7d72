package tollgate.machine.edition;

/** One change to what a cut computes. Each is a named constant beside the code that it changes. */
public record Gate(int firstVersion) {
  public static Gate since(int version) {
    return new Gate(version);
  }
}
