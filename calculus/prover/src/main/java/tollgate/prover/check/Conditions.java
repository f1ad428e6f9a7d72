package tollgate.prover.check;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.Instance;

/**
 * Arguments and pins with which a program passes the {@link Checks}, for a client that cannot run
 * them. Others may pass too.
 *
 * @param arguments by the parameter's name. One that is not here may be anything
 * @param apart the pairs of imports that must be pinned to different deployments
 */
public record Conditions(Map<String, Condition> arguments, List<List<String>> apart) {
  /** Whether its arguments are within these. Times have a check of their own. */
  public boolean cover(Instance deployment) {
    List<Header.Parameter> parameters = deployment.program().program().header().parameters();
    return IntStream.range(0, parameters.size())
        .allMatch(i -> cover(parameters.get(i).name(), deployment.arguments().get(i)));
  }

  private boolean cover(String parameter, Data argument) {
    return switch (arguments.get(parameter)) {
      case null -> true;
      case Between(long least, long most) ->
          argument instanceof Data.Int(long value) && least <= value && value <= most;
      case Light(long bytes) -> argument.weightBytes() <= bytes;
      case Exactly(Data value) -> argument.equals(value);
      case Unchecked _ -> false;
    };
  }

  public sealed interface Condition {}

  public record Between(long least, long most) implements Condition {}

  /** Of at most this {@link Data#weightBytes}. */
  public record Light(long bytes) implements Condition {}

  public record Exactly(Data value) implements Condition {}

  /** Each value needs a check of its own, and none was given. */
  public record Unchecked() implements Condition {}
}
