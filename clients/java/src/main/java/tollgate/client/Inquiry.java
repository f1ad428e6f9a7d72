package tollgate.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Keeping;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Carries one read to its answer. It asks as many validators as its tally wants, and the next
 * whenever one fails or is slow. Each that has pruned the answer brings two more, so an archive is
 * found in a few round trips. Once all have been asked, it goes back to those that were down or
 * behind, until patience runs out.
 */
final class Inquiry<T> implements Dispatch.Job {
  private static final long PAUSE_MS_MIN = 25;
  private static final long PAUSE_MS_MAX = 500;

  /** Before anyone is taken to be down in a search for an archive, it is asked again so often. */
  private static final int SEARCH_RETRIES = 4;

  /**
   * Of what would prove itself, "not yet" proves nothing, so a few may end the read. All but the
   * first are taken at random, so that no liars can end every try.
   */
  private static final int FEW_DENIALS = 3;

  /** A follower's address may lead to any of several, of which only some hold a height. */
  private static final int TRIES_PER_BALANCER = 32;

  private static final Problem UNCONFIRMED =
      new Problem(ErrorCode.NOT_READY, "unconfirmed", "too few validators bear out the answer");
  private static final Problem CROWDED_OUT =
      new Problem(
          ErrorCode.NOT_READY,
          "unconfirmed",
          "a validator that may have older receipts is busy, down or not ready");

  /** One question to one validator. */
  private static final class Request {
    final Peer peer;

    Request(Peer peer) {
      this.peer = peer;
    }
  }

  private final Dispatch dispatch;
  private final Itinerary itinerary;
  private final long waitMs;
  private final Function<ValidatorApi, CompletableFuture<T>> question;
  private final Tally<T> tally;
  private final boolean needsOneOnly;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private final Set<Request> open = new HashSet<>();

  /** The open requests that are not overdue. */
  private final Set<Request> awaited = new HashSet<>();

  // By key, since one that has moved has two addresses.
  private final Set<PublicKey> witnesses = new HashSet<>();
  private final Denials denials = new Denials();
  private final Denials prunings = new Denials();

  /** That some lack a held height says nothing of the others, so all are asked. */
  private final Denials releases = new Denials();

  private final Map<Peer, Integer> misses = new HashMap<>();

  private final List<Peer> answered = new ArrayList<>();
  private final Queue<Peer> toAskAgain = new ArrayDeque<>();

  /** One false answer may be a proxy's doing, so each of these has had a second chance. */
  private final Set<Peer> answeredFalsely = new HashSet<>();

  /** The last error of each that has been asked, and has not answered since. */
  private final Map<Peer, ErrorCode> unheard = new HashMap<>();

  /** Each holds the answers until it fires or is cancelled. */
  private final List<Future<?>> timers = new ArrayList<>();

  private Problem setback = new Problem(ErrorCode.UNREACHABLE, "timed out");
  private long pauseMs = PAUSE_MS_MIN;
  private int retries;
  private boolean isPausing;

  /** {@code waitMs} is how long a validator may wait before it answers. */
  Inquiry(
      Dispatch dispatch,
      Itinerary itinerary,
      long waitMs,
      Function<ValidatorApi, CompletableFuture<T>> question,
      Tally<T> tally) {
    this.dispatch = dispatch;
    this.itinerary = itinerary;
    this.waitMs = waitMs;
    this.question = question;
    this.tally = tally;
    this.needsOneOnly = tally.wanted() == 1;
  }

  CompletableFuture<T> result() {
    return result;
  }

  @Override
  public void start() {
    after(waitMs + dispatch.options().patienceMs(), this::giveUp);
    // One that waits alone is soon joined by a second. Several stand in for each other.
    advance((needsOneOnly ? 0 : waitMs) + silenceMs());
  }

  @Override
  public void giveUp() {
    finish(tally.verdict(haveOthersPruned()));
  }

  /** {@code patienceMs} is how long those whom it now asks may take before they are overdue. */
  private void advance(long patienceMs) {
    if (result.isDone() || tally.wanted() == 0 || (witnesses.isEmpty() && isDenied())) {
      giveUp();
      return;
    }
    while (awaited.size() < tally.wanted() + prunings.count() + furtherDenials()) {
      Optional<Peer> next = itinerary.next();
      if (next.isEmpty()) {
        onAllAsked();
        return;
      }
      ask(new Request(next.get()), patienceMs);
    }
  }

  /** Each brings two more, or over a third would have to be asked one by one. */
  private int furtherDenials() {
    return needsOneOnly ? Math.max(0, denials.count() - FEW_DENIALS) : 0;
  }

  private void onAllAsked() {
    boolean haveTheFewAnswered = haveOthersPruned() && tally.verdict(true).isPresent();
    boolean isSearchOver =
        prunings.count() > 0
            && denials.count() + prunings.count() >= enough()
            && retries >= SEARCH_RETRIES
            && !mayBeKept();
    boolean isVain =
        (toAskAgain.isEmpty() && !tally.asksAgain())
            || isSearchOver
            || (isReleased() && retries >= SEARCH_RETRIES)
            || isDenied()
            || haveTheFewAnswered;
    // A slow validator may be the true archive, so it is waited for unless it has already failed.
    boolean willDo =
        tally.verdict(false).isPresent()
            || (haveTheFewAnswered && open.stream().noneMatch(it -> it.peer.isTrusted()));
    if ((open.isEmpty() && isVain) || (awaited.isEmpty() && willDo)) {
      giveUp();
    } else if (!isPausing && !isVain) {
      isPausing = true;
      after(pauseMs, this::askAgain);
      pauseMs = Math.min(2 * pauseMs, PAUSE_MS_MAX);
    }
  }

  private void askAgain() {
    isPausing = false;
    retries++;
    for (int i = 0; i < tally.wanted() + prunings.count() && !toAskAgain.isEmpty(); i++) {
      itinerary.release(toAskAgain.remove());
    }
    if (tally.asksAgain()) {
      answered.forEach(itinerary::release);
      answered.clear();
    }
    advance(waitMs + silenceMs());
  }

  private void ask(Request request, long patienceMs) {
    open.add(request);
    unheard.putIfAbsent(request.peer, ErrorCode.UNREACHABLE);
    awaited.add(request);
    CompletableFuture.completedFuture(request.peer.api())
        .thenCompose(question)
        .exceptionallyCompose(thrown -> unlessStale(request.peer, thrown))
        .whenCompleteAsync(
            (answer, thrown) -> {
              open.remove(request);
              awaited.remove(request);
              if (thrown == null) {
                onAnswer(request.peer, answer);
              } else {
                onProblem(request.peer, thrown);
              }
              advance(silenceMs());
            },
            dispatch.threads()::onLoop);
    awaitFor(request, patienceMs);
  }

  /** That a height is yet to come counts only from one that is current. */
  private CompletableFuture<T> unlessStale(Peer peer, Throwable thrown) {
    CompletableFuture<T> failed = CompletableFuture.failedFuture(thrown);
    return ApiException.problemOf(thrown).code() == ErrorCode.BEHIND
        ? peer.api().currentOrPast(Long.MAX_VALUE).thenCompose(_ -> failed)
        : failed;
  }

  private void awaitFor(Request request, long patienceMs) {
    after(
        patienceMs,
        () -> {
          if (awaited.remove(request)) {
            if (tally.witnesses().drawn().isEmpty()) {
              itinerary.doubtRegionOf(request.peer);
            }
            advance(waitMs + 2 * patienceMs);
          }
        });
  }

  private void after(long delayMs, Runnable step) {
    timers.add(dispatch.after(delayMs, step));
  }

  private void onAnswer(Peer peer, T answer) {
    if (result.isDone()) {
      return;
    }
    unheard.remove(peer);
    if (itinerary.wantsArchive()) {
      peer.markAsArchive();
    }
    boolean isEnough = peer.standing() == Peer.Standing.FOLLOWER ? tally.isProved() : needsOneOnly;
    if (!dispatch.isWitness(peer) && !isEnough) {
      tally.hearFromFormer(peer.identity(), answer);
    } else if (witnesses.add(peer.identity()) || tally.asksAgain()) {
      tally.hear(peer.identity(), answer);
      answered.add(peer);
    }
    if (tally.wanted() > 0) {
      List.copyOf(awaited).forEach(other -> awaitFor(other, silenceMs()));
    }
  }

  private void onProblem(Peer peer, Throwable thrown) {
    Problem problem = ApiException.problemOf(thrown);
    boolean isOwnFault = peer.judgeBy(problem) || problem.code() == ErrorCode.BUSY;
    if (result.isDone()) {
      return;
    }
    unheard.put(peer, problem.needsArchive() ? ErrorCode.PRUNED : problem.code());
    if (problem.reason().equals(Problem.HEIGHT_GONE)) {
      if (dispatch.options().onlyFollowers()
          && misses.merge(peer, 1, Integer::sum) < TRIES_PER_BALANCER) {
        itinerary.release(peer);
      } else {
        releases.hear(peer.identity(), problem);
      }
      return;
    }
    // To wait in vain at every validator in turn would take far too long.
    boolean needsArchive =
        waitMs == 0 ? problem.needsArchive() : problem.code() == ErrorCode.PRUNED;
    boolean isDenial = !isOwnFault && !needsArchive && dispatch.isWitness(peer);
    if (isOwnFault && (problem.code() != ErrorCode.FALSE_ANSWER || answeredFalsely.add(peer))) {
      toAskAgain.add(peer);
    }
    if (isDenial) {
      denials.hear(peer.identity(), problem);
      if (needsOneOnly) {
        itinerary.scatter();
      }
      // It may have the height before a silent follower's request has timed out.
      if (problem.code() == ErrorCode.BEHIND && mayAFollowerProveIt()) {
        toAskAgain.add(peer);
      }
    } else if (needsArchive) {
      itinerary.preferArchives();
      if (dispatch.isWitness(peer)) {
        prunings.hear(peer.identity(), problem);
        tally.hearOfLack(peer.identity(), ApiException.endOfLackIn(thrown));
      } else {
        ApiException.endOfLackIn(thrown).ifPresent(tally::hearOfOutsidersLack);
      }
    } else if (isOwnFault && setback.code() == ErrorCode.UNREACHABLE) {
      setback = problem;
    }
  }

  /** Whether too few may be left who hold the height. One liar's word does not show that. */
  private boolean isReleased() {
    return releases.count() >= enough() || releases.count() > dispatch.usableCount() - enough();
  }

  private boolean isDenied() {
    return denials.commonest().filter(this::isBorneOut).isPresent() && !mayAFollowerProveIt();
  }

  /** A client of followers alone takes one's word, but not while another may have a proof. */
  private boolean mayAFollowerProveIt() {
    return dispatch.options().onlyFollowers()
        && tally.isProved()
        && (unheard.size() < dispatch.usableCount() || !open.isEmpty());
  }

  /** It takes as many as an answer does, and they cannot end a search for an archive. */
  private boolean isBorneOut(Denials.Denial denial) {
    boolean isNotYet =
        Set.of(ErrorCode.UNKNOWN, ErrorCode.BEHIND).contains(denial.problem().code());
    boolean areEnough =
        needsOneOnly
            ? isNotYet && denial.count() >= FEW_DENIALS
            : tally.witnesses().missing(denial.sayers()) == 0;
    return denial.count() >= enough() || (areEnough && denial.count() > prunings.count());
  }

  /** Whether one that may be the archive has yet to say that it has pruned the answer too. */
  private boolean mayBeKept() {
    return (tally.awaitsEveryone() ? prunings.count() > 0 : prunings.includes(ErrorCode.PRUNED))
        && Keeping.of(words(), 0) != Keeping.GONE;
  }

  private List<Keeping.Word> words() {
    return unheard.entrySet().stream().map(it -> wordOf(it.getKey(), it.getValue())).toList();
  }

  private Keeping.Word wordOf(Peer peer, ErrorCode last) {
    // One that has left is never ready again.
    boolean isInService = dispatch.isWitness(peer);
    Keeping said =
        switch (prunings.includes(peer.identity()) ? ErrorCode.PRUNED : last) {
          case PRUNED -> Keeping.GONE;
          case BUSY -> Keeping.NOT_YET;
          case UNREACHABLE -> peer.api().hasAnsweredLately() ? Keeping.NOT_YET : Keeping.NO_WORD;
          case NOT_READY, INTERNAL, BEHIND -> isInService ? Keeping.NOT_YET : Keeping.NO_WORD;
          default -> Keeping.NO_WORD;
        };
    boolean isAwaited = last == ErrorCode.UNREACHABLE && isInService && tally.awaitsEveryone();
    return new Keeping.Word(said, isAwaited || peer.standing() == Peer.Standing.FOLLOWER);
  }

  /** One with two addresses may both give an answer and call it pruned. It then lacks nothing. */
  private long lackers() {
    return prunings.count() - witnesses.stream().filter(prunings::includes).count();
  }

  private boolean haveOthersPruned() {
    return prunings.count() > 0 && prunings.count() + witnesses.size() >= enough();
  }

  private int enough() {
    return dispatch.witnessesAtHand();
  }

  private long silenceMs() {
    return dispatch.options().silenceMs();
  }

  private void finish(Optional<T> verdict) {
    dispatch.onClosed(this);
    awaited.clear();
    timers.forEach(timer -> timer.cancel(false));
    verdict.ifPresentOrElse(
        result::complete, () -> result.completeExceptionally(new ApiException(problem())));
  }

  /** A reader who is told {@code pruned} skips ahead, so that takes as many as a page does. */
  private Problem problem() {
    Optional<Denials.Denial> lack = prunings.commonest().filter(_ -> lackers() >= enough());
    // Of what proves itself, `unknown` says nothing, so one will do, unless it would hide `pruned`.
    boolean isPruned = lack.filter(it -> it.problem().code() == ErrorCode.PRUNED).isPresent();
    boolean isHarmless = needsOneOnly && !isPruned;
    return denials
        .commonest()
        .filter(it -> isBorneOut(it) || (it.problem().code() == ErrorCode.UNKNOWN && isHarmless))
        .map(Denials.Denial::problem)
        .or(() -> lack.map(it -> mayBeKept() ? CROWDED_OUT : it.problem()))
        .or(() -> releases.commonest().map(Denials.Denial::problem))
        .orElse(witnesses.isEmpty() && denials.count() == 0 ? setback : UNCONFIRMED);
  }
}
