package tollgate.validator.door;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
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

/** Checks what clients submit, in a fair order and within a share of the core. */
public final class Door {
  /** For light deployments: half the core at most, and about 4,000 waiting. */
  static final Line.Limits EXPRESS = new Line.Limits(1_000_000, 500_000, 4);

  /**
   * For large ones, and for sources whose last one failed. Fairness among sources alone would give
   * an honest connection one share in thousands.
   */
  static final Line.Limits SLOW = new Line.Limits(100_000, 100_000, 1);

  private static final int SUSPECTS_MAX = 16_384;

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
  private final Line express;
  private final Line slow;
  private final Recent<Long, Boolean> suspects = new Recent<>(SUSPECTS_MAX);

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
    this.express = new Line(loop, EXPRESS, this::check);
    this.slow = new Line(loop, SLOW, this::check);
  }

  /** With {@code closed}, only bytes that are no deployment at all get another answer. */
  public void submit(
      long source, byte[] bytes, Optional<Unavailable> closed, Consumer<Admission> answer) {
    metrics.count(Count.SUBMITTED);
    Consumer<Admission> counted = answer.andThen(admission -> note(source, admission));
    switch (Deployment.read(bytes).then(verdicts::checkNetwork)) {
      case Verdict.Rejected<Deployment>(Invalid reason) ->
          counted.accept(new Admission.Rejected(reason));
      case Verdict.Valid<Deployment>(Deployment read) -> {
        Submission submission =
            new Submission(
                source, Bytes.wrap(bytes), read, read.payer(), loop.nowMicros(), counted);
        closed.ifPresentOrElse(why -> submission.turnAway(why), () -> screen(submission));
      }
    }
  }

  /** The checks that cost next to nothing. */
  private void screen(Submission submission) {
    Deployment deployment = submission.deployment();
    if (deployment.window().untilMs() < executor.executedTimeMs()) {
      answerFromHistory(submission);
    } else if (deployment.window().fromMs() > executor.executedTimeMs()) {
      submission.turnAway(TOO_EARLY);
    } else if (lane.mempool().isFull()) {
      submission.turnAway(Unavailable.BUSY);
    } else if (!lane.throttle().mayCheck(claimOf(submission, submission.programBytes(), 0, true))) {
      submission.turnAway(THROTTLED);
    } else {
      long cost = submission.checkCost(lane.ledgerHasProgram(deployment.programHash()));
      boolean isExpress = cost <= Cost.LIGHT_MAX && suspects.get(submission.source()) == null;
      (isExpress ? express : slow).add(submission, cost);
    }
  }

  private void check(List<Submission> batch, Runnable done) {
    executor.ask(
        ledger -> batch.stream().map(each -> Inspection.against(ledger, each)).toList(),
        first -> {
          if (first.isPresent()) {
            checkProofs(first.get(), done);
          } else {
            batch.forEach(submission -> submission.turnAway(REBUILDING));
            done.run();
          }
        });
  }

  private void checkProofs(List<Inspection> batch, Runnable done) {
    loop.work(
        Loop.Worker.DOOR,
        () -> batch.stream().map(each -> each.withProofs(verdicts)).toList(),
        inspected -> {
          inspected.forEach(this::conclude);
          lane.offer();
          done.run();
        });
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
      submission.turnAway(THROTTLED);
      return;
    }
    lane.enter(pending, delayMicros.getAsLong());
    metrics.time(Stage.DOOR, loop.nowMicros() - submission.submittedMicros());
    submission.answer().accept(new Admission.Admitted(pending.id(), true));
  }

  private Throttle.Claim claimOf(
      Submission submission, int programBytes, long bound, boolean isCovered) {
    Hash program = submission.deployment().programHash();
    long cost = submission.costByHash();
    if (programBytes > 0
        && !lane.mempool().hasProgram(program)
        && !lane.ledgerHasProgram(program)) {
      // A new program is never light: a flood could otherwise hide each long run under a new hash.
      cost = Math.max(cost + Cost.ofBytes(programBytes), Cost.LIGHT_MAX + 1);
    }
    return new Throttle.Claim(
        submission.source(),
        submission.payer(),
        cost,
        lane.throttle().stepsOf(program, bound),
        isCovered);
  }

  private void answerFromHistory(Submission submission) {
    history.ask(
        lookups -> fateOf(submission.deployment(), lookups),
        fate -> {
          switch (fate) {
            case Answer.Given<Admission>(Admission admission) ->
                submission.answer().accept(admission);
            case Answer.Withheld<Admission>(Unavailable why) -> submission.turnAway(why);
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

  private void note(long source, Admission admission) {
    switch (admission) {
      case Admission.Admitted(_, boolean isNew) -> {
        if (isNew) {
          metrics.count(Count.ADMITTED);
          suspects.remove(source);
        }
      }
      case Admission.Rejected _ -> {
        metrics.count(Count.INVALID);
        suspects.put(source, true);
      }
      case Admission.NotAdmitted(Unavailable why) -> {
        metrics.count(Count.NOT_ADMITTED);
        if (why.reason() == Unavailable.Reason.SHORT_OF_FUNDS) {
          suspects.put(source, true);
        }
      }
      case Admission.Expired _, Admission.Unknown _ -> metrics.count(Count.NOT_ADMITTED);
    }
  }
}
