package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.Notice;
import tollgate.machine.value.Author;
import tollgate.rules3.machine.state.Account;
import tollgate.rules3.machine.state.Account.Fate;

/** One deployment's {@link Progress} while the cut runs. */
final class Report {
  /** The output and events of one deployment in one cut. The line that passes it is the last. */
  static final int TEXT_CHARS_MAX = 1 << 20;

  /** The notices of one deployment in one cut. Later ones are left out. */
  static final int NOTICES_MAX = 32;

  static final String OUTPUT_CUT_SHORT = "(more output and events were left out)";

  /** What a line or an event takes in a receipt, besides its text. */
  private static final int LINE_OVERHEAD_CHARS = 32;

  private final Hash deployment;
  private final @Nullable Account account;
  private final Map<Hash, long[]> credits = new LinkedHashMap<>(4);
  private final List<String> output = new ArrayList<>(0);
  private final List<String> errorOutput = new ArrayList<>(0);
  private final List<Progress.Event> events = new ArrayList<>(0);
  private final List<Notice> notices = new ArrayList<>(0);
  private long reductions;
  private long textChars;
  private boolean isCutShort;

  Report(Hash deployment, @Nullable Account account) {
    this.deployment = deployment;
    this.account = account;
  }

  Hash deployment() {
    return deployment;
  }

  /** The fate of its own tokens, unless its first run ended in an earlier cut. */
  @Nullable Account account() {
    return account;
  }

  void addReductions(long steps) {
    reductions += steps;
  }

  void credit(Hash purse, long amount) {
    credits.computeIfAbsent(purse, _ -> new long[1])[0] += amount;
  }

  /** Whether more text fits. The first time that none does, the output says so. */
  boolean hasRoom() {
    if (textChars >= TEXT_CHARS_MAX && !isCutShort) {
      isCutShort = true;
      output.add(OUTPUT_CUT_SHORT);
    }
    return !isCutShort;
  }

  void print(String line, boolean isError) {
    textChars += LINE_OVERHEAD_CHARS + line.length();
    (isError ? errorOutput : output).add(line);
  }

  void emit(Hash topic, String text, Author author) {
    if (hasRoom()) {
      textChars += LINE_OVERHEAD_CHARS + text.length();
      events.add(new Progress.Event(topic, text, author.id(), author.deployer()));
    }
  }

  void note(Notice notice) {
    if (notices.size() < NOTICES_MAX) {
      notices.add(notice);
    }
  }

  Progress toProgress(boolean isRunning) {
    List<Progress.Credit> credited = new ArrayList<>(credits.size());
    credits.forEach((purse, amount) -> credited.add(new Progress.Credit(purse, amount[0])));
    Progress.Phase phase = Progress.Phase.LATER;
    Progress.Charge charge = Progress.Charge.NONE;
    if (account != null) {
      phase = isRunning ? Progress.Phase.RUNNING : Progress.Phase.DONE;
      charge =
          new Progress.Charge(
              account.total(Fate.SPENT),
              account.held(),
              account.total(Fate.RETURNED),
              account.total(Fate.PAID));
    }
    return new Progress(
        deployment, phase, reductions, charge, credited, output, errorOutput, events, notices);
  }
}
