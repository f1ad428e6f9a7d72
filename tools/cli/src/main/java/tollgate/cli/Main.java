package tollgate.cli;

/** The entry point of the {@code tollgate} command. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.err.println("tollgate: this build has no commands yet");
    System.exit(2);
  }
}
