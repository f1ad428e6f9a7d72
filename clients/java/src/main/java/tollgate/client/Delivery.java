package tollgate.client;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.Problem;

/**
 * Carries one deployment to its fate. It keeps one timer, for the next thing to do if nothing is
 * heard. Attempts that it has moved on from stay open, and may still bring the receipt.
 *
 * <p>A receipt that is merely slow is also awaited by id at the next validator, which costs that
 * one little. An answer that is overdue by what the client has seen gets an <i>early</i> copy, if
 * the budget for copies allows. Otherwise, and with nothing seen, the options' times apply.
 */
final class Delivery implements Dispatch.Job {
  private static final String LATER_RULES = "later-rules";
  private static final Set<String> REBUFFS =
      Set.of("short-of-funds", "not-authorized", LATER_RULES);
  private static final Set<String> NO_ROOM = Set.of("busy", "throttled");
  private static final Set<ErrorCode> FINAL_WORDS =
      Set.of(ErrorCode.INVALID, ErrorCode.EXPIRED, ErrorCode.PRUNED);
  private static final int QUICK_RETRIES = 3;
  private static final long PAUSE_MS_MIN = 50;
  private static final long PAUSE_MS_MAX = 1_000;
  private static final long RECONFIRM_MS = 250;

  /** A hedge that cannot be paid for is put off, but not for ever. */
  private static final int HEDGE_ROUNDS_MAX = 4;

  private final Dispatch dispatch;
  private final Deployment deployment;
  private final Hash id;
  private final Itinerary itinerary;
  private final CompletableFuture<Result> result;
  private final long startNanos;
  private final long deadlineNanos;
  private final Set<Peer> sayExpired = new HashSet<>();
  private final Set<Peer> sayPruned = new HashSet<>();
  private final Set<Peer> sayInvalid = new HashSet<>();
  private final BitSet failed = new BitSet(0);
  private @Nullable Peer current;
  private @Nullable Attempt newest;

  /** The first attempt that was admitted, and then overdue. */
  private @Nullable Attempt late;

  private @Nullable Future<?> timer;
  private Problem lastProblem = new Problem(ErrorCode.UNREACHABLE, "timed out");
  private @Nullable Problem pruned;
  private int lastValidator;
  private int door;
  private long admissionMs;
  private long hedgeMs;
  private int attempts;
  private int setbacks;
  private int rebuffs;
  private int refusalsOfRoom;
  private boolean isWatched;
  private boolean isLate;
  private boolean hasCopiedEarly;
  private boolean isCheckedLocally;
  private boolean isConfirming;

  Delivery(
      Dispatch dispatch,
      Deployment deployment,
      List<Integer> preference,
      CompletableFuture<Result> result) {
    this.dispatch = dispatch;
    this.deployment = deployment;
    this.id = deployment.id();
    this.itinerary = dispatch.itinerary(preference);
    this.result = result;
    this.hedgeMs = dispatch.options().hedgeMs();
    this.startNanos = dispatch.clock().nanos();
    this.deadlineNanos =
        startNanos + TimeUnit.MILLISECONDS.toNanos(dispatch.options().patienceMs());
  }

  Hash id() {
    return id;
  }

  ReceiptForm form() {
    return dispatch.options().form();
  }

  /** Whether a true receipt is the one that ends this delivery. Any thread may ask. */
  boolean isAnsweredBy(CertifiedReceipt proof) {
    return proof.receipt().id().equals(id)
        && proof.receipt().status().isFinal()
        && proof.suits(form(), deployment.window());
  }

  @Override
  public void start() {
    tryNext();
  }

  @Override
  public void giveUp() {
    // "Pruned" tells the sender that it will not run now, which one validator cannot vouch for.
    Set<Peer> sayClosed = new HashSet<>(sayPruned);
    sayClosed.addAll(sayExpired);
    boolean isPruned = dispatch.roster().includesAnHonestOne(sayClosed);
    finish(new Fate.Unknown(pruned != null && isPruned ? pruned : lastProblem));
  }

  void onAdmitted(Attempt attempt) {
    Peer peer = attempt.peer();
    learn(dispatch.waitsAt(peer).admission(), attempt);
    if (admissionMs == 0) {
      admissionMs = Math.ceilDiv(dispatch.clock().nanos() - startNanos, 1_000_000);
    }
    lastProblem = Problem.PENDING;
    lastValidator = peer.index();
    if (peer.equals(current)) {
      awaitReceipt(attempt);
    }
  }

  void onReceipt(Attempt attempt, CertifiedReceipt proof) {
    Peer peer = attempt.peer();
    if (!result.isDone() && late != null && newest != null && hasServed(newest)) {
      late.peer().onOvertaken(late.sentNanos());
    } else {
      learn(dispatch.waitsAt(peer).receipt(), attempt);
    }
    if (proof.receipt().status() != Receipt.Status.REFUSED) {
      dispatch.onProgramRun(deployment.programHash());
    }
    if (!isLate && !result.isDone()) {
      dispatch.onPromptReceipt();
      peer.onPromptReceipt();
    }
    dispatch.onServed(attempt);
    if (!result.isDone() && late != null && !late.peer().region().equals(peer.region())) {
      dispatch.refundHedge();
    }
    if (!result.isDone()) {
      dispatch.retries().onReceipt();
    }
    if (itinerary.wantsArchive()) {
      peer.markAsArchive();
    }
    lastValidator = peer.index();
    finish(new Fate.Final(proof));
  }

  void onProblem(Attempt attempt, Problem said) {
    Problem problem =
        said.code() == ErrorCode.INVALID && !Validity.isForGood(said)
            ? new Problem(ErrorCode.NOT_ADMITTED, LATER_RULES, said.message())
            : said;
    Peer peer = attempt.peer();
    peer.judgeBy(problem);
    if (result.isDone()) {
      return;
    }
    if (problem.code() == ErrorCode.NEEDS_PROGRAM
        && !attempt.hasProgram()
        && deployment.programBytes().isPresent()) {
      send(peer, deployment);
      return;
    }
    itinerary.release(peer);
    lastValidator = peer.index();
    // A validator that is down says less of the deployment than one that turned it away.
    if (problem.code() != ErrorCode.UNREACHABLE || lastProblem.code() == ErrorCode.UNREACHABLE) {
      lastProblem = FINAL_WORDS.contains(problem.code()) ? unconfirmed(problem) : problem;
    }
    failed.set(peer.index());
    switch (problem.code()) {
      case INVALID -> onCalledInvalid(peer, problem);
      case EXPIRED -> onCalledExpired(peer);
      case PRUNED -> onCalledPruned(peer, problem);
      default -> onTurnedAway(peer, problem);
    }
    if (!result.isDone() && expiryNeedsProof()) {
      confirm(
          height ->
              dispatch.absence().isProved(id, deployment.window(), height, () -> !result.isDone()),
          deployment.window().untilMs(),
          new Fate.Expired());
    }
  }

  /** Enough say so, but as followers or at old addresses, and no one else is left to ask. */
  private boolean expiryNeedsProof() {
    return sayExpired.stream().filter(dispatch::isWitness).count() >= dispatch.witnessesAtHand()
        && dispatch
            .witnesses()
            .allMatch(it -> it.standing() != Peer.Standing.MEMBER || failed.get(it.index()));
  }

  private void onTurnedAway(Peer peer, Problem problem) {
    if (problem.reason().equals("busy")) {
      dispatch.onBusy();
      itinerary.onBusy(peer);
    }
    boolean isRationed = NO_ROOM.contains(problem.reason());
    // What others are about to call never joins the backlog.
    refusalsOfRoom += isRationed && !dispatch.publishes(deployment) ? 1 : 0;
    // Each door keeps a little room for retries, which many that come by one route soon use up.
    if (refusalsOfRoom >= QUICK_RETRIES) {
      itinerary.scatter();
    }
    // A window that is open by our clock will soon be so by a ledger's that lags.
    boolean isRebuff =
        REBUFFS.contains(problem.reason())
            || (problem.reason().equals("too-early")
                && deployment.window().fromMs() > dispatch.clock().timeMs());
    if (isRebuff && ++rebuffs >= dispatch.options().rebuffsMax()) {
      giveUp();
    } else {
      retryIfCurrent(peer, isRationed ? this::awaitRetry : this::tryNext);
    }
  }

  private void awaitRetry() {
    after(dispatch.options().patienceMs(), this::giveUp);
    dispatch
        .retries()
        .retry(
            refusalsOfRoom,
            () -> {
              boolean isWanted = !result.isDone() && current == null;
              if (isWanted) {
                tryNext();
              }
              return isWanted;
            });
  }

  private void onCalledInvalid(Peer peer, Problem problem) {
    sayInvalid.add(peer);
    if (isCheckedLocally && dispatch.roster().includesAnHonestOne(sayInvalid)) {
      confirm(byWordOf(sayInvalid), 0, new Fate.Invalid(problem));
    } else if (isCheckedLocally) {
      retryIfCurrent(peer);
    } else {
      isCheckedLocally = true;
      Threads threads = dispatch.threads();
      CompletableFuture.supplyAsync(
              () -> Validity.faultOf(deployment, dispatch.domain()), threads.checker())
          .thenAcceptAsync(
              fault ->
                  fault
                      .map(Problem::of)
                      .filter(Validity::isForGood)
                      .ifPresentOrElse(
                          found -> finish(new Fate.Invalid(found)), () -> retryIfCurrent(peer)),
              threads::onLoop);
    }
  }

  /**
   * Each witness brings two more, so a third of a large committee is asked in a few round trips.
   */
  private void onCalledExpired(Peer peer) {
    boolean isNewWitness = sayExpired.add(peer);
    if (dispatch.roster().includesAnHonestOne(sayExpired)) {
      confirm(byWordOf(sayExpired), deployment.window().untilMs(), new Fate.Expired());
    } else if (isNewWitness) {
      tryNext();
      if (attempts < 2 * dispatch.roster().witnessesMin()) {
        tryNext();
      }
    } else {
      retryIfCurrent(peer);
    }
  }

  /** Whether a fate holds, given a fresh height. */
  private interface Evidence {
    CompletableFuture<Boolean> holdsAt(long height);
  }

  private Evidence byWordOf(Set<Peer> witnesses) {
    return _ -> CompletableFuture.completedFuture(dispatch.roster().includesAnHonestOne(witnesses));
  }

  /**
   * Ends with a fate that invites another payment, if the evidence holds once today's committee is
   * known, and the ledger's time is seen to be past {@code afterMs}.
   */
  private void confirm(Evidence evidence, long afterMs, Fate fate) {
    if (isConfirming) {
      return;
    }
    isConfirming = true;
    after(dispatch.options().patienceMs(), this::giveUp);
    dispatch
        .present()
        .confirm()
        .thenComposeAsync(
            latest ->
                latest.timeMs() > afterMs
                    ? evidence.holdsAt(latest.height())
                    : CompletableFuture.completedFuture(false),
            dispatch.threads()::onLoop)
        .whenCompleteAsync(
            (holds, thrown) -> {
              isConfirming = false;
              if (thrown == null && holds) {
                finish(fate);
              } else {
                after(RECONFIRM_MS, this::tryNext);
              }
            },
            dispatch.threads()::onLoop);
  }

  private static Problem unconfirmed(Problem said) {
    String message =
        "a validator said `%s`, which is not borne out: %s"
            .formatted(Json.word(said.code()), said.message());
    return new Problem(ErrorCode.UNKNOWN, "unconfirmed", message);
  }

  /** It will not run now, and only an archive can tell its fate. Each witness brings two more. */
  private void onCalledPruned(Peer peer, Problem problem) {
    boolean isNewWitness = sayPruned.add(peer);
    pruned = problem;
    itinerary.preferArchives();
    if (sayPruned.size() == dispatch.usableCount()) {
      giveUp();
    } else if (isNewWitness) {
      tryNext();
      if (attempts < dispatch.usableCount()) {
        tryNext();
      }
    } else {
      retryIfCurrent(peer);
    }
  }

  private void retryIfCurrent(Peer peer) {
    retryIfCurrent(peer, this::tryNext);
  }

  private void retryIfCurrent(Peer peer, Runnable retry) {
    if (!peer.equals(current)) {
      return;
    }
    current = null;
    int doublings = Math.min(setbacks++ - QUICK_RETRIES, Integer.SIZE);
    long pauseMs = doublings < 0 ? 0 : Math.min(PAUSE_MS_MIN << doublings, PAUSE_MS_MAX);
    // Those who were turned away together must not all come back together.
    after(pauseMs / 2 + ThreadLocalRandom.current().nextLong(pauseMs + 1), retry);
  }

  private void hedge(Peer slow, int round) {
    isLate = true;
    if (round == HEDGE_ROUNDS_MAX || !slow.isTrusted() || dispatch.tryHedge()) {
      hedgeMs *= 2;
      itinerary.doubtRegionOf(slow);
      tryNext();
    } else {
      after(hedgeMs, () -> hedge(slow, round + 1));
    }
  }

  /** Whether a receipt that comes now is about when this copy's own would. */
  private boolean hasServed(Attempt copy) {
    long overdueMs = dispatch.waitsAt(copy.peer()).receipt().overdueMs();
    return !copy.equals(late)
        && copy.ageMs() < overdueMs
        && copy.ageMs() >= (overdueMs - UsualWait.MARGIN_MS) / 3;
  }

  /** What a validator says on waking, after another has answered, tells nothing of the usual. */
  private void learn(UsualWait usual, Attempt attempt) {
    if (!result.isDone()) {
      usual.add(attempt.ageMs());
    }
  }

  private void awaitAdmission(Attempt attempt) {
    long overdueMs = dispatch.waitsAt(attempt.peer()).admission().overdueMs();
    if (overdueMs < dispatch.options().silenceMs()) {
      atAge(attempt, overdueMs, () -> onAdmissionOverdue(attempt, overdueMs));
    } else {
      awaitSilence(attempt);
    }
  }

  /** A validator that is answering other requests is slow, and not dead. */
  private void onAdmissionOverdue(Attempt attempt, long overdueMs) {
    if (attempt.peer().wasHeardWithin(overdueMs)) {
      awaitReceipt(attempt);
    } else if (tryEarlyCopy(attempt.peer())) {
      attempt.peer().suspect();
    } else {
      awaitSilence(attempt);
    }
  }

  private void awaitSilence(Attempt attempt) {
    long silenceMs = dispatch.options().silenceMs();
    atAge(
        attempt,
        silenceMs,
        () -> {
          if (attempt.peer().wasHeardWithin(silenceMs / 2)) {
            awaitHedge(attempt);
          } else {
            attempt.peer().suspect();
            itinerary.doubtRegionOf(attempt.peer());
            tryNext();
          }
        });
  }

  /** Asking for all would double the receipts that are sent, and shorten only short waits. */
  private void awaitReceipt(Attempt attempt) {
    long slowMs = dispatch.waitsAt(attempt.peer()).receipt().slowMs();
    long watchMs = slowMs == Long.MAX_VALUE ? hedgeMs / 3 : slowMs;
    if (isWatched || watchMs >= hedgeMs) {
      awaitOverdue(attempt);
    } else {
      atAge(attempt, watchMs, () -> watchElsewhere(attempt));
    }
  }

  private void watchElsewhere(Attempt slow) {
    isWatched = true;
    itinerary
        .peek()
        .filter(Peer::mayWatch)
        .ifPresent(
            peer ->
                peer.send(
                    new Attempt(
                        this, peer, Attempt.Kind.WATCH, Bytes.EMPTY, false, slow.sentNanos())));
    awaitOverdue(slow);
  }

  private void awaitOverdue(Attempt attempt) {
    long overdueMs = dispatch.waitsAt(attempt.peer()).receipt().overdueMs();
    if (overdueMs < hedgeMs && !isLate) {
      atAge(
          attempt,
          overdueMs,
          () -> {
            isLate = true;
            late = attempt;
            if (!dispatch.hasServedSince(attempt)) {
              itinerary.doubtRegionOf(attempt.peer());
            }
            if (!tryEarlyCopy(attempt.peer())) {
              awaitHedge(attempt);
            }
          });
    } else {
      awaitHedge(attempt);
    }
  }

  private void awaitHedge(Attempt attempt) {
    atAge(attempt, hedgeMs, () -> hedge(attempt.peer(), 1));
  }

  /** The first may go to a neighbour, which is nearest, and often has the receipt already. */
  private boolean tryEarlyCopy(Peer overdue) {
    if (!dispatch.tryHedge()) {
      return false;
    }
    if (hasCopiedEarly) {
      itinerary.doubtRegionOf(overdue);
    }
    hasCopiedEarly = true;
    tryNext();
    return true;
  }

  private void tryNext() {
    Optional<Peer> next = itinerary.next();
    if (next.isEmpty()) {
      after(PAUSE_MS_MAX, this::tryNext);
    } else {
      boolean isHashEnough = dispatch.isRecent(deployment.programHash());
      send(next.get(), isHashEnough ? deployment.withoutProgram() : deployment);
    }
  }

  private void send(Peer peer, Deployment copy) {
    current = peer;
    door = attempts++ == 0 ? peer.index() : door;
    Bytes bytes = Bytes.wrap(copy.toBytes());
    // One that has waited for the budget is part of a backlog, though it was refused only once.
    boolean isOld =
        dispatch.clock().nanos() - startNanos > TimeUnit.MILLISECONDS.toNanos(PAUSE_MS_MAX);
    boolean isRetry = refusalsOfRoom >= (isOld ? 1 : 2) && NO_ROOM.contains(lastProblem.reason());
    Attempt.Kind kind = isRetry ? Attempt.Kind.RETRY : Attempt.Kind.SUBMISSION;
    Attempt attempt =
        new Attempt(
            this, peer, kind, bytes, copy.programBytes().isPresent(), dispatch.clock().nanos());
    newest = attempt;
    awaitAdmission(attempt);
    peer.send(attempt);
  }

  private void atAge(Attempt attempt, long ageMs, Runnable step) {
    after(Math.max(0, ageMs - attempt.ageMs()), step);
  }

  /** Replaces the timer. If the deadline comes first, the delivery gives up then. */
  private void after(long delayMs, Runnable step) {
    cancelTimer();
    if (!result.isDone()) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMs);
      long leftNanos = deadlineNanos - dispatch.clock().nanos();
      Runnable next = delayNanos < leftNanos ? step : this::giveUp;
      timer =
          dispatch
              .clock()
              .schedule(
                  dispatch.threads().loop(),
                  next,
                  Math.min(delayNanos, leftNanos),
                  TimeUnit.NANOSECONDS);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void finish(Fate fate) {
    cancelTimer();
    dispatch.onClosed(this);
    result.complete(new Result(fate, lastValidator, attempts, door, admissionMs));
  }
}
