package tollgate.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.schema.Json;
import tollgate.schema.TextFile;

@Command(
    name = "scenario",
    description = "Runs contracts' tests, each on a fresh ledger in memory. See docs/scenarios.md.",
    footer = "Exits with 1 if one fails.")
final class ScenarioCommand implements Action {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Scenarios.")
  List<Path> files;

  @Option(names = "--seed", paramLabel = "N", description = "For random steps (default 1).")
  long seed = 1;

  @Option(names = "--only", paramLabel = "TEXT", description = "Run the tests whose names hold it.")
  String only = "";

  private final List<Map<String, @Nullable Object>> failures = new ArrayList<>();
  private int passed;

  @Override
  public int run(Console console) throws IOException {
    for (Path file : files) {
      String text = TextFile.read(file);
      Map<List<?>, Object> made = new HashMap<>();
      for (Script script : read(file, text)) {
        if (script.name.contains(only)) {
          Search search = new Search(script, file, made);
          Optional<Search.Finding> found = search.run(seed);
          String title = file + (script.name.isEmpty() ? "" : ": " + script.name);
          console.say(found.isEmpty() ? "ok     " + title + search.summary() : "FAILED " + title);
          passed += found.isEmpty() ? 1 : 0;
          found.ifPresent(it -> console.say(record(file, text, script, it)));
        }
      }
    }
    if (passed == 0 && failures.isEmpty()) {
      throw Failure.usage("no test's name holds \"" + only + "\"");
    }
    console.result(
        Json.object("passed", passed, "failed", failures.size(), "failures", failures),
        passed + " passed, " + failures.size() + " failed");
    return failures.isEmpty() ? OK : BAD_RESULT;
  }

  private static List<Script> read(Path file, String text) {
    try {
      return Script.allIn(text);
    } catch (Unmet unmet) {
      throw Failure.of("bad-scenario", unmet.why()).at(file, unmet.line(), 1);
    }
  }

  private String record(Path file, String text, Script script, Search.Finding found) {
    int line = found.unmet().line();
    String why = found.unmet().why();
    List<String> steps = found.steps().stream().map(it -> it.line().phrase().text()).toList();
    failures.add(
        Json.object(
            "file",
            file.toString(),
            "test",
            script.name,
            "line",
            line,
            "message",
            why,
            "steps",
            steps));
    String written = text.lines().toList().get(line - 1).strip();
    String after =
        steps.isEmpty()
            ? ""
            : "\nafter these random steps, shrunk from seed "
                + seed
                + ":\n"
                + String.join("\n", steps).indent(2);
    return (file + ":" + line + ": " + written + "\n" + why + after).indent(2).stripTrailing();
  }
}
