package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Verdicts;
import tollgate.validator.history.History;
import tollgate.validator.history.Lookups;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.Allowance;
import tollgate.validator.pace.FairQueue;

/** Checks what clients submit, in a fair order and within a share of the core. */
public final class Door {
  /** In {@link Cost}'s units, which are about twice what a check takes: half the core at most. */
  static final long COST_PER_SECOND = 1_000_000;

  /** What may wait to be checked: about 4,000 ordinary deployments, or 6 MiB of large ones. */
  static final long QUEUED_COST_MAX = 500_000;

  private static final long BATCH_COST = 4_000;
  private static final int BATCHES_MAX = 4;

  private static final Unavailable THROTTLED =
      new Unavailable(
          Unavailable.Reason.THROTTLED,
          "this sender, payer or size of deployment has had its share here for now");
  private static final Unavailable TOO_EARLY =
      new Unavailable(Unavailable.Reason.TOO_EARLY, "the validity window has yet to open");
  private static final Unavailable REBUILDING =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator is rebuilding its state");

  private final Loop loop;
  private final Executor executor;
  private final Verdicts verdicts;
  private final History history;
  private final Lane lane;
  private final Metrics metrics;
  private final FairQueue<Long, Submission> queue = new FairQueue<>(QUEUED_COST_MAX);
  private final Allowance core;
  private int batches;
  private boolean isCheckDue;

  public Door(
      Loop loop,
      Executor executor,
      Verdicts verdicts,
      History history,
      Lane lane,
      Metrics metrics) {
    this.loop = loop;
    this.executor = executor;
    this.verdicts = verdicts;
    this.history = history;
    this.lane = lane;
    this.metrics = metrics;
    this.core = new Allowance(COST_PER_SECOND, COST_PER_SECOND / 10.0, loop.nowMicros());
  }

  /** With {@code closed}, only bytes that are no deployment at all get another answer. */
  public void submit(
      long source, byte[] bytes, Optional<Unavailable> closed, Consumer<Admission> answer) {
    metrics.count(Count.SUBMITTED);
    Consumer<Admission> counted = answer.andThen(this::count);
    switch (Deployment.read(bytes).then(verdicts::checkNetwork)) {
      case Verdict.Rejected<Deployment>(Invalid reason) ->
          counted.accept(new Admission.Rejected(reason));
      case Verdict.Valid<Deployment>(Deployment read) -> {
        Submission submission =
            new Submission(
                source, Bytes.wrap(bytes), read, read.payer(), loop.nowMicros(), counted);
        closed.ifPresentOrElse(why -> turnAway(submission, why), () -> screen(submission));
      }
    }
  }

  /** The checks that cost next to nothing. */
  private void screen(Submission submission) {
    Deployment deployment = submission.deployment();
    if (deployment.window().untilMs() < executor.executedTimeMs()) {
      answerFromHistory(submission);
    } else if (deployment.window().fromMs() > executor.executedTimeMs()) {
      turnAway(submission, TOO_EARLY);
    } else if (lane.mempool().isFull()) {
      turnAway(submission, Unavailable.BUSY);
    } else if (!lane.throttle().mayCheck(claimOf(submission, programBytes(deployment), 0, true))) {
      turnAway(submission, THROTTLED);
    } else {
      queue.add(submission.source(), submission.checkCost(), submission);
      while (queue.isOverfull()) {
        turnAway(queue.evict(), Unavailable.BUSY);
      }
      checkSoon(0);
    }
  }

  /** Waits for the end of the loop's turn at least, so that a client's batch stays one batch. */
  private void checkSoon(long delayMicros) {
    if (!isCheckDue && !queue.isEmpty() && batches < BATCHES_MAX) {
      isCheckDue = true;
      loop.after(delayMicros, this::checkBatch);
    }
  }

  private void checkBatch() {
    isCheckDue = false;
    List<Submission> batch = new ArrayList<>();
    long cost = 0;
    while (!queue.isEmpty() && cost < BATCH_COST && core.left(loop.nowMicros()) >= 0) {
      batch.add(queue.take());
      cost += batch.getLast().checkCost();
    }
    if (!batch.isEmpty()) {
      core.spend(cost, loop.nowMicros());
      batches++;
      executor.ask(
          ledger -> batch.stream().map(each -> Inspection.against(ledger, each)).toList(),
          first -> first.ifPresentOrElse(this::checkProofs, () -> giveUp(batch)));
    }
    checkSoon(core.waitMicros(0, loop.nowMicros()));
  }

  private void checkProofs(List<Inspection> batch) {
    loop.work(
        Loop.Worker.DOOR,
        () -> batch.stream().map(each -> each.withProofs(verdicts)).toList(),
        inspected -> {
          inspected.forEach(this::conclude);
          lane.offer();
          endBatch();
        });
  }

  private void giveUp(List<Submission> batch) {
    batch.forEach(submission -> turnAway(submission, REBUILDING));
    endBatch();
  }

  private void endBatch() {
    batches--;
    checkSoon(0);
  }

  private void conclude(Inspection inspection) {
    switch (inspection) {
      case Inspection.Answered(var submission, var admission) ->
          submission.answer().accept(admission);
      case Inspection.Passed(var submission, long balance, var pending) ->
          admit(submission, balance, pending);
      case Inspection.Funded _ -> throw new IllegalStateException("proofs were not checked");
    }
  }

  /**
   * Only the fuel must be there. A draw that is short is for the merge to refuse, since only that
   * refusal is final and certified.
   */
  private void admit(Submission submission, long balance, Pending pending) {
    if (lane.isPending(pending.id())) {
      submission.answer().accept(new Admission.Admitted(pending.id(), false));
      return;
    }
    boolean isCovered = lane.mempool().fuelInFlight(submission.payer()) <= balance - pending.fuel;
    OptionalLong delayMicros =
        lane.throttle()
            .admit(claimOf(submission, pending.program.bytes().length, pending.fuel, isCovered));
    if (delayMicros.isEmpty()) {
      turnAway(submission, THROTTLED);
      return;
    }
    lane.enter(pending, delayMicros.getAsLong());
    metrics.time(Stage.DOOR, loop.nowMicros() - submission.submittedMicros());
    submission.answer().accept(new Admission.Admitted(pending.id(), true));
  }

  private Throttle.Claim claimOf(
      Submission submission, int programBytes, long bound, boolean isCovered) {
    Hash program = submission.deployment().programHash();
    long cost = submission.costByHash() + Cost.ofSteps(lane.throttle().stepsOf(program, bound));
    if (programBytes > 0
        && !lane.mempool().hasProgram(program)
        && !lane.ledgerHasProgram(program)) {
      // A new program is never light: a flood could otherwise hide each long run under a new hash.
      cost = Math.max(cost + Cost.ofBytes(programBytes), Cost.LIGHT_MAX + 1);
    }
    return new Throttle.Claim(submission.source(), submission.payer(), cost, isCovered);
  }

  private void answerFromHistory(Submission submission) {
    history.ask(
        lookups -> fateOf(submission.deployment(), lookups),
        fate -> {
          switch (fate) {
            case Answer.Given<Admission>(Admission admission) ->
                submission.answer().accept(admission);
            case Answer.Withheld<Admission>(Unavailable why) -> turnAway(submission, why);
          }
        });
  }

  private static Admission fateOf(Deployment late, Lookups history) {
    List<CertifiedReceipt> receipts = history.receiptsOf(late.id());
    if (!receipts.isEmpty()) {
      boolean isAnswerPruned = receipts.getFirst().receipt().status() == Receipt.Status.FOLLOW_UP;
      return isAnswerPruned
          ? new Admission.Unknown(late.id())
          : new Admission.Admitted(late.id(), false);
    }
    if (history.span().untilMs() <= late.window().untilMs()) {
      return new Admission.NotAdmitted(
          new Unavailable(
              Unavailable.Reason.BEHIND, "the window's last cuts are not certified yet"));
    }
    return history.span().covers(late.window())
        ? new Admission.Expired(late.id())
        : new Admission.Unknown(late.id());
  }

  private static int programBytes(Deployment deployment) {
    return deployment.programBytes().map(Bytes::length).orElse(0);
  }

  private static void turnAway(Submission submission, Unavailable why) {
    submission.answer().accept(new Admission.NotAdmitted(why));
  }

  private void count(Admission admission) {
    switch (admission) {
      case Admission.Admitted(_, boolean isNew) -> metrics.count(Count.ADMITTED, isNew ? 1 : 0);
      case Admission.Rejected _ -> metrics.count(Count.INVALID);
      case Admission.NotAdmitted _, Admission.Expired _, Admission.Unknown _ ->
          metrics.count(Count.NOT_ADMITTED);
    }
  }
}
