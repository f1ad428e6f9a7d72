package tollgate.machine;

import java.util.List;
import java.util.Objects;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.Header;
import tollgate.kernel.check.Instance;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Account;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** Turns an accepted deployment into a run with one task: its root activation. */
final class Launcher {
  /**
   * Nothing checks a program's source, so none may start whose meaning that would change. But a
   * purse that is bound to one has no other way to be spent.
   */
  private static final Gate IGNORES_SOURCE = Gate.since(5);

  private Launcher() {}

  static Run launch(Accepted deployment, CutContext cut) {
    Code code = cut.state().codeOf(deployment.instance().program());
    return launch(deployment, code, timeOf(deployment, cut), cut);
  }

  /** The time that a deployment was given. */
  static long timeOf(Accepted deployment, CutContext cut) {
    return cut.purses().elsewhere().acceptedMs(deployment.id(), cut.timeMs());
  }

  /** One that only burns so many steps, and faults for lack of room. */
  static Run launchToPay(Accepted deployment, long steps, CutContext cut) {
    Code code = cut.state().codeOf(deployment.instance().program());
    Run run = launch(deployment, code, timeOf(deployment, cut), steps, cut);
    run.bar(Run.Bar.TRIAL);
    return run;
  }

  static Run launch(Accepted deployment, Code code, long acceptedMs, CutContext cut) {
    return launch(deployment, code, acceptedMs, deployment.instance().unwrapSteps(), cut);
  }

  private static Run launch(
      Accepted deployment, Code code, long acceptedMs, long entrySteps, CutContext cut) {
    Instance instance = deployment.instance();
    Hash id = deployment.id();
    Invariant.check(cut.state().agenda().firstRun(id) == null, "a deployment runs only once");
    long serial = cut.state().takeSerial();
    List<Instance.Claim> demand = deployment.demand();
    Run run =
        Run.ofDeployment(
            serial, id, cut.height(), acceptedMs, Account.of(demand), deployment.party());
    if (cut.has(Clock.KEEPS_ORDER) && code.profile().isIsolated()) {
      run.isolate();
    } else {
      run.setSlices(cut.purses().elsewhere().slicesOf(id));
    }

    Deposit deposit = deployment.deposit();
    Author author =
        new Author(
            serial,
            id,
            code,
            deployment.signers(),
            deployment.company(),
            instance.labels(),
            deposit.growth(),
            cut.has(Ways.ARE_KNOWN) && !instance.labels().isEmpty()
                ? Ways.onwardOf(code.profile(), deployment.imports())
                : null);
    run.addNames(instance.labels().size());
    if (cut.has(IGNORES_SOURCE) && !deployment.hasBoundPurse() && code.flow().restsOnSource()) {
      run.bar(Run.Bar.SOURCE);
    }
    cut.state().add(run);
    cut.books().turnTo(run);
    cut.books().debit(demand);
    Hash payer = instance.purses().getFirst();
    cut.placeholders()
        .begin(
            author,
            deployment.intent(),
            Stack.of(id, payer, deposit.tokensForProgram()),
            deposit.wayOutUnits());
    cut.deposits().begin(run, Stack.of(id, payer, deposit.tokensForTerms()));
    if (deposit.keptId() != null) {
      cut.placeholders().keep(deposit.keptId());
    }

    Stack hand = Stack.of(id, payer, instance.fuel());
    Rope frame = rootFrame(deployment, author);
    cut.queues().add(run, serial, new Task.Start(author, Task.Start.ROOT, frame, hand, entrySteps));
    return run;
  }

  private static Rope rootFrame(Accepted deployment, Author author) {
    Instance instance = deployment.instance();
    Header header = author.code().program().program().header();
    List<Hash> purses = instance.purses();
    Value[] frame = new Value[header.slots()];
    int slot = 0;
    for (var argument : instance.inputs()) {
      frame[slot++] = Value.of(argument);
    }
    for (Hash purse : purses) {
      frame[slot++] = Value.of(purse);
    }
    for (Publication imported : deployment.imports()) {
      frame[slot++] = imported.sendOnly();
    }
    for (int i = 0; i < header.publications().size(); i++) {
      var type = header.publications().get(i).type();
      frame[slot++] = new Name(author.id(), author.serial(), i, author, type, true);
    }
    for (Header.Open open : header.opens()) {
      frame[slot++] = author.code().constant(open.name());
    }
    Hash owner = Objects.requireNonNullElse(author.company(), author.deployer());
    for (int i = 0; i < header.draws().size(); i++) {
      Hash purse = purses.get(header.draws().get(i).purse());
      frame[slot++] = Stack.of(author.id(), purse, owner, instance.drawAmount(i));
    }
    return Rope.of(frame);
  }
}
