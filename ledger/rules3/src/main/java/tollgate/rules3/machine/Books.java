package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.Position;
import tollgate.kernel.check.Instance;
import tollgate.machine.Notice;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;
import tollgate.rules3.machine.state.Account;
import tollgate.rules3.machine.state.Account.Fate;
import tollgate.rules3.machine.state.Continuation;
import tollgate.rules3.machine.state.Counters;
import tollgate.rules3.machine.state.Message;
import tollgate.rules3.machine.state.Run;
import tollgate.rules3.machine.state.State;
import tollgate.rules3.machine.state.Task;
import tollgate.rules3.machine.state.Term;

/**
 * One cut's accounts. Every token that enters or leaves the machine passes through here, and
 * nothing lasts until {@link #close}, so a dry run just throws its books away.
 */
final class Books {
  private static final int RUN_OF_TOKENS_TICKS = 8;

  private final State state;
  private final Meter meter;
  private final Map<Hash, Report> reports;
  private final Map<Hash, long[]> heldChanges;
  private final Encoder pairings = new Encoder();
  private final long heldAtStart;
  private @Nullable Report current;
  private long spent;
  private long reductions;

  Books(State state, Meter meter, int deployments) {
    this.reports = LinkedHashMap.newLinkedHashMap(deployments);
    this.heldChanges = HashMap.newHashMap(2 * deployments);
    this.state = state;
    this.meter = meter;
    this.heldAtStart = state.heldTokens();
  }

  /** Puts what follows down to the deployment behind a run. */
  void turnTo(Run run) {
    turnTo(run.deployment());
  }

  void turnTo(Hash deployment) {
    if (current == null || !current.deployment().equals(deployment)) {
      current = reportOf(deployment);
    }
  }

  Report report() {
    return Objects.requireNonNull(current, "no run is being served");
  }

  void debit(List<Instance.Claim> demand) {
    for (Instance.Claim claim : demand) {
      changeHeld(claim.purse(), claim.amount());
    }
  }

  /** Burns a token for each step from the front of a hand, and returns the rest. */
  Stack burn(Stack hand, long steps) {
    report().addReductions(steps);
    reductions += steps;
    Stack.Halves halves = hand.split(steps);
    for (int i = 0; i < halves.first().runCount(); i++) {
      spent += release(halves.first().run(i), Fate.SPENT);
    }
    return halves.rest();
  }

  void sendHome(Stack stack) {
    for (int i = 0; i < stack.runCount(); i++) {
      Stack.Tokens run = stack.run(i);
      report().credit(run.home(), release(run, Fate.RETURNED));
    }
  }

  void deposit(Stack stack, Hash purse) {
    for (int i = 0; i < stack.runCount(); i++) {
      Stack.Tokens run = stack.run(i);
      report().credit(purse, release(run, run.home().equals(purse) ? Fate.RETURNED : Fate.PAID));
    }
  }

  void rehome(Stack stack, Hash home) {
    for (int i = 0; i < stack.runCount(); i++) {
      changeHeld(home, release(stack.run(i), Fate.PAID));
    }
  }

  void pair(Task.Firing firing) {
    pairings.nat(firing.continuation().serial());
    pairings.list(firing.messages(), (message, out) -> out.nat(message.serial()));
  }

  void print(Rope values, boolean isError) {
    for (Value value : values) {
      if (report().hasRoom()) {
        meter.count(value.bytes() / 2);
        report().print(Printer.print(value), isError);
      }
    }
  }

  void fault(Fault fault, Author author, int at) {
    report().note(notice(Notice.Kind.FAULT, fault, author.code().program().hash(), at));
  }

  /** Tells a message's sender that it bounced, and where in which program it went wrong. */
  void bounced(Message message, Fault why, Hash program, int at) {
    reportOf(message.cause()).note(notice(Notice.Kind.BOUNCE, why, program, at));
  }

  /** Bounces a message or drops a continuation that is not in the state. Its tokens go home. */
  void turnAway(Term term, Fault why) {
    if (term instanceof Continuation parked) {
      Hash program = parked.author().code().program().hash();
      reportOf(parked.cause()).note(notice(Notice.Kind.DROP, why, program, parked.receive().at()));
    } else if (term instanceof Message message) {
      bounced(message, why, message.sender().program(), message.sender().at());
    }
    term.stacks().forEach(this::sendHome);
  }

  List<Progress> progress() {
    List<Progress> progress = new ArrayList<>(reports.size());
    for (Report report : reports.values()) {
      progress.add(report.toProgress(state.agenda().firstRun(report.deployment()) != null));
    }
    return progress;
  }

  /** Brings open runs' accounts and the tokens held by purse up to date, for the next counters. */
  Counters close(Map<Hash, Long> heldByPurse) {
    for (Report report : reports.values()) {
      Run run = state.agenda().firstRun(report.deployment());
      Account account = report.account();
      if (run != null && account != null) {
        run.setAccount(account);
        state.touch(run);
      }
    }
    long held = heldAtStart;
    for (Map.Entry<Hash, long[]> change : heldChanges.entrySet()) {
      long count = change.getValue()[0];
      if (count != 0) {
        held += count;
        heldByPurse.merge(change.getKey(), count, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
    Invariant.check(held == state.heldTokens(), "the terms hold what came in and did not leave");
    Counters before = state.counters();
    Hash pairingHash =
        pairings.size() == 0 ? before.pairings() : pairings.hash(before.pairings()).digest();
    return new Counters(
        state.nextSerial(), before.spent() + spent, before.reductions() + reductions, pairingHash);
  }

  /** Accounts for tokens that stop being held for their home, and returns how many they are. */
  private long release(Stack.Tokens run, Fate fate) {
    meter.count(RUN_OF_TOKENS_TICKS);
    changeHeld(run.home(), -run.count());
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
    return reports.computeIfAbsent(
        deployment,
        _ -> {
          Run run = state.agenda().firstRun(deployment);
          Account account = run == null ? null : run.account();
          return new Report(deployment, account == null ? null : account.copy());
        });
  }

  private void changeHeld(Hash purse, long count) {
    heldChanges.computeIfAbsent(purse, _ -> new long[1])[0] += count;
  }

  private static Notice notice(Notice.Kind kind, Fault why, Hash program, int at) {
    return new Notice(
        kind, why.reason(), why.detail(), program, Position.line(at), Position.column(at));
  }
}
