package tollgate.cli;

import java.io.IOException;

/** A command that can be run. One that only groups subcommands does not implement this. */
public interface Action {
  int OK = 0;
  int BAD_RESULT = 1;
  int BAD_CALL = 2;

  /** It worked, and its answer could not be written. */
  int ANSWER_LOST = 3;

  /**
   * Does the work, reports one result and returns the exit code.
   *
   * @throws Failure to end with an error in place of a result
   */
  int run(Console console) throws IOException, InterruptedException;
}
