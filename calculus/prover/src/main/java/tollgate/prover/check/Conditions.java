package tollgate.prover.check;

import java.util.List;
import java.util.Map;
import tollgate.kernel.Data;

/**
 * Arguments and pins with which a program passes the {@link Checks}, for a client that cannot run
 * them. Others may pass too.
 *
 * @param arguments by the parameter's name. One that is not here may be anything
 * @param apart the pairs of imports that must be pinned to different deployments
 */
public record Conditions(Map<String, Condition> arguments, List<List<String>> apart) {
  public sealed interface Condition {}

  public record Between(long least, long most) implements Condition {}

  /** Of at most this {@link Data#weightBytes}. */
  public record Light(long bytes) implements Condition {}

  public record Exactly(Data value) implements Condition {}

  /** Each value needs a check of its own, and none was given. */
  public record Unchecked() implements Condition {}
}
