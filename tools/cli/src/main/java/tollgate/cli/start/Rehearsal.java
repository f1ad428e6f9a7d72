package tollgate.cli.start;

import java.io.IOException;
import tollgate.cli.Main;
import tollgate.cli.user.UserRehearsal;

/** Loads the classes of the common commands. */
public final class Rehearsal {
  private Rehearsal() {}

  /** Takes further programs to prove. */
  public static void main(String[] args) throws IOException {
    Main.run(System.out, System.err, "--help");
    UserRehearsal.run();
    ProofRehearsal.onSample("run");
    ProofRehearsal.main(args);
  }
}
