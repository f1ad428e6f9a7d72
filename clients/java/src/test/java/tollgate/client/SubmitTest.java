package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.client.MockNetwork.gives;
import static tollgate.client.MockNetwork.says;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SubmitTest {
  private static final List<Integer> IN_ORDER = List.of(0, 1, 2, 3);
  private static final long NEVER_MS = 600_000;
  private static final Options PATIENT =
      Options.DEFAULT.withSilenceMs(NEVER_MS).withHedgeMs(NEVER_MS).withPatienceMs(NEVER_MS);

  private final MockNetwork network = new MockNetwork(4);
  private Client client = network.open(PATIENT);

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void theLongestTimesAreWaited() {
    long forEver = Long.MAX_VALUE;
    client.close();
    client =
        Client.open(
            network.file,
            PATIENT.withPatienceMs(forEver).withHedgeMs(forEver).withSilenceMs(forEver));
    Deployment paid = deployment();
    assertThat(receiptOf(client.submit(paid).join()).receipt().id()).isEqualTo(paid.id());
    assertThat(PATIENT.withPatienceMs(forEver).patienceMs() + NEVER_MS).isPositive();
  }

  @Test
  void everyDeploymentOfABurstGetsItsOwnReceipt() {
    List<Deployment> burst = Stream.generate(this::deployment).limit(300).toList();
    List<CompletableFuture<Result>> results = burst.stream().map(client::submit).toList();
    for (int i = 0; i < burst.size(); i++) {
      assertThat(receiptOf(results.get(i).join()).receipt().id()).isEqualTo(burst.get(i).id());
    }
  }

  @Test
  void aPrunedDeploymentIsAnsweredByAnArchiveOrElseSaidToBePruned() {
    MockNetwork.Script archive = network.get(3).onSubmit;
    network.all(MockNetwork.says(ErrorCode.PRUNED));
    assertThat(client.submit(deployment()).join().fate())
        .isInstanceOfSatisfying(
            Fate.Unknown.class,
            fate -> assertThat(fate.lastProblem().code()).isEqualTo(ErrorCode.PRUNED));

    network.get(3).onSubmit = archive;
    assertThat(client.submit(deployment(), IN_ORDER).join().fate()).isInstanceOf(Fate.Final.class);
  }

  @Test
  void aDeadValidatorIsPassedOverAndThenAvoided() {
    network.get(0).stop();
    assertThat(submit()).extracting(Result::validator, Result::attempts).containsExactly(1, 2);
    assertThat(submit()).extracting(Result::validator, Result::attempts).containsExactly(1, 1);
  }

  @Test
  void afterSilenceTheSameIdGoesToAnotherRegion() {
    network.get(0).onSubmit = _ -> Optional.empty();
    reopen(PATIENT.withSilenceMs(200));
    Deployment deployment = deployment();
    Result result = client.submit(deployment, List.of(0, 2, 1)).join();
    assertThat(receiptOf(result).receipt().id()).isEqualTo(deployment.id());
    assertThat(result).extracting(Result::validator, Result::attempts).containsExactly(1, 2);
  }

  @Test
  void aValidatorThatAdmitsAndDoesNothingIsHedged() {
    reopen(PATIENT.withHedgeMs(20));
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    assertThat(submit().validator()).isEqualTo(1);
  }

  @Test
  void aSlowReceiptIsFetchedByIdFromTheNextValidatorWithNoCopy() {
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    Deployment paid = deployment();
    answerWatchesAt(1, network.receipt(paid.id(), network.quorum()));
    reopen(PATIENT.withHedgeMs(30_000));
    Result result = client.submit(paid, IN_ORDER).join();
    assertThat(receiptOf(result).receipt().id()).isEqualTo(paid.id());
    assertThat(result).extracting(Result::validator, Result::attempts).containsExactly(1, 1);
    assertThat(Batch.decodeIds(network.get(1).lastBody)).containsExactly(paid.id());
  }

  @Test
  void aFalseReceiptFromThereIsNotBelieved() {
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    Deployment paid = deployment();
    answerWatchesAt(1, network.receipt(paid.id(), network.quorum() - 1));
    reopen(PATIENT.withHedgeMs(3_000));
    Result result = client.submit(paid, IN_ORDER).join();
    assertThat(receiptOf(result).certified().votes().count()).isEqualTo(network.quorum());
    assertThat(result.attempts()).isEqualTo(2);
    assertThat(network.get(1).lastBody).isNotEmpty();
  }

  private void answerWatchesAt(int validator, CertifiedReceipt proof) {
    byte[] frame = Batch.encodeFrame(List.of(new Answer.Certified(0, proof)));
    network.get(validator).routes =
        uri -> Optional.of(frame).filter(_ -> uri.getPath().equals("/v1/receipts"));
  }

  @Test
  void whatWasRefusedRoomTwiceIsMarkedAsARetry() {
    Problem busy = new Problem(ErrorCode.NOT_ADMITTED, "busy", "no room");
    for (int validator = 0; validator < 2; validator++) {
      network.get(validator).onSubmit = _ -> Optional.of(i -> new Answer.Rejected(i, busy));
    }
    assertThat(submit().validator()).isEqualTo(2);
    assertThat(Stream.of(0, 1, 2).map(it -> network.get(it).queries.getFirst().contains("retry")))
        .containsExactly(false, false, true);
  }

  @Test
  void soIsWhatWasRefusedOnceAndIsOverASecondOld() {
    reopen(PATIENT.withOnly(List.of(0, 1, 2)).withHedgeMs(1_500).withPatienceMs(30_000));
    Problem busy = new Problem(ErrorCode.NOT_ADMITTED, "busy", "no room");
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    AtomicBoolean hasRefused = new AtomicBoolean();
    for (int validator = 1; validator <= 2; validator++) {
      var honest = network.get(validator).onSubmit;
      network.get(validator).onSubmit =
          it ->
              hasRefused.getAndSet(true)
                  ? honest.apply(it)
                  : Optional.of(i -> new Answer.Rejected(i, busy));
    }
    assertThat(network.get(submit().validator()).queries).anyMatch(it -> it.contains("retry"));
  }

  @Test
  void whatWasRefusedRoomThriceGoesToAnyValidator() {
    Problem busy = new Problem(ErrorCode.NOT_ADMITTED, "busy", "no room");
    try (MockNetwork large = new MockNetwork(10);
        Client sender = large.open(PATIENT)) {
      for (int validator = 0; validator < 3; validator++) {
        large.get(validator).onSubmit = _ -> Optional.of(i -> new Answer.Rejected(i, busy));
      }
      var results = Stream.generate(() -> sender.submit(deployment(), IN_ORDER)).limit(60).toList();
      assertThat(results.stream().map(it -> it.join().validator()).distinct())
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void aNewcomerSoonGoesBackToADoorThatWasBusyAndNotAlwaysToALiar() {
    Problem busy = new Problem(ErrorCode.NOT_ADMITTED, "busy", "no room");
    AtomicInteger tries = new AtomicInteger();
    try (MockNetwork large = new MockNetwork(13);
        Client sender = large.open(PATIENT)) {
      for (int validator = 0; validator < 13; validator++) {
        boolean isHonest = validator != 1;
        var admit = large.get(validator).onSubmit;
        AtomicBoolean knowsIt = new AtomicBoolean();
        large.get(validator).onSubmit =
            it -> {
              tries.incrementAndGet();
              return knowsIt.getAndSet(isHonest)
                  ? admit.apply(it)
                  : Optional.of(i -> new Answer.Rejected(i, busy));
            };
      }
      assertThat(sender.submit(deployment(), IN_ORDER).join().fate())
          .isInstanceOf(Fate.Final.class);
    }
    assertThat(tries).hasValue(9);
  }

  @Test
  void whatPublishesIsNeverMarkedAsARetry() {
    Problem busy = new Problem(ErrorCode.NOT_ADMITTED, "busy", "no room");
    AtomicInteger tries = new AtomicInteger();
    for (int validator = 0; validator < 4; validator++) {
      var honest = network.get(validator).onSubmit;
      network.get(validator).onSubmit =
          it ->
              tries.incrementAndGet() > 6
                  ? honest.apply(it)
                  : Optional.of(i -> new Answer.Rejected(i, busy));
    }
    String source = "new bid in { publish bid as \"bid\" | contract bid(@n: Nat) = { Nil } }";
    Deployment opening =
        new Draft(network.file.domain(), Prover.prove(source).orThrow().program())
            .signedBy(DevelopmentPurses.key(0))
            .build();
    assertThat(client.submit(opening, IN_ORDER).join().fate()).isInstanceOf(Fate.Final.class);
    assertThat(Stream.of(0, 1, 2, 3).flatMap(it -> network.get(it).queries.stream()))
        .noneMatch(it -> it.contains("retry"));
  }

  /** The options alone would wait for ever. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatIsOverdueByWhatHasBeenSeenIsSoughtFromANeighbour(boolean pausesAfterAdmitting) {
    reopen(PATIENT.withOnly(List.of(0, 2)).withPatienceMs(30_000));
    network.get(0).admitsFirst = true;
    network.get(2).admitsFirst = true;
    for (int i = 0; i < 2 * UsualWait.SAMPLES_MIN; i++) {
      submit();
    }
    network.get(0).admitsFirst = false;
    network.get(0).onSubmit =
        _ -> pausesAfterAdmitting ? Optional.of(Answer.Pending::new) : Optional.empty();
    Result result = submit();
    receiptOf(result);
    assertThat(result.validator()).isEqualTo(2);
  }

  /** Its validators admit for some seconds yet. There are more deployments than saved copies. */
  @Test
  void theFirstCopyLeavesARegionThatServesNothingAndCostsNoBudget() {
    submitWhileRegion0ServesNothing(1, 300);
    assertThat(network.get(2).received).as("copies within the region").isEmpty();
  }

  /** Once validator 0 is passed over as an idler, its neighbour is rightly tried first. */
  @Test
  void soDoThoseOfLaterBursts() {
    submitWhileRegion0ServesNothing(3, 100);
    assertThat(network.get(2).received.stream().map(Deployment::id))
        .as("copies within the region")
        .doesNotContainAnyElementsOf(network.get(0).received.stream().map(Deployment::id).toList());
  }

  private void submitWhileRegion0ServesNothing(int bursts, int size) {
    reopen(PATIENT.withPatienceMs(30_000));
    network.get(0).admitsFirst = true;
    for (int i = 0; i < 2 * UsualWait.SAMPLES_MIN; i++) {
      submit();
    }
    Stream.of(0, 2)
        .forEach(index -> network.get(index).onSubmit = _ -> Optional.of(Answer.Pending::new));
    List<Integer> neighbourNext = List.of(0, 2, 1, 3);
    for (int burst = 0; burst < bursts; burst++) {
      teachRegion0(Dispatch.Waits::admission, NEVER_MS);
      Stream.generate(this::deployment)
          .limit(size)
          .map(each -> client.submit(each, neighbourNext))
          .toList()
          .forEach(result -> receiptOf(result.join()));
    }
    assertThat(network.get(1).received).hasSize(300);
    assertThat(spendSavedCopies()).isEqualTo(200);
  }

  private long spendSavedCopies() {
    Dispatch dispatch = client.dispatch();
    Supplier<Long> count = () -> Stream.generate(dispatch::tryHedge).takeWhile(it -> it).count();
    return CompletableFuture.supplyAsync(count, dispatch.threads().loop()).join();
  }

  /** It is heard from all the time, and would pass any probe. */
  @Test
  void aValidatorThatLeavesItsWorkToCopiesIsPassedOver() {
    reopen(PATIENT.withOnly(List.of(0, 2)).withPatienceMs(30_000));
    network.get(2).onSubmit = after(200, network.get(2).onSubmit);
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    Supplier<Result> asUsual =
        () -> {
          teachRegion0(Dispatch.Waits::admission, NEVER_MS);
          teachRegion0(Dispatch.Waits::receipt, 500);
          return submit();
        };
    assertThat(Stream.generate(asUsual).limit(20).anyMatch(it -> it.attempts() == 1)).isTrue();
  }

  /** Replaces the waits that the client has measured, which any stall of this machine skews. */
  private void teachRegion0(Function<Dispatch.Waits, UsualWait> kind, long waitMs) {
    Dispatch dispatch = client.dispatch();
    Runnable lesson =
        () -> {
          UsualWait usual = kind.apply(dispatch.waitsAt(dispatch.roster().peers().getFirst()));
          IntStream.range(0, UsualWait.SAMPLES_MAX).forEach(_ -> usual.add(waitMs));
        };
    CompletableFuture.runAsync(lesson, dispatch.threads().loop()).join();
  }

  private MockNetwork.Script after(long delayMs, MockNetwork.Script script) {
    return deployment -> {
      network.clock.sleep(delayMs);
      return script.apply(deployment);
    };
  }

  @Test
  void earlyCopiesStopWithTheirBudgetWhenNoOneAnswers() {
    reopen(PATIENT.withPatienceMs(3_000));
    Stream.of(0, 1, 2, 3).forEach(index -> network.get(index).admitsFirst = true);
    for (int i = 0; i < 2 * UsualWait.SAMPLES_MIN; i++) {
      submit();
    }
    network.all(_ -> Optional.of(Answer.Pending::new));
    Stream.of(0, 1, 2, 3).forEach(index -> network.get(index).admitsFirst = false);
    List<CompletableFuture<Result>> results =
        Stream.generate(this::deployment)
            .limit(600)
            .map(each -> client.submit(each, IN_ORDER))
            .toList();
    assertThat(results.stream().mapToInt(result -> result.join().attempts()).sum())
        .isLessThanOrEqualTo(600 + 200);
  }

  @Test
  void copiesStillGoOutOnceTheirBudgetIsSpent() {
    reopen(PATIENT.withHedgeMs(20));
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    Stream.generate(this::deployment)
        .limit(300)
        .map(each -> client.submit(each, IN_ORDER))
        .toList()
        .forEach(result -> receiptOf(result.join()));
  }

  @Test
  void falseReceiptsAreNotBelieved() {
    network.get(0).onSubmit = gives(each -> network.receipt(each.id(), network.quorum() - 1));
    network.get(1).onSubmit = gives(_ -> network.receipt(Hash.ofText("other"), network.quorum()));
    network.get(2).onSubmit =
        gives(
            each -> {
              CertifiedReceipt real = network.receipt(Hash.ofText("other"), network.quorum());
              Receipt forged = network.receipt(each.id(), 1).receipt();
              return new CertifiedReceipt(forged, real.path(), real.certified());
            });
    assertThat(submit()).extracting(Result::validator, Result::attempts).containsExactly(3, 4);
  }

  @Test
  void aShortReceiptNeedsItsSignersItsFinalizationAndACutInsideTheWindow() {
    reopen(PATIENT.withPatienceMs(30_000).withForm(ReceiptForm.SHORT));
    Deployment deployment = deployment();
    long fromMs = deployment.window().fromMs();
    network.get(0).onSubmit = gives(each -> network.shortReceipt(each.id(), fromMs + 1, 1, 3));
    network.get(1).onSubmit = gives(each -> network.shortReceipt(each.id(), fromMs + 2, 2, 2));
    network.get(2).onSubmit = gives(each -> network.shortReceipt(each.id(), fromMs - 1, 2, 3));
    network.get(3).onSubmit = gives(each -> network.shortReceipt(each.id(), fromMs, 2, 3));

    Result result = client.submit(deployment, IN_ORDER).join();
    assertThat(result.validator()).isEqualTo(3);
    assertThat(receiptOf(result).form()).isEqualTo(ReceiptForm.SHORT);
    assertThat(receiptOf(result).isValid(network.file.newCommittee())).isTrue();
  }

  @Test
  void aShortReceiptIsNotTakenUnasked() {
    reopen(PATIENT.withForm(ReceiptForm.FULL));
    network.get(0).onSubmit =
        gives(each -> network.shortReceipt(each.id(), each.window().fromMs(), 2, 3));
    assertThat(receiptOf(submit()).form()).isEqualTo(ReceiptForm.FULL);
  }

  @Test
  void votesThatSufficedForAShortReceiptNeverPassForAQuorum() {
    Verifier verifier = new Verifier(network.file::newCommittee);
    CertifiedReceipt proof = network.shortReceipt(Hash.ofText("id"), 5, 2, 3);
    assertThat(verifier.verifiedInEitherForm(proof)).contains(proof);
    assertThat(verifier.verified(proof)).isEmpty();
    assertThat(verifier.verified(proof.certified())).isEmpty();
  }

  @Test
  void aRunningReceiptIsNotTakenForFinal() {
    network.get(0).onSubmit =
        gives(each -> network.receipt(each.id(), Receipt.Status.RUNNING, network.quorum()));
    assertThat(receiptOf(submit()).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void aReceiptHoldsOfflineEvenIfItCameWithJunkVotesForAKnownCheckpoint() {
    Deployment deployment = deployment();
    CertifiedReceipt real = receiptOf(client.submit(deployment, IN_ORDER).join());
    Votes junk = new Votes(real.certified().votes().ballot(), new BitSet(), Bytes.EMPTY);
    CertifiedCheckpoint hollow = new CertifiedCheckpoint(real.certified().chain(), junk);
    network.all(gives(_ -> new CertifiedReceipt(real.receipt(), real.path(), hollow)));

    CertifiedReceipt again = receiptOf(client.submit(deployment, IN_ORDER).join());
    assertThat(again.isValid(network.file.newCommittee())).isTrue();
  }

  @Test
  void oneValidatorCannotDeclareADeploymentInvalidOrExpired() {
    network.get(0).onSubmit = says(ErrorCode.INVALID);
    network.get(1).onSubmit = says(ErrorCode.EXPIRED);
    assertThat(submit().fate()).isInstanceOf(Fate.Final.class);

    Deployment late = network.deployment().window(new Window(0, 60_000)).build();
    assertThat(client.submit(late, IN_ORDER).join().fate())
        .as("with its window closed, so that only the count of witnesses stands in the way")
        .isInstanceOf(Fate.Final.class);
  }

  /** The client's clock may be wrong, and the liar may have kept the deployment to send later. */
  @Test
  void norThatItWillNotRunNow() {
    reopen(PATIENT.withPatienceMs(1_000));
    network.all(says(ErrorCode.NOT_ADMITTED));
    network.get(0).onSubmit = says(ErrorCode.PRUNED);
    Deployment late = network.deployment().window(new Window(0, 60_000)).build();
    assertThat(client.submit(late, IN_ORDER).join().fate())
        .isInstanceOfSatisfying(
            Fate.Unknown.class,
            fate -> assertThat(fate.lastProblem().code()).isNotEqualTo(ErrorCode.PRUNED));
  }

  @Test
  void aLoneLiarWhoRepeatsItselfIsStillOneWitness() {
    reopen(PATIENT.withPatienceMs(500));
    network.all(says(ErrorCode.NOT_ADMITTED));
    network.get(0).onSubmit = says(ErrorCode.EXPIRED);
    assertThat(submit().fate()).isInstanceOf(Fate.Unknown.class);

    Deployment late = network.deployment().window(new Window(0, 60_000)).build();
    assertThat(client.submit(late).join().fate())
        .as("with its window closed")
        .isInstanceOf(Fate.Unknown.class);
  }

  @Test
  void expiryIsBelievedFromMoreValidatorsThanCanLie() {
    network.all(says(ErrorCode.EXPIRED));
    Deployment late = network.deployment().window(new Window(0, 60_000)).build();
    assertThat(client.submit(late).join().fate()).isEqualTo(new Fate.Expired());

    reopen(PATIENT.withPatienceMs(1_000));
    assertThat(submit().fate()).as("with its window open").isInstanceOf(Fate.Unknown.class);
  }

  @Test
  void invalidityIsBelievedOnceTheClientSeesItToo() {
    network.all(says(ErrorCode.INVALID));
    Deployment forged =
        deployment().withSignature(DevelopmentPurses.key(0).publicKey(), Bytes.wrap(new byte[64]));
    Result result = client.submit(forged).join();
    assertThat(((Fate.Invalid) result.fate()).problem().reason()).isEqualTo("bad-signature");
    assertThat(result.attempts()).isEqualTo(1);
  }

  @Test
  void aProgramThatHasRunGoesByHashUntilAValidatorAsksForIt() {
    submit();
    MockNetwork.Script honest = network.get(0).onSubmit;
    network.get(0).onSubmit =
        each ->
            (each.programBytes().isEmpty() ? says(ErrorCode.NEEDS_PROGRAM) : honest).apply(each);
    assertThat(submit().validator()).isZero();
    assertThat(network.get(0).received)
        .extracting(each -> each.programBytes().isPresent())
        .containsExactly(true, false, true);
  }

  @Test
  void aClientThatIsHeldToOneValidatorUsesNoOther() {
    reopen(PATIENT.withOnly(List.of(2)).withPatienceMs(300));
    network.get(2).onSubmit = says(ErrorCode.NOT_READY);
    assertThat(submit().fate()).isInstanceOf(Fate.Unknown.class);
    assertThat(Stream.of(0, 1, 3)).allMatch(index -> network.get(index).received.isEmpty());
  }

  @Test
  void closingLeavesNoSubmissionHanging() {
    network.all(_ -> Optional.empty());
    CompletableFuture<Result> result = client.submit(deployment());
    client.close();
    assertThat(result.join().fate()).isInstanceOf(Fate.Unknown.class);
  }

  @Test
  void whatIsAskedOfAClosingClientEndsToo() {
    network.all(_ -> Optional.empty());
    Deployment deployment = deployment();
    List<CompletableFuture<Result>> late = new CopyOnWriteArrayList<>();
    // This runs on the client's own thread, just after it has given up all that was open.
    CompletableFuture<?> first =
        client.submit(deployment).thenRun(() -> late.add(client.submit(deployment)));
    client.close();
    first.join();
    late.add(client.submit(deployment));
    assertThat(late).hasSize(2).allMatch(each -> each.join().fate() instanceof Fate.Unknown);
    assertThat(client.followCommittee().handle((_, thrown) -> thrown).join()).isNotNull();
  }

  @Test
  void readsThatWaitLeaveRoomForPayments() throws InterruptedException {
    reopen(PATIENT.withOnly(List.of(0)).withPatienceMs(30_000));
    int followers = 1_100;
    Semaphore waiting = new Semaphore(0);
    CompletableFuture<Optional<byte[]>> news = new CompletableFuture<>();
    network.get(0).routes =
        uri -> {
          waiting.release();
          return uri.getPath().endsWith("history") ? news.join() : Optional.empty();
        };
    for (int i = 0; i < followers; i++) {
      CompletableFuture<?> read = client.validator(0).news(MockLedger.SUBJECT, "1", 60_000);
      var _ = read.whenComplete((_, _) -> waiting.release());
      waiting.acquire();
    }
    Fate fate = submit().fate();
    news.complete(Optional.empty());
    assertThat(fate).isInstanceOf(Fate.Final.class);
  }

  private void reopen(Options options) {
    client.close();
    client = network.open(options);
  }

  private Deployment deployment() {
    return network.deployment().build();
  }

  private Result submit() {
    return client.submit(deployment(), IN_ORDER).join();
  }

  private static CertifiedReceipt receiptOf(Result result) {
    assertThat(result.fate()).isInstanceOf(Fate.Final.class);
    return ((Fate.Final) result.fate()).proof();
  }
}
