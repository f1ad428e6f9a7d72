package tollgate.validator.history;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.host.Host;

/** Keeps the {@link Ration}'s debts through restarts, each of which would else halve the room. */
final class DebtNote {
  private static final Pattern WORD = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  record Debts(long allBytes, long historyBytes) {
    static final Debts NONE = new Debts(0, 0);

    private long distanceTo(Debts other) {
      return Math.max(
          Math.abs(allBytes - other.allBytes), Math.abs(historyBytes - other.historyBytes));
    }
  }

  private final Notes notes;
  private Debts noted = Debts.NONE;

  DebtNote(Host host) {
    notes = new Notes(host, "debt-");
  }

  Debts read() {
    for (String word : notes.all()) {
      Matcher both = WORD.matcher(word);
      if (both.matches()) {
        noted =
            new Debts(
                Math.max(noted.allBytes, Long.parseLong(both.group(1))),
                Math.max(noted.historyBytes, Long.parseLong(both.group(2))));
      }
    }
    return noted;
  }

  /** Writes only once the note is off by more than {@code slackBytes}. */
  void keep(Debts now, long slackBytes) {
    if (now.distanceTo(noted) > slackBytes || (now.equals(Debts.NONE) && !noted.equals(now))) {
      noted = now;
      notes.replaceWith(
          now.equals(Debts.NONE) ? List.of() : List.of(now.allBytes + "-" + now.historyBytes));
    }
  }
}
