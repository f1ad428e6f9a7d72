package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@code maybe} line, with holes such as {@code 1..100} and {@code {ann | bob}}. */
final class Template {
  private static final String NUMBER = "(-?\\d[\\d_]*+)";
  private static final Pattern HOLE =
      Pattern.compile(NUMBER + "\\.\\." + NUMBER + "|\\{([^{}|]*+\\|[^{}]*+)}");

  /** One pick in so many is an end of its range, where bugs gather. */
  private static final int PICKS_PER_END = 8;

  /** A step, as a pick for each hole. Lower picks are simpler. */
  record Filled(Template template, List<Long> picks) {
    Line line() {
      StringBuilder text = new StringBuilder();
      for (int i = 0; i < picks.size(); i++) {
        text.append(template.between.get(i)).append(template.holes.get(i).spell(picks.get(i)));
      }
      return new Line(template.number, new Phrase(text + template.between.getLast()));
    }

    Filled with(int hole, long pick) {
      List<Long> others = new ArrayList<>(picks);
      others.set(hole, pick);
      return new Filled(template, others);
    }
  }

  /** With no choices, it is the numbers from {@code first} on. */
  private record Hole(long first, long size, List<Phrase> choices) {
    String spell(long pick) {
      return choices.isEmpty() ? Long.toString(first + pick) : choices.get((int) pick).text();
    }

    long pick(RandomGenerator random) {
      return choices.isEmpty() && random.nextInt(PICKS_PER_END) == 0
          ? (size - 1) * random.nextInt(2)
          : random.nextLong(size);
    }
  }

  private final int number;
  private final List<String> between = new ArrayList<>();
  private final List<Hole> holes = new ArrayList<>();

  Template(int number, Phrase phrase) {
    this.number = number;
    String text = phrase.text();
    Matcher found = HOLE.matcher(Phrase.unquoted(text));
    int from = 0;
    for (; found.find(); from = found.end()) {
      between.add(text.substring(from, found.start()));
      holes.add(
          found.start(3) < 0
              ? range(found.group(1), found.group(2))
              : choice(new Phrase(text.substring(found.start(3), found.end(3))).split('|')));
    }
    between.add(text.substring(from));
    Line simplest = new Filled(this, holes.stream().map(_ -> 0L).toList()).line();
    if (!(Step.parse(simplest.phrase()) instanceof Step.Act act
        && act.ending() == Step.Ending.RETURNS
        && act.detail().isEmpty())) {
      throw new Unmet("`maybe` takes a call, a deploy or a wait, and expects nothing of it");
    }
  }

  int number() {
    return number;
  }

  Filled fill(RandomGenerator random) {
    return new Filled(this, holes.stream().map(it -> it.pick(random)).toList());
  }

  private static Hole choice(List<Phrase> choices) {
    if (choices.stream().anyMatch(it -> HOLE.matcher(Phrase.unquoted(it.text())).find())) {
      throw new Unmet("a choice holds no range. Give each its own `maybe` line");
    }
    return new Hole(0, choices.size(), choices);
  }

  private static Hole range(String from, String to) {
    long first = Script.number(from);
    long last = Script.number(to);
    if (last < first || last - first + 1 <= 0) {
      throw new Unmet(from + ".." + to + " is empty, or has 2^63 numbers or more");
    }
    return new Hole(first, last - first + 1, List.of());
  }
}
