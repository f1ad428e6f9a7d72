package tollgate.cli.network;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.launch.Fleet;
import tollgate.launch.ValidatorProcess;
import tollgate.schema.BaseUrl;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;

/** The answer of every command that starts, stops or lists validators. */
final class FleetReport {
  /** Scripts read {@code pid} whether or not a validator runs, so it is never left out. */
  private static final Object NO_PID = JsonValue.parse("null");

  private static final String ROW = "%-9s  %-8s  %-8s  %-8s  %-22s  %s\n";

  private FleetReport() {}

  static int print(Console console, Fleet fleet, Fleet followers) throws IOException {
    StringBuilder text = new StringBuilder();
    Object json =
        Json.object(
            "validators",
            list("validator", fleet, text),
            "followers",
            followers.validators().isEmpty() ? List.of() : list("follower", followers, text));
    console.result(json, text.toString());
    return Action.OK;
  }

  private static List<Object> list(String kind, Fleet fleet, StringBuilder text)
      throws IOException {
    List<Object> rows = new ArrayList<>();
    text.append(String.format(ROW, kind, "state", "pid", "region", "api", "data"));
    for (ValidatorProcess validator : fleet.validators()) {
      Optional<Object> pid = validator.process().map(ProcessHandle::pid);
      String state = pid.isEmpty() ? "stopped" : stateOfRunning(validator);
      rows.add(
          Json.object(
              "index", validator.index(),
              "state", state,
              "pid", pid.orElse(NO_PID),
              "region", validator.region(),
              "api", BaseUrl.of(validator.api()),
              "data", validator.dataFolder(),
              "config", validator.configFile(),
              "log", validator.logFile()));
      text.append(
          String.format(
              ROW,
              validator.index(),
              state,
              pid.orElse("-"),
              validator.region(),
              BaseUrl.of(validator.api()),
              validator.dataFolder()));
    }
    return rows;
  }

  private static String stateOfRunning(ValidatorProcess validator) {
    return validator.tenure().hasLeft() ? "left" : Fleet.isReady(validator) ? "ready" : "unready";
  }
}
