package tollgate.machine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.Leg;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.check.Instance;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Account;
import tollgate.machine.state.Account.Fate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Counters;
import tollgate.machine.state.Message;
import tollgate.machine.state.Pacing;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.state.Usage;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Origins;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * One cut's accounts. Every token that enters or leaves the machine passes through here, and
 * nothing lasts until {@link #close}, so a dry run just throws its books away.
 */
final class Books {
  /** Work that is put off remembers what it is for, so that its legs are not lost. */
  static final Gate KEEPS_EVERY_LEG = Gate.since(7);

  private static final int RUN_OF_TOKENS_TICKS = 16;

  /** Finding a part of a rehomed run, and its two legs. */
  private static final int ORIGIN_TICKS = 48;

  /** So many runs of a stack are paid however little is left of the slice. */
  private static final int RUNS_PAID_AT_ONCE = 4;

  private final State state;
  private final Meter meter;
  private final Slice slice;
  private final Queues queues;
  private final Map<Hash, Report> reports;
  private final PurseChanges changes;
  private final Encoder pairings = new Encoder();
  private final long heldAtStart;
  private @Nullable Report current;
  private @Nullable Run serving;

  /** By how much the tokens that are gone, and still count as held for a purse, have grown. */
  private long unreleased;

  private long spent;
  private long reductions;
  private long longOutputTicks;

  Books(State state, Meter meter, Slice slice, Queues queues, int deployments) {
    this.reports = LinkedHashMap.newLinkedHashMap(deployments);
    this.changes = new PurseChanges(2 * deployments);
    this.state = state;
    this.meter = meter;
    this.slice = slice;
    this.queues = queues;
    this.heldAtStart = state.heldTokens();
  }

  /** Puts what follows down to the deployment behind a run. */
  void turnTo(Run run) {
    turnTo(run.deployment());
    serving = run;
  }

  void turnTo(Hash deployment) {
    serving = null;
    if (current == null || !current.deployment().equals(deployment)) {
      stopTracing();
      current = reportOf(deployment);
      current.scope().setServed(true);
    }
  }

  /** The receipt that is to know the origins of what is rehomed now, if these rules trace them. */
  Origins.@Nullable Scope tracing() {
    return state.edition().has(Origins.ARE_TRACED) ? report().scope() : null;
  }

  Report report() {
    return Objects.requireNonNull(current, "no run is being served");
  }

  void debit(List<Instance.Claim> demand) {
    for (Instance.Claim claim : demand) {
      change(claim.purse(), claim.amount(), -claim.amount());
    }
  }

  /** Takes in tokens that a service's call was debited. */
  void takeOver(Hash home, long tokens) {
    changeHeld(home, tokens);
  }

  /** Has {@link #emptied} look at a purse. */
  void watch(Hash purse) {
    changes.add(purse, 0, 0);
  }

  /** Takes over a run that ended in other books, which counted its work. It holds nothing. */
  void adopt(Report report, List<Instance.Claim> demand) {
    Progress progress = report.end();
    Invariant.check(
        reports.put(report.deployment(), report) == null, "a deployment runs only once");
    reductions += progress.reductions();
    longOutputTicks += Cost.ofLongOutput(report.bytes());
    // Its charge leaves out the tokens that it rehomed, and then burnt in a funding slot.
    spent += progress.reductions();
    for (Instance.Claim claim : demand) {
      changes.add(claim.purse(), 0, -claim.amount());
    }
    for (Progress.Credit credit : progress.credits()) {
      changes.add(credit.purse(), 0, credit.amount());
    }
  }

  /** No slice counts these, since a run that is carried repeats its output in each receipt. */
  long longOutputTicks() {
    return longOutputTicks;
  }

  byte[] pairings() {
    return pairings.toArray();
  }

  void addPairings(byte[] ofOtherBooks) {
    pairings.raw(ofOtherBooks);
  }

  /** Burns a token for each step from the front of a hand, and returns the rest. */
  Stack burn(Stack hand, long steps) {
    report().addReductions(steps);
    reductions += steps;
    Stack.Halves halves = hand.split(steps);
    spent += steps;
    release(halves.first(), Fate.SPENT, null);
    return halves.rest();
  }

  void sendHome(Stack stack) {
    pay(stack, null, false);
  }

  /** The same for deposits that have come free, or were not needed. */
  void returnDeposit(Stack stack) {
    pay(stack, null, true);
  }

  void deposit(Stack stack, Hash purse) {
    pay(stack, purse, false);
  }

  /**
   * Pays into a purse, or else each token's home. What the slice has no room for becomes a task.
   */
  private void pay(Stack stack, @Nullable Hash purse, boolean isDeposit) {
    for (int i = 0; i < stack.runCount(); i++) {
      if (i >= RUNS_PAID_AT_ONCE
          && defers(
              stack, i, rest -> new Task.Payment(rest, purse, isDeposit && keepsEveryLeg()))) {
        return;
      }
      Stack.Tokens run = stack.run(i);
      Hash payee = purse == null ? run.home() : purse;
      if (Origins.areKnownOf(run)) {
        payRehomed(Origins.partsOf(run), run.home(), payee);
        continue;
      }
      credit(payee, release(run, run.home().equals(payee) ? Fate.RETURNED : Fate.PAID));
      note(Leg.Kind.PAYMENT, run.home(), payee, run.count());
      if (isDeposit) {
        note(new Leg(Leg.Kind.DEPOSIT_BACK, run.home(), run.count()));
      }
    }
  }

  /** Pays each part as from its origin, in place of its rehoming. */
  private void payRehomed(Stack origins, Hash home, Hash payee) {
    Stack rest = origins;
    for (int at = 0, done = 0; at < rest.runCount(); done++) {
      if (done >= Origins.FEW_RUNS && serving != null && !slice.hasRoom()) {
        queues.add(
            serving, Task.NO_AUTHOR, new Task.Payment(runsFrom(at, rest), payee, false, home));
        return;
      }
      Stack.Tokens part = rest.run(at++);
      meter.count(ORIGIN_TICKS);
      if (Origins.areKnownOf(part)) {
        rest = new Stack(Origins.partsOf(part).runs().concat(runsFrom(at, rest).runs()));
        at = 0;
      } else {
        changeHeld(home, -part.count());
        credit(payee, part.count());
        replaceRehoming(part, home, Leg.Kind.PAYMENT, payee);
      }
    }
  }

  void resume(Task.Payment rest) {
    Hash home = rest.newHome();
    if (home == null) {
      pay(rest.stack(), rest.purse(), rest.isDeposit());
    } else {
      payRehomed(rest.stack(), home, Objects.requireNonNull(rest.purse()));
    }
  }

  void rehome(Stack stack, Hash home) {
    release(stack, Fate.PAID, home);
    changeHeld(home, stack.tokens());
  }

  void resume(Task.Release rest) {
    unreleased -= rest.stack().tokens();
    release(rest.stack(), rest.isSpent() ? Fate.SPENT : Fate.PAID, rest.newHome());
  }

  void pair(Task.Firing firing) {
    pairings.nat(firing.continuation().serial());
    List<Message> messages = firing.messages();
    pairings.nat(messages.size());
    for (int i = 0; i < messages.size(); i++) {
      pairings.nat(messages.get(i).serial());
    }
  }

  void print(Value value, boolean isError) {
    meterReceipt(report(), it -> it.print(Printer.escaped(value), isError));
  }

  void emit(Hash topic, String text, Author author) {
    meterReceipt(report(), it -> it.emit(topic, text, author));
  }

  void fault(Fault fault, Author author, int at) {
    note(report(), Notice.Kind.FAULT, fault, author.code().program().hash(), at);
  }

  void declined(Effect.Decline left, Author author) {
    Notice.Kind kind = left.term() instanceof Proc.Send ? Notice.Kind.BOUNCE : Notice.Kind.DROP;
    note(report(), kind, left.why(), author.code().program().hash(), left.at());
  }

  /** Tells a message's sender that it bounced, and where in which program it went wrong. */
  void bounced(Message message, Fault why, Hash program, int at) {
    note(reportOf(message.cause()), Notice.Kind.BOUNCE, why, program, at);
  }

  /** Tells the deployment behind a receive that it was dropped. */
  void dropped(Continuation parked, Fault why) {
    Hash program = parked.author().code().program().hash();
    note(reportOf(parked.cause()), Notice.Kind.DROP, why, program, parked.receive().at());
  }

  /** Bounces a message or drops a continuation that is not in the state. Its tokens go home. */
  void turnAway(Term term, Fault why) {
    if (term instanceof Continuation parked) {
      dropped(parked, why);
    } else if (term instanceof Message message) {
      bounced(message, why, message.sender().program(), message.sender().at());
    }
    term.stacks().forEach(this::sendHome);
  }

  /** The purses that this cut leaves with no balance and nothing held, in order. */
  List<Hash> emptied(Purses purses, ToLongFunction<Hash> heldBefore) {
    return changes.emptied(purses, heldBefore);
  }

  List<Progress> progress() {
    stopTracing();
    List<Progress> progress = new ArrayList<>(reports.size());
    for (Report report : reports.values()) {
      progress.add(report.toProgress(state.agenda().firstRun(report.deployment()) != null));
    }
    return progress;
  }

  /** Brings open runs' accounts and the tokens held by purse up to date, for the next counters. */
  Counters close(long timeMs, Usage usage, Pacing pacing) {
    for (Report report : reports.values()) {
      Run run = state.agenda().firstRun(report.deployment());
      Account account = report.account();
      if (run != null && account != null) {
        run.setAccount(account);
        state.touch(run);
      }
    }
    long held = heldAtStart - unreleased + changes.changeHeld(state.held(), timeMs);
    Invariant.check(held == state.heldTokens(), "the terms hold what came in and did not leave");
    Counters before = state.counters();
    Hash pairingHash =
        pairings.size() == 0 ? before.pairings() : pairings.hash(before.pairings()).digest();
    return new Counters(
        state.nextSerial(),
        before.spent() + spent,
        before.reductions() + reductions,
        pairingHash,
        usage,
        pacing);
  }

  private void stopTracing() {
    if (current != null) {
      current.scope().setServed(false);
    }
  }

  private void note(Leg.Kind kind, Hash giver, Hash payee, long count) {
    if (!giver.equals(payee)) {
      note(new Leg(kind, Hash.ZERO, giver, payee, count));
    }
  }

  private void note(Leg leg) {
    report().add(leg, state.edition());
  }

  /** A run of a few origins goes straight from them, with no leg for the home that it passed. */
  private void noteRehoming(Stack.Tokens run, Hash home) {
    Stack parts = Origins.areKnownOf(run) && !run.home().equals(home) ? Origins.partsOf(run) : null;
    if (parts == null || parts.runCount() > Origins.FEW_RUNS) {
      note(Leg.Kind.REHOME, run.home(), home, run.count());
      return;
    }
    for (int i = 0; i < parts.runCount(); i++) {
      meter.count(ORIGIN_TICKS);
      replaceRehoming(parts.run(i), run.home(), Leg.Kind.REHOME, home);
    }
  }

  /** The receipt names the origin, so that purse counts as touched. */
  private void replaceRehoming(Stack.Tokens origin, Hash home, Leg.Kind kind, Hash payee) {
    changeHeld(origin.home(), 0);
    note(Leg.Kind.REHOME, origin.home(), home, -origin.count());
    note(kind, origin.home(), payee, origin.count());
  }

  private boolean keepsEveryLeg() {
    return state.edition().has(KEEPS_EVERY_LEG);
  }

  private void release(Stack stack, Fate fate, @Nullable Hash newHome) {
    Hash remembered = keepsEveryLeg() ? newHome : null;
    int done = 0;
    for (; done < stack.runCount(); done++) {
      if (done >= RUNS_PAID_AT_ONCE
          && defers(stack, done, rest -> new Task.Release(rest, fate == Fate.SPENT, remembered))) {
        unreleased += stack.runs().slice(done, stack.runCount()).tokens();
        break;
      }
      release(stack.run(done), fate);
    }
    while (newHome != null && done > 0) {
      noteRehoming(stack.run(--done), newHome);
    }
  }

  /** Queues the runs of a stack from an index on, if the slice has no room for them. */
  private boolean defers(Stack stack, int from, Function<Stack, Task.Work> work) {
    if (serving == null || slice.hasRoom()) {
      return false;
    }
    queues.add(serving, Task.NO_AUTHOR, work.apply(runsFrom(from, stack)));
    return true;
  }

  private static Stack runsFrom(int index, Stack stack) {
    return new Stack(stack.runs().slice(index, stack.runCount()));
  }

  /** Accounts for tokens that stop being held for their home, and returns how many they are. */
  private long release(Stack.Tokens run, Fate fate) {
    meter.count(RUN_OF_TOKENS_TICKS);
    changeHeld(run.home(), -run.count());
    if (fate == Fate.SPENT) {
      note(new Leg(Leg.Kind.FUEL, run.home(), run.count()));
    }
    Account account = accountOf(run.source());
    if (account != null) {
      account.settle(run.home(), run.count(), fate);
    }
    return run.count();
  }

  /** A deployment has an account until the end of the cut in which its first run ends. */
  private @Nullable Account accountOf(Hash deployment) {
    if (report().deployment().equals(deployment)) {
      return report().account();
    }
    boolean isOpen = reports.containsKey(deployment) || state.agenda().firstRun(deployment) != null;
    return isOpen ? reportOf(deployment).account() : null;
  }

  private Report reportOf(Hash deployment) {
    Report report = reports.get(deployment);
    if (report == null) {
      meter.count(Cost.RECORD_TICKS);
      Run run = state.agenda().firstRun(deployment);
      Account account = run == null ? null : run.account();
      report = new Report(deployment, account == null ? null : account.copy());
      reports.put(deployment, report);
    }
    return report;
  }

  private void changeHeld(Hash purse, long count) {
    change(purse, count, 0);
  }

  private void credit(Hash purse, long count) {
    report().credit(purse, count);
    change(purse, 0, count);
  }

  private void note(Report report, Notice.Kind kind, Fault why, Hash program, int at) {
    Notice notice =
        new Notice(
            kind, why.reason(), why.detail(), program, Position.line(at), Position.column(at));
    meterReceipt(report, it -> it.note(notice, state.edition()));
  }

  private void meterReceipt(Report report, Consumer<Report> addition) {
    long before = report.bytes();
    addition.accept(report);
    meter.count((report.bytes() - before) * Cost.RECEIPT_BYTE_TICKS);
    longOutputTicks += Cost.ofLongOutput(report.bytes()) - Cost.ofLongOutput(before);
  }

  /**
   * A purse's balance and its held total are written once in a cut, however often it is touched.
   */
  private void change(Hash purse, long moreHeld, long moreBalance) {
    meter.count(changes.add(purse, moreHeld, moreBalance) ? 2L * Cost.RECORD_TICKS : 0);
  }
}
