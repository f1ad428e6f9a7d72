package tollgate.host;

/** For one experiment: changes come on in turn, ten seconds each, by the wall clock. */
public final class Trial {
  private Trial() {}

  public static int mode() {
    return (int) (System.currentTimeMillis() / 10_000 % 7);
  }
}
