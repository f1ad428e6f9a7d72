package tollgate.machine;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.kernel.Leg;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Account;
import tollgate.machine.state.Account.Fate;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Origins;

/** One deployment's {@link Progress} while the cut runs. */
final class Report {
  /** The notices of one deployment in one cut. Later ones are left out. */
  static final int NOTICES_MAX = 32;

  /** One more notice then says how many. */
  static final Gate COUNTS_LEFT_OUT = Gate.since(5);

  /** A leg is added to a like one among so many before it. */
  private static final int RECENT_LEGS = 4;

  private static final int FEW_CREDITS = 8;

  // What each takes in a receipt, besides its text.
  private static final int LINE_BYTES = 4;
  private static final int EVENT_BYTES = 100;
  private static final int LABEL_BYTES = 36;
  private static final int NOTICE_BYTES = 64;

  private final Hash deployment;
  private final @Nullable Account account;
  private final List<Progress.Credit> credits = new ArrayList<>(2);

  /** The places of the credits, once they are many. */
  private @Nullable HashIndex credited;

  private final List<Leg> legs = new ArrayList<>(4);
  private final Origins.Scope scope = new Origins.Scope();
  private final List<String> output = new ArrayList<>(0);
  private final List<String> errorOutput = new ArrayList<>(0);
  private final List<Progress.Event> events = new ArrayList<>(0);
  private final List<Notice> notices = new ArrayList<>(0);
  private long noticesLeftOut;
  private long reductions;
  private long bytes;
  private @Nullable Progress ended;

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

  long reductions() {
    return reductions;
  }

  void addReductions(long steps) {
    reductions += steps;
  }

  void credit(Hash purse, long amount) {
    ended = null;
    int at = placeOf(purse);
    if (at == credits.size()) {
      credits.add(new Progress.Credit(purse, amount));
    } else {
      credits.set(at, new Progress.Credit(purse, credits.get(at).amount() + amount));
    }
  }

  private int placeOf(Hash purse) {
    if (credited == null && credits.size() > FEW_CREDITS) {
      credited = new HashIndex(2 * FEW_CREDITS);
      for (Progress.Credit credit : credits) {
        credited.number(credit.purse());
      }
    }
    int at = credited == null ? 0 : credited.number(purse);
    while (at < credits.size() && !credits.get(at).purse().equals(purse)) {
      at++;
    }
    return at;
  }

  /** The same money can be rehomed until its sum overflows, as it did before rules 7. */
  void add(Leg leg, Edition edition) {
    for (int i = legs.size() - 1; i >= Math.max(0, legs.size() - RECENT_LEGS); i--) {
      if (edition.has(Books.KEEPS_EVERY_LEG)
          ? legs.get(i).addsUpWith(leg)
          : Leg.compareParties(legs.get(i), leg) == 0) {
        legs.set(i, legs.get(i).plus(leg.amount()));
        return;
      }
    }
    legs.add(leg);
  }

  Origins.Scope scope() {
    return scope;
  }

  /** What its output, events and notices take in a receipt. */
  long bytes() {
    return bytes;
  }

  void print(String line, boolean isError) {
    bytes += LINE_BYTES + utf8Bytes(line);
    (isError ? errorOutput : output).add(line);
  }

  void emit(Hash topic, String text, Author author) {
    bytes += EVENT_BYTES + utf8Bytes(text);
    if (events.isEmpty() || !events.getLast().emitter().equals(author.id())) {
      author.labels().forEach(label -> bytes += LABEL_BYTES + utf8Bytes(label));
    }
    events.add(new Progress.Event(topic, text, author.id(), author.deployer(), author.labels()));
  }

  void note(Notice notice, Edition edition) {
    if (notices.size() < NOTICES_MAX) {
      add(notice);
    } else if (edition.has(COUNTS_LEFT_OUT)) {
      Notice first = noticesLeftOut++ == 0 ? notice : removeLast();
      String detail =
          noticesLeftOut + " more in this cut are left out, of which the first was here";
      add(
          new Notice(
              first.kind(),
              Fault.Reason.MORE_FAULTS,
              detail,
              first.program(),
              first.line(),
              first.column()));
    }
  }

  private void add(Notice notice) {
    bytes += NOTICE_BYTES + notice.detail().length();
    notices.add(notice);
  }

  private Notice removeLast() {
    bytes -= NOTICE_BYTES + notices.getLast().detail().length();
    return notices.removeLast();
  }

  static int utf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  /** For a run that has ended. The answer is kept, until its id's refund adds a credit. */
  Progress end() {
    ended = toProgress(false);
    return ended;
  }

  Progress toProgress(boolean isRunning) {
    if (ended != null) {
      return ended;
    }

    Progress.Phase phase = Progress.Phase.LATER;
    Progress.Charge charge = Progress.Charge.NONE;
    if (account != null) {
      // Only what could be neither stored nor reported is mended, since other cuts have run.
      if (isRunning || account.held() < 0) {
        account.dropForeignRefund();
      }
      phase = isRunning ? Progress.Phase.RUNNING : Progress.Phase.DONE;
      charge =
          new Progress.Charge(
              account.total(Fate.SPENT),
              account.held(),
              account.total(Fate.RETURNED),
              account.total(Fate.PAID));
    }
    return new Progress(
        deployment,
        phase,
        reductions,
        charge,
        new ArrayList<>(credits),
        legs,
        output,
        errorOutput,
        events,
        notices);
  }
}
