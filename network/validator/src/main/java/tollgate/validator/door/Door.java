package tollgate.validator.door;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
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
  /** For light deployments: half the core at most for failures, and about 4,000 waiting. */
  static final Line.Limits EXPRESS = new Line.Limits(1_000_000, 500_000, 12_000, 48, true);

  /** For large ones. Fairness among sources alone would give a busy one a share in thousands. */
  static final Line.Limits SLOW = new Line.Limits(50_000, 100_000, 4_000, 1, false);

  /** For senders in doubt. */
  static final Line.Limits LAST = new Line.Limits(15_000, 15_000, 1_000, 1, false);

  private static final Unavailable TOO_EARLY =
      new Unavailable(Unavailable.Reason.TOO_EARLY, "the validity window has yet to open");
  private static final Unavailable REBUILDING =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator is rebuilding its state");

  /** Unlike the other answers of a validator that is behind, this takes a search of history. */
  static final Unavailable UNDECIDED =
      new Unavailable(Unavailable.Reason.BEHIND, "the window's last cuts are not certified yet");

  private record Inspected(List<Inspection> results, long tookMicros) {}

  private final Loop loop;
  private final Executor executor;
  private final Verdicts verdicts;
  private final History history;
  private final Lane lane;
  private final Metrics metrics;
  private final Line express;
  private final Line slow;
  private final Line last;
  private final Lag lag = new Lag();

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
    Consumer<Submission> evict = submission -> deny(submission, Denial.QUEUE_FULL);
    this.express = new Line(loop, EXPRESS, this::check, evict);
    this.slow = new Line(loop, SLOW, this::check, evict);
    this.last = new Line(loop, LAST, this::check, evict);
  }

  /**
   * With {@code closed}, only bytes that are no deployment at all get another answer. {@code
   * withdrawn} hears if an admitted deployment is dropped because its turn never came.
   */
  public void submit(
      long source,
      byte[] bytes,
      Optional<Unavailable> closed,
      Consumer<Admission> answer,
      Consumer<Unavailable> withdrawn) {
    metrics.count(Count.SUBMITTED);
    Consumer<Admission> counted = answer.andThen(admission -> note(source, admission));
    switch (Deployment.read(bytes).then(verdicts::checkNetwork)) {
      case Verdict.Rejected<Deployment>(Invalid reason) ->
          counted.accept(new Admission.Rejected(reason));
      case Verdict.Valid<Deployment>(Deployment read) -> {
        Submission submission =
            new Submission(
                source,
                Bytes.wrap(bytes),
                read,
                read.payer(),
                loop.nowMicros(),
                counted,
                withdrawn);
        closed.ifPresentOrElse(why -> submission.turnAway(why), () -> screen(submission));
      }
    }
  }

  /**
   * Whether any deployment would have had this answer, before any check. A stall gives it to every
   * honest client, and no sender can bring it on itself, as it can a full queue.
   */
  public static boolean isShut(Unavailable why) {
    return switch (why.reason()) {
      case STALE, BEHIND -> !why.equals(UNDECIDED);
      default -> why.equals(Denial.BACKLOG.answer);
    };
  }

  /** A quorum has certified this height, which we may have yet to execute. */
  public void onNetworkCertified(long height) {
    lag.onHeard(height, executor.executedHeight(), loop.nowMicros());
  }

  /** The checks that cost next to nothing. */
  private void screen(Submission submission) {
    Deployment deployment = submission.deployment();
    if (deployment.window().untilMs() < executor.executedTimeMs()) {
      answerFromHistory(submission);
    } else if (deployment.window().fromMs() > executor.executedTimeMs()) {
      submission.turnAway(TOO_EARLY);
    } else if (lane.mempool().isFull()) {
      deny(submission, Denial.QUEUE_FULL);
    } else {
      ration(submission);
    }
  }

  /** A copy of what is pending here takes no room, so a client may always come back to wait. */
  private void ration(Submission submission) {
    Claim claim = lane.claimOf(submission, submission.programBytes(), 0, true);
    Optional<Denial> denial =
        lane.isPending(submission.deployment().id()) ? Optional.empty() : denialOf(claim);
    denial.ifPresentOrElse(why -> deny(submission, why), () -> line(submission, claim));
  }

  private Optional<Denial> denialOf(Claim claim) {
    if (lag.isLong(executor.executedHeight(), loop.nowMicros())) {
      return Optional.of(Denial.LAGGING);
    }
    return lane.backlog().hasRoom() ? lane.throttle().screen(claim) : Optional.of(Denial.BACKLOG);
  }

  private void line(Submission submission, Claim claim) {
    long cost = submission.checkCost(lane.ledgerHasProgram(submission.deployment().programHash()));
    if (lane.reputation().isUnpromising(claim)) {
      last.add(submission, cost);
    } else {
      (cost <= Cost.LIGHT_MAX ? express : slow).add(submission, cost);
    }
  }

  private void deny(Submission submission, Denial denial) {
    metrics.count(denial.count);
    submission.turnAway(denial.answer);
  }

  private void check(List<Submission> batch, Consumer<Line.Outcome> done) {
    executor.ask(
        ledger -> batch.stream().map(each -> Inspection.against(ledger, each)).toList(),
        first -> {
          if (first.isPresent()) {
            checkProofs(first.get(), done);
          } else {
            batch.forEach(submission -> submission.turnAway(REBUILDING));
            done.accept(new Line.Outcome(0, 0));
          }
        });
  }

  private void checkProofs(List<Inspection> batch, Consumer<Line.Outcome> done) {
    loop.work(
        Loop.Worker.DOOR,
        () -> {
          long begunMicros = loop.nowMicros();
          List<Inspection> results = batch.stream().map(each -> each.withProofs(verdicts)).toList();
          return new Inspected(results, loop.nowMicros() - begunMicros);
        },
        inspected -> {
          int before = lane.pendingCount();
          inspected.results().forEach(this::conclude);
          int admitted = Math.max(0, lane.pendingCount() - before);
          lane.offer();
          done.accept(new Line.Outcome(admitted, inspected.tookMicros()));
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
    Pending earlier = lane.mempool().get(pending.id());
    if (earlier != null) {
      earlier.watch(submission.withdrawn());
      submission.answer().accept(new Admission.Admitted(pending.id(), false));
      return;
    }
    Optional<Denial> denial = lane.enter(submission, pending, balance);
    if (denial.isPresent()) {
      deny(submission, denial.get());
      return;
    }
    metrics.time(Stage.DOOR, loop.nowMicros() - submission.submittedMicros());
    submission.answer().accept(new Admission.Admitted(pending.id(), true));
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
      return new Admission.NotAdmitted(UNDECIDED);
    }
    return history.covers(late.window())
        ? new Admission.Expired(late.id())
        : new Admission.Unknown(late.id());
  }

  private void note(long source, Admission admission) {
    switch (admission) {
      case Admission.Admitted(_, boolean isNew) -> metrics.count(Count.ADMITTED, isNew ? 1 : 0);
      case Admission.Rejected _ -> {
        metrics.count(Count.INVALID);
        lane.reputation().onOffence(source);
      }
      case Admission.NotAdmitted(Unavailable why) -> {
        metrics.count(Count.NOT_ADMITTED);
        if (why.reason() == Unavailable.Reason.SHORT_OF_FUNDS) {
          metrics.count(Count.DENIED_UNFUNDED);
          lane.reputation().onOffence(source);
        }
      }
      case Admission.Expired _, Admission.Unknown _ -> metrics.count(Count.NOT_ADMITTED);
    }
  }
}
