package tollgate.validator.door;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.state.Glimpse;
import tollgate.state.Ledger;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Verdicts;
import tollgate.validator.history.History;
import tollgate.validator.history.Lookups;
import tollgate.validator.history.Ration;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;

/** Checks what clients submit, in a fair order and within a share of the core. */
public final class Door {
  /** For what is likely to pass. About 4,000 may wait. */
  static final CheckQueue.Limits PROMPT = new CheckQueue.Limits(500_000, 500_000, 12_000, 48);

  /** For a connection that is failing, or whose first deployment is a large one. */
  static final CheckQueue.Limits DOUBTFUL = new CheckQueue.Limits(40_000, 100_000, 4_000, 1);

  private static final int UNGLIMPSED_BATCHES_MAX = 16;

  private static final Unavailable TOO_EARLY =
      new Unavailable(Unavailable.Reason.TOO_EARLY, "the validity window has yet to open");
  static final Unavailable HANDED_OVER =
      new Unavailable(Unavailable.Reason.BEHIND, "the committee has changed; send it again");
  public static final Unavailable REBUILDING =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator is rebuilding its state");

  /** Unlike the other answers of a validator that is behind, this takes a search of history. */
  static final Unavailable UNDECIDED =
      new Unavailable(Unavailable.Reason.BEHIND, "the window's last cuts are not certified yet");

  private static final Set<Denial> FOR_ALL =
      EnumSet.of(
          Denial.BACKLOG,
          Denial.RETRY,
          Denial.UNHEARD,
          Denial.CROWDED,
          Denial.PAYER_QUEUED,
          Denial.WORK,
          Denial.LINE,
          Denial.DISK,
          Denial.IDS);

  private final Loop loop;
  private final Executor executor;
  private final Verdicts verdicts;
  private final History history;
  private final Lane lane;
  private final Predicate<Hash> awaitsCertificate;
  private final Metrics metrics;
  private final CheckQueue prompt;
  private final CheckQueue doubtful;
  private final Lag lag = new Lag();

  // After a glimpse that did not do, so many batches go without one. It doubles each time.
  private int unglimpsedBatches;
  private int unglimpsedBatchesLeft;

  public Door(
      Loop loop,
      Executor executor,
      Verdicts verdicts,
      History history,
      Lane lane,
      Predicate<Hash> awaitsCertificate,
      Metrics metrics) {
    this.loop = loop;
    this.executor = executor;
    this.verdicts = verdicts;
    this.history = history;
    this.lane = lane;
    this.awaitsCertificate = awaitsCertificate;
    this.metrics = metrics;
    Consumer<Submission> evict = submission -> deny(submission, Denial.QUEUE_FULL);
    this.prompt =
        new CheckQueue(loop, PROMPT, this::checkAtAGlimpse, evict, lane::microsUntilBlock);
    this.doubtful = new CheckQueue(loop, DOUBTFUL, this::check, evict, lane::microsUntilBlock);
  }

  /**
   * With {@code closed}, only bytes that are no deployment at all get another answer.
   *
   * @param answerTo gives who is to be answered, by position
   */
  public void submit(
      long source,
      List<Arrival> batch,
      Optional<Unavailable> closed,
      IntFunction<Consumer<Admission>> answerTo) {
    Gate gate = lane.gate();
    metrics.count(Count.SUBMITTED, batch.size());
    gate.prefetch(batch, Arrival::id);
    gate.shares.prefetch(batch, Arrival::payer);
    boolean hasDiskForAll = history.ration().admitsDear();
    gate.clock.holdFor(
        () -> {
          for (int i = 0; i < batch.size(); i++) {
            submit(source, batch.get(i), closed, hasDiskForAll, answerTo.apply(i));
          }
        });
  }

  private void submit(
      long source,
      Arrival arrival,
      Optional<Unavailable> closed,
      boolean hasDiskForAll,
      Consumer<Admission> answer) {
    Consumer<Admission> counted =
        admission -> {
          answer.accept(admission);
          note(source, admission);
        };
    Verdict<Deployment> verdict =
        arrival.read() instanceof Verdict.Valid<Deployment>(Deployment it)
            ? verdicts.checkNetwork(it)
            : arrival.read();
    if (verdict instanceof Verdict.Rejected<Deployment>(Invalid reason)) {
      counted.accept(new Admission.Rejected(reason));
      return;
    }
    Deployment read = verdict.orThrow();
    if (arrival.isRetry()) {
      lane.gate().holdBackAsRetry(read.id());
    }
    Submission submission =
        new Submission(
            source,
            arrival.bytes(),
            read,
            arrival.payer(),
            lane.programInLedger(read.programHash()),
            lane.gate().clock.nowMicros(),
            counted);
    if (closed.isPresent()) {
      submission.turnAway(closed.get());
    } else {
      screen(submission, hasDiskForAll);
    }
  }

  /** What any retry would now be told, so that a batch of them need not even be decoded. */
  public Optional<Unavailable> whyNoRetries() {
    return Optional.of(Denial.RETRY.answer).filter(_ -> !lane.gate().hasRoomForRetries());
  }

  /**
   * Whether a stall or an overload gives honest clients this answer, before any signature is
   * checked.
   */
  public static boolean isShut(Unavailable why) {
    return switch (why.reason()) {
      case STALE, BEHIND -> !why.equals(UNDECIDED);
      default -> FOR_ALL.contains(Denial.of(why));
    };
  }

  /** A quorum has certified this height, which we may have yet to execute. */
  public void onNetworkCertified(long height) {
    lag.onHeard(height, executor.executedHeight(), loop.nowMicros());
  }

  /** Whether a quorum is well ahead of this validator. */
  public boolean isLagging() {
    return lag.isLong(executor.executedHeight(), loop.nowMicros());
  }

  /** The checks that cost next to nothing. */
  private void screen(Submission submission, boolean hasDiskForAll) {
    Deployment deployment = submission.deployment();
    if (deployment.window().untilMs() < executor.executedTimeMs()) {
      answerFromHistory(submission, Door::fateOfLate);
    } else if (deployment.window().fromMs() > executor.executedTimeMs()) {
      submission.turnAway(TOO_EARLY);
    } else if (lane.mempool().isFull()) {
      deny(submission, Denial.QUEUE_FULL);
    } else {
      Claim claim = lane.claimOf(submission, 0);
      Optional<Denial> denial = denialOf(submission, claim, hasDiskForAll);
      if (denial.isPresent()) {
        deny(submission, denial.get());
      } else {
        queue(submission, claim);
      }
    }
  }

  /** A copy of what is pending here takes no room, so a client may always come back to wait. */
  private Optional<Denial> denialOf(Submission submission, Claim claim, boolean hasDiskForAll) {
    if (lane.isPending(submission.deployment().id())) {
      return Optional.empty();
    }
    if (lag.isLong(executor.executedHeight(), submission.submittedMicros())) {
      return Optional.of(Denial.LAGGING);
    }
    if (lane.isUnheard()) {
      return Optional.of(Denial.UNHEARD);
    }
    if (!hasDiskForAll && !hasDiskFor(submission, 0)) {
      return Optional.of(Denial.DISK);
    }
    Gate gate = lane.gate();
    if (!gate.connections.grantsCheck(submission.source(), submission.checkCost())) {
      return Optional.of(Denial.FAILING);
    }
    return gate.isUnderWay(claim.id())
        ? Optional.empty()
        : lane.denialByQueue(submission, claim)
            .or(() -> gate.denialOfCheck(claim, submission.source()));
  }

  private boolean hasDiskFor(Submission submission, long bound) {
    Ration ration = history.ration();
    return ration.admitsDear()
        || (ration.admitsOrdinary()
            && !submission.claim(bound, submission.known().isEmpty()).isDear());
  }

  private void queue(Submission submission, Claim claim) {
    Gate gate = lane.gate();
    if (gate.connections.isPromising(submission.source(), submission.checkCost())) {
      submission.whenAnswered(gate.onChecking(claim));
      prompt.add(submission);
    } else {
      doubtful.add(submission);
    }
  }

  private void deny(Submission submission, Denial denial) {
    metrics.count(denial.count);
    submission.turnAway(denial.answer);
  }

  /** A batch of ordinary ones is one job, and waits for no cut to end. */
  private void checkAtAGlimpse(List<Submission> batch, LongConsumer done) {
    Optional<Glimpse> glimpse = executor.ledger().flatMap(Ledger::glimpse);
    unglimpsedBatchesLeft = Math.max(-1, unglimpsedBatchesLeft - 1);
    if (glimpse.isEmpty() || unglimpsedBatchesLeft >= 0 || !mayDoWithAGlimpse(batch)) {
      check(batch, done);
      return;
    }
    loop.work(
        Loop.Worker.DOOR,
        () ->
            Inspection.against(glimpse.get(), batch)
                .map(it -> Inspection.withProofs(it, verdicts, _ -> false, loop.assistants())),
        results -> {
          unglimpsedBatches =
              results.isPresent() ? 0 : Math.min(2 * unglimpsedBatches + 1, UNGLIMPSED_BATCHES_MAX);
          unglimpsedBatchesLeft = unglimpsedBatches / 2;
          results.ifPresentOrElse(it -> conclude(it, done), () -> check(batch, done));
        });
  }

  private boolean mayDoWithAGlimpse(List<Submission> batch) {
    Gate gate = lane.gate();
    for (Submission each : batch) {
      if (each.known().isEmpty()
          || !Glimpse.isOrdinary(each.deployment().intent())
          || gate.wasInACut(each.deployment().id())) {
        return false;
      }
    }
    return !gate.overdrafts.areTooMany();
  }

  private void check(List<Submission> batch, LongConsumer done) {
    boolean checksDraws = lane.gate().overdrafts.areTooMany();
    executor.ask(
        ledger -> Inspection.against(ledger, batch, checksDraws),
        first -> {
          if (first.isPresent()) {
            checkProofs(first.get(), done);
          } else {
            batch.forEach(submission -> submission.turnAway(REBUILDING));
            done.accept(0);
          }
        });
  }

  private void checkProofs(List<Inspection> batch, LongConsumer done) {
    Set<Hash> active =
        batch.stream()
            .filter(each -> each instanceof Inspection.Fresh fresh && fresh.balance() == 0)
            .map(each -> each.submission().payer())
            .filter(lane.gate().shares::hasRunLately)
            .collect(Collectors.toSet());
    loop.work(
        Loop.Worker.DOOR,
        () -> Inspection.withProofs(batch, verdicts, active::contains, loop.assistants()),
        results -> conclude(results, done));
  }

  private void conclude(List<Inspection> results, LongConsumer done) {
    lane.gate().clock.holdFor(() -> concludeAtOnce(results, done));
  }

  private void concludeAtOnce(List<Inspection> results, LongConsumer done) {
    long admittedCost = 0;
    for (Inspection result : results) {
      admittedCost += answer(result);
    }
    lane.offer();
    done.accept(admittedCost);
  }

  /** Returns the cost of its check if it is admitted, and new here. */
  private long answer(Inspection result) {
    Submission submission = result.submission();
    if (result instanceof Inspection.Judged && mayLackReceipt(submission)) {
      answerFromHistory(submission, Door::fateOfJudged);
      return 0;
    }
    Admission admission =
        switch (result) {
          case Inspection.Passed(_, long balance, var pending, var lack) ->
              lack == null || lane.gate().shares.hasRunLately(submission.payer())
                  ? admit(submission, balance, pending)
                  : new Admission.NotAdmitted(lack);
          case Inspection.Answered(_, var given) -> given;
          case Inspection.Judged _ -> new Admission.Admitted(submission.deployment().id(), false);
          case Inspection.Fresh _ -> throw new IllegalStateException("proofs were not checked");
        };
    submission.answer(admission);
    return admission instanceof Admission.Admitted it && it.isNew() ? submission.checkCost() : 0;
  }

  /** A draw that is short is for the merge to refuse: only that refusal is final and certified. */
  private Admission admit(Submission submission, long balance, Pending pending) {
    if (lane.isPending(pending.id())) {
      return new Admission.Admitted(pending.id(), false);
    }
    lane.gate().shares.onBalance(submission.payer(), balance);
    Optional<Denial> denial =
        hasDiskFor(submission, pending.fuel)
            ? lane.admit(submission, pending)
            : Optional.of(Denial.DISK);
    if (denial.isPresent()) {
      metrics.count(denial.get().count);
      return new Admission.NotAdmitted(denial.get().answer);
    }
    history.ration().onAdmitted();
    metrics.time(Stage.DOOR, lane.gate().clock.nowMicros() - submission.submittedMicros());
    return new Admission.Admitted(pending.id(), true);
  }

  /** The ledger keeps an id for its whole window, which may outlast the id's receipts. */
  private boolean mayLackReceipt(Submission judged) {
    return !history.coverage().isWhole()
        && history.span().fromMs() > judged.deployment().window().fromMs()
        && !awaitsCertificate.test(judged.deployment().id());
  }

  private void answerFromHistory(
      Submission submission, BiFunction<Deployment, Lookups, Admission> fateOf) {
    history.ask(
        lookups -> fateOf.apply(submission.deployment(), lookups),
        fate -> {
          switch (fate) {
            case Answer.Given<Admission>(Admission admission) -> submission.answer(admission);
            case Answer.Withheld<Admission>(Unavailable why) -> submission.turnAway(why);
          }
        });
  }

  private static Admission fateOfJudged(Deployment judged, Lookups history) {
    return foundIn(history, judged.id()).orElse(new Admission.Unknown(judged.id()));
  }

  private static Optional<Admission> foundIn(Lookups history, Hash id) {
    return history.receiptsOf(id).stream()
        .findFirst()
        .map(
            oldest ->
                oldest.receipt().status() == Receipt.Status.FOLLOW_UP
                    ? new Admission.Unknown(id)
                    : new Admission.Admitted(id, false));
  }

  private static Admission fateOfLate(Deployment late, Lookups history) {
    Optional<Admission> found = foundIn(history, late.id());
    if (found.isPresent()) {
      return found.get();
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
        lane.gate().connections.onFailed(source);
      }
      case Admission.NotAdmitted(Unavailable why) -> {
        metrics.count(Count.NOT_ADMITTED);
        // The ledger gives these, so they have not been counted as they were denied.
        Denial denial = Denial.of(why);
        if (denial == Denial.CROWDED || denial == Denial.IDS || denial == Denial.PAYER_QUEUED) {
          metrics.count(denial.count);
        }
        boolean isUnfunded = why.reason() == Unavailable.Reason.SHORT_OF_FUNDS;
        metrics.count(Count.DENIED_UNFUNDED, isUnfunded ? 1 : 0);
        if (isUnfunded
            || why.reason() == Unavailable.Reason.LATER_RULES
            || why.reason() == Unavailable.Reason.NOT_AUTHORIZED) {
          lane.gate().connections.onFailed(source);
        }
      }
      case Admission.Expired _, Admission.Unknown _ -> metrics.count(Count.NOT_ADMITTED);
    }
  }
}
