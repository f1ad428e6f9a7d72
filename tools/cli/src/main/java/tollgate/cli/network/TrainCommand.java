package tollgate.cli.network;

import java.util.Map;
import picocli.CommandLine.Command;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.launch.ValidatorProcess;

/** Only reports. The launcher owns the caches, and has done the training by now. */
@Command(
    name = "train",
    description = "Makes this build's validators warm up sooner. Formatting does it too.")
final class TrainCommand implements Action {
  @Override
  public int run(Console console) {
    String cache = System.getenv(ValidatorProcess.CACHE_VARIABLE);
    if (cache == null) {
      throw Failure.of("not-trained", "the training failed, or the lib folder is not writable");
    }
    console.result(Map.of("cache", cache), "Validators will start from " + cache);
    return OK;
  }
}
