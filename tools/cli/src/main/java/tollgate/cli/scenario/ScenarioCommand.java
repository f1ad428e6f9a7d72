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
import tollgate.codec.MalformedException;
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
  private final Map<String, String> firstTestByError = new HashMap<>();
  private int passed;

  @Override
  public int run(Console console) {
    for (Path file : files) {
      try {
        runAll(console, file, TextFile.read(file));
      } catch (IOException | MalformedException unreadable) {
        fail(
            console,
            file,
            "",
            "",
            new Search.Finding(new Unmet(Failure.from(unreadable).text()), List.of()));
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

  private void runAll(Console console, Path file, String text) {
    Map<List<?>, Object> made = new HashMap<>();
    for (Script script : read(console, file, text)) {
      if (script.name.contains(only)) {
        Search search = new Search(script, file, made);
        Optional<Search.Finding> found = search.run(seed);
        if (found.isPresent()) {
          fail(console, file, text, script.name, found.get());
        } else {
          passed++;
          console.say("ok     " + title(file, script.name) + search.summary());
        }
      }
    }
  }

  /** A file with a wrong line counts as one failure, and has no test. */
  private List<Script> read(Console console, Path file, String text) {
    try {
      return Script.allIn(text);
    } catch (Unmet unmet) {
      fail(console, file, text, "", new Search.Finding(unmet, List.of()));
      return List.of();
    }
  }

  private static String title(Path file, String test) {
    return file + (test.isEmpty() ? "" : ": " + test);
  }

  private void fail(Console console, Path file, String text, String test, Search.Finding found) {
    int line = found.unmet().line();
    String why = found.unmet().why();
    List<String> steps = found.steps().stream().map(it -> it.line().phrase().text()).toList();
    failures.add(
        Json.object(
            "file", file.toString(), "test", test, "line", line, "message", why, "steps", steps));
    String place =
        line == 0
            ? ""
            : file
                + ":"
                + line
                + ": "
                + text.lines().skip(line - 1).findFirst().orElse("").strip()
                + "\n";
    String after =
        steps.isEmpty()
            ? ""
            : "\nafter these random steps, shrunk from seed "
                + seed
                + ":\n"
                + String.join("\n", steps).indent(2);
    console.say("FAILED " + title(file, test));
    console.say(
        (place + toldOnce(found.unmet(), title(file, test)) + after).indent(2).stripTrailing());
  }

  /** An error of several lines, such as a compiler's, stops every test that meets it. */
  private String toldOnce(Unmet unmet, String title) {
    String why = unmet.why();
    String first =
        unmet.isOutcome() || !why.contains("\n") ? null : firstTestByError.putIfAbsent(why, title);
    return first == null ? why : "the same error as in " + first;
  }
}
