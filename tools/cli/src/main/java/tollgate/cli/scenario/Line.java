package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.List;

/** A statement, and the number of the line on which it begins. */
record Line(int number, Phrase phrase) {
  /** Drops comments. A statement goes on while a bracket is open, or after a comma. */
  static List<Line> allIn(String text) {
    List<Line> all = new ArrayList<>();
    StringBuilder pending = new StringBuilder();
    int number = 0;
    int first = 0;
    int depth = 0;
    for (String line : text.lines().toList()) {
      number++;
      String plain = Phrase.unquoted(line).split("//", -1)[0].stripTrailing();
      if (plain.isEmpty()) {
        continue;
      }
      first = pending.isEmpty() ? number : first;
      pending.append(line, 0, plain.length()).append('\n');
      depth += plain.chars().map(Phrase::nesting).sum();
      if (depth <= 0 && !plain.endsWith(",")) {
        all.add(new Line(first, new Phrase(pending.toString())));
        pending.setLength(0);
        depth = 0;
      }
    }
    if (!pending.isEmpty()) {
      throw new Unmet("this never ends: a bracket is open, or a comma is last").at(first);
    }
    return all;
  }
}
