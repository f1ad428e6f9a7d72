package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One test of a file, with the lines that stand above the file's first. */
final class Script {
  private static final long TOKENS_DEFAULT = 1_000_000;
  private static final long TOKENS_MAX = 1_000_000_000_000_000L;
  private static final int PARTIES_MAX = 1000;
  private static final int COUNT_MAX = 100_000;

  final String name;
  final Map<String, Long> parties = new LinkedHashMap<>();

  /** The lines before the random steps, and those after. */
  final List<Line> opening = new ArrayList<>();

  final List<Line> closing = new ArrayList<>();
  final List<Template> templates = new ArrayList<>();

  /** The random steps in a run, if any. */
  int steps;

  int runs = 1;

  private Script(String name, List<Line> common, List<Line> own) {
    this.name = name;
    common.forEach(this::add);
    own.forEach(this::add);
    if (steps == 0 && !templates.isEmpty()) {
      throw new Unmet("no `random` line follows this").at(templates.getFirst().number());
    }
    if (opening.isEmpty()) {
      throw new Unmet("there is nothing to run").at(1);
    }
  }

  /** A file that names no test is one test. */
  static List<Script> allIn(String text) {
    List<Line> common = new ArrayList<>();
    Map<String, List<Line>> tests = new LinkedHashMap<>();
    List<Line> current = common;
    for (Line line : Line.allIn(text)) {
      Optional<List<Phrase>> title = line.phrase().match("test\\s+\"(\0+)\"");
      if (title.isEmpty()) {
        current.add(line);
      } else {
        current = new ArrayList<>();
        if (tests.put(title.get().getFirst().text(), current) != null) {
          throw new Unmet("an earlier test has this name").at(line.number());
        }
      }
    }
    if (tests.isEmpty()) {
      tests.put("", List.of());
    }
    return tests.entrySet().stream()
        .map(it -> new Script(it.getKey(), common, it.getValue()))
        .toList();
  }

  static long number(String digits) {
    try {
      return Long.parseLong(digits.replace("_", ""));
    } catch (NumberFormatException _) {
      throw new Unmet(digits + " is not a whole number of 64 bits");
    }
  }

  private void add(Line line) {
    Phrase phrase = line.phrase();
    try {
      Optional<List<Phrase>> party = phrase.match("party\\s(.+?)(?:\\sha(?:s|ve)\\s(.+))?");
      Optional<List<Phrase>> maybe = phrase.match("maybe\\s(.+)");
      if (party.isPresent()) {
        declare(party.get().getFirst().split(','), party.get().getLast());
      } else if (maybe.isPresent()) {
        requireNoRandomYet();
        templates.add(new Template(line.number(), maybe.get().getFirst()));
      } else if (phrase.match("random\\s+[^:\\s].*").isPresent()) {
        random(phrase);
      } else {
        Step.parse(phrase);
        (steps == 0 ? opening : closing).add(line);
      }
    } catch (Unmet unmet) {
      throw unmet.at(line.number());
    }
  }

  private void declare(List<Phrase> names, Phrase tokens) {
    long each = tokens.isEmpty() ? TOKENS_DEFAULT : within(tokens, 0, TOKENS_MAX);
    for (Phrase party : names) {
      if (party.match(Step.NAME).isEmpty() || parties.put(party.text(), each) != null) {
        throw new Unmet("`" + party + "` is not a new name");
      }
    }
    if (parties.size() > PARTIES_MAX) {
      throw new Unmet("a test has at most " + PARTIES_MAX + " parties");
    }
  }

  private void random(Phrase phrase) {
    requireNoRandomYet();
    List<Phrase> counts =
        phrase
            .match("random\\s+(\\S+)\\s+steps?(?:\\s*,\\s*(\\S+)\\s+times?)?")
            .filter(_ -> !templates.isEmpty())
            .orElseThrow(() -> new Unmet("write `random 50 steps, 20 times`, below `maybe` lines"));
    steps = (int) within(counts.getFirst(), 1, COUNT_MAX);
    runs = counts.getLast().isEmpty() ? 1 : (int) within(counts.getLast(), 1, COUNT_MAX);
  }

  private void requireNoRandomYet() {
    if (steps > 0) {
      throw new Unmet("a test has one `random` line, below all its `maybe` lines");
    }
  }

  private static long within(Phrase digits, long min, long max) {
    long number = number(digits.text());
    if (number < min || number > max) {
      throw new Unmet(digits + " is not from " + min + " to " + max);
    }
    return number;
  }
}
