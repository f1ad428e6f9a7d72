package tollgate.client;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.client.MockLedger.SUBJECT;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.Problem;

/** Pages and news with one validator of four that lies, or is stale. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryTest {
  /** A client picks its validators at random, so this many all but surely meet the bad one. */
  private static final int CLIENTS = 16;

  /** It waits for each validator that it asks. One that gave up might rightly end a page early. */
  private static final Options PATIENT = Options.DEFAULT.withSilenceMs(600_000);

  private final MockNetwork network = new MockNetwork(4);
  private final MockLedger ledger = new MockLedger(network, 1, 0, 5, 2, 7);
  private final List<String> all = ledger.items.stream().map(History.Item::cursor).toList();
  private final Client client = network.open(PATIENT);

  @BeforeEach
  void serve() {
    IntStream.range(0, 4).forEach(i -> ledger.serve(network.get(i), identity()));
  }

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void aReceiptHasOneCursorOnly() {
    for (History.Item item : ledger.items) {
      for (int index = 0; index < 10; index++) {
        String cursor = item.receipt().receipt().height() + "." + index;
        List<History.Item> moved = List.of(new History.Item(cursor, item.receipt()));
        ledger.serve(network.get(0), _ -> new History(moved, cursor, true, 0));
        assertThat(isBelieved(client.validator(0).news(SUBJECT, "0", 0)))
            .as(item.cursor() + " as " + cursor)
            .isEqualTo(cursor.equals(item.cursor()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 60_001, Long.MAX_VALUE})
  void newsWaitsNoLongerThanValidatorsAllow(long waitMs) {
    for (int i = 0; i < 4; i++) {
      var routes = network.get(i).routes;
      network.get(i).routes =
          uri -> routes.apply(uri).filter(_ -> !uri.toString().matches(".*waitMs=(?!60000&).*"));
    }
    assertThat(cursorsOf(client.news(SUBJECT, "0", waitMs).join())).isEqualTo(all);
    assertThat(cursorsOf(client.validator(0).news(SUBJECT, "0", waitMs).join())).isEqualTo(all);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 60_001, Long.MAX_VALUE})
  void aWaitForAReceiptIsRefusedRatherThanCutShort(long waitMs) {
    assertThatThrownBy(() -> client.receipt(Hash.ZERO, waitMs).join())
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> client.validator(0).receipt(Hash.ZERO, waitMs).join())
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aCursorIsCheckedAtTheOldestHeightThatIsKeptToo() {
    var routes = network.get(0).routes;
    network.get(0).routes =
        uri -> routes.apply(uri).filter(_ -> !uri.getPath().contains("checkpoints"));
    network.get(0).refuseReads(new Problem(ErrorCode.PRUNED, "ask an archive"));
    assertThat(cursorsOf(client.validator(0).news(SUBJECT, "0", 0).join())).isEqualTo(all);
  }

  @Test
  void aPageRepeatsNothingOfItsOwnOrOfThePageBefore() {
    History.Item item = ledger.items.get(1);
    ledger.serve(network.get(0), _ -> new History(List.of(item, item), "5", false, 0));
    assertThat(isBelieved(client.validator(0).news(SUBJECT, "0", 0))).isFalse();
    ledger.serve(network.get(0), _ -> new History(List.of(item), item.cursor(), false, 0));
    assertThat(isBelieved(client.validator(0).news(SUBJECT, item.cursor(), 0))).isFalse();
    assertThat(isBelieved(client.validator(0).history(SUBJECT, item.cursor(), 5))).isFalse();
    ledger.serve(network.get(0), _ -> new History(List.of(item), "0", false, 0));
    assertThat(isBelieved(client.validator(0).news(SUBJECT, "0", 0))).isFalse();
  }

  static Stream<UnaryOperator<History>> lies() {
    return Stream.of(
        page -> new History(List.of(), page.cursor(), page.more(), 0),
        page -> new History(page.items().stream().skip(1).toList(), page.cursor(), false, 0),
        _ -> new History(List.of(), "999999999999", false, 0),
        _ -> new History(List.of(), "0.0", false, 0),
        _ -> new History(List.of(), "4.0", false, 4),
        _ -> new History(List.of(), "4.0", true, 0));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void oneLiarHidesNoReceipt(UnaryOperator<History> lie) {
    ledger.serve(network.get(0), lie);
    assertEachReaderGetsThemAll();
  }

  @Test
  void oneLiarAndTwoSlowValidatorsDoNotEndAHistory() {
    ledger.serve(network.get(0), _ -> new History(List.of(), "5.1", false, 0));
    for (int slow : List.of(2, 3)) {
      ledger.serve(
          network.get(slow),
          page -> {
            network.clock.sleep(2_000);
            return page;
          });
    }
    try (Client near = network.open(Options.DEFAULT.withSilenceMs(50))) {
      assertThat(cursorsOf(near.history(SUBJECT, "5.1", 2).join())).containsExactly("5.0", "4.1");
    }
  }

  @Test
  void twoStaleValidatorsDoNotBearEachOtherOut() {
    ledger.serve(network.get(0), "stale", 1, identity());
    ledger.serve(network.get(1), "stale", 1, identity());
    assertEachReaderGetsThemAll();
  }

  @Test
  void twoThatAreJustBehindACursorLeaveNoHoleBelowIt() {
    ledger.serve(network.get(0), "ready", 3, identity());
    ledger.serve(network.get(1), "ready", 3, identity());
    for (int i = 0; i < 2 * CLIENTS; i++) {
      try (Client reader = network.open(PATIENT)) {
        assertThat(cursorsOf(reader.history(SUBJECT, "5.1", 2).join()))
            .containsExactly("5.0", "4.1");
      }
    }
  }

  @Test
  void staleValidatorsDoNotDenyAReceipt() {
    CertifiedReceipt paid = ledger.items.getLast().receipt();
    for (int i = 0; i < 3; i++) {
      ledger.serve(network.get(i), "stale", 1, identity());
      network.get(i).refuseReads(new Problem(ErrorCode.UNKNOWN, "none with that id"));
    }
    network.get(3).onRead = paid.encode(new Encoder()).toArray();
    for (int i = 0; i < CLIENTS; i++) {
      try (Client reader = network.open(PATIENT)) {
        assertThat(reader.receipt(paid.receipt().id(), 0).join()).isEqualTo(paid);
      }
    }
  }

  @Test
  void followersShareWhatAValidatorSaysOfItself() {
    AtomicInteger asked = new AtomicInteger();
    var routes = network.get(0).routes;
    network.get(0).routes =
        uri -> {
          asked.addAndGet(uri.getPath().equals("/v1/status") ? 1 : 0);
          return routes.apply(uri);
        };
    try (Client reader = network.open(PATIENT.withOnly(List.of(0)))) {
      long startNanos = network.clock.nanos();
      var pages = Stream.generate(() -> reader.news(SUBJECT, "5", 0)).limit(200).toList();
      assertThat(pages).allMatch(HistoryTest::isBelieved);
      long seconds = TimeUnit.NANOSECONDS.toSeconds(network.clock.nanos() - startNanos);
      assertThat((long) asked.get()).isBetween(1L, 1 + seconds);
    }
  }

  @Test
  void withNoValidatorCurrentItSaysSo() {
    IntStream.range(0, 4).forEach(i -> ledger.serve(network.get(i), "stale", 3, identity()));
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(500))) {
      assertThat(isBelieved(hasty.history(SUBJECT, "", 20))).isFalse();
      assertThat(isBelieved(hasty.news(SUBJECT, "3", 0))).isFalse();
    }
    assertThat(cursorsOf(client.history(SUBJECT, "3.0", 20).join())).containsExactly("1.0");
  }

  /** A follower that believed it would skip ahead. */
  @Test
  void oneLiarInAStallCannotCallTheNewsPruned() {
    IntStream.range(1, 4).forEach(i -> ledger.serve(network.get(i), "stale", 3, identity()));
    network.get(0).routes = _ -> Optional.empty();
    network.get(0).refuseReads(new Problem(ErrorCode.PRUNED, "so I say"));
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(2_000))) {
      Throwable thrown = hasty.news(SUBJECT, "3", 0).handle((_, failure) -> failure).join();
      assertThat(ApiException.problemOf(thrown).needsArchive()).isFalse();
    }
  }

  @Test
  void aPageThatWasHandedOverIsNotKeptForTheRestOfItsWait() {
    var page = new WeakReference<>(client.news(SUBJECT, "0", 60_000).join());
    for (int i = 0; i < 200 && page.get() != null; i++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      System.gc();
    }
    assertThat(page.get()).isNull();
  }

  @Test
  void noReasonMakesOneLiarsErrorSayThatTheNewsIsPruned() {
    IntStream.range(0, 4).forEach(i -> network.get(i).routes = _ -> Optional.empty());
    network.get(0).refuseReads(new Problem(ErrorCode.NOT_READY, Problem.MAYBE_PRUNED, "so I say"));
    IntStream.range(1, 4)
        .forEach(i -> network.get(i).refuseReads(new Problem(ErrorCode.UNREACHABLE, "down")));
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(1_000))) {
      Throwable thrown = hasty.news(SUBJECT, "3", 1).handle((_, failure) -> failure).join();
      assertThat(ApiException.problemOf(thrown).needsArchive()).isFalse();
    }
  }

  @Test
  void oneLiarDoesNotDecideWhatNowIs() {
    for (String now : List.of("0", "999999")) {
      ledger.serve(network.get(0), _ -> new History(List.of(), now, false, 0));
      for (int i = 0; i < CLIENTS; i++) {
        History first = client.news(SUBJECT, "now", 0).join();
        assertThat(first).extracting(History::items, History::cursor).contains(List.of(), "5");
      }
    }
  }

  @Test
  void theOneArchiveGivesWhatAllOthersHavePruned() {
    for (int i = 0; i < 3; i++) {
      var routes = network.get(i).routes;
      network.get(i).routes = uri -> routes.apply(uri).filter(_ -> uri.getQuery() == null);
      network.get(i).refuseReads(new Problem(ErrorCode.PRUNED, "ask an archive"));
    }
    assertThat(pagesBefore(client, "5")).flatMap(HistoryTest::cursorsOf).isEqualTo(all.reversed());
  }

  /** With the receipts that honest validators show, they were more than a page holds. */
  @Test
  void nowIsNotWhereALiarsOldReceiptsEnd() {
    MockLedger busy = new MockLedger(network, History.ITEMS_MAX + 1, 1);
    History old = new History(busy.items.subList(0, History.ITEMS_MAX), "1.199", false, 0);
    History newest = new History(List.of(busy.items.getLast()), "2", false, 0);
    for (int i = 0; i < 4; i++) {
      History page = i == 0 ? old : newest;
      busy.serve(network.get(i), identity());
      var routes = network.get(i).routes;
      network.get(i).routes =
          uri ->
              uri.toString().endsWith("cursor=now")
                  ? Optional.of(page.encode(new Encoder()).toArray())
                  : routes.apply(uri);
    }
    for (int i = 0; i < 2 * CLIENTS; i++) {
      assertThat(cursorsOf(client.news(SUBJECT, "now", 0).join())).doesNotContain("1.200");
    }
  }

  @Test
  void aCursorThatNoValidatorTakesIsAFalseAnswer() {
    ledger.serve(network.get(0), _ -> new History(List.of(), "4.2147483648", false, 0));
    assertThat(isBelieved(client.validator(0).news(SUBJECT, "4", 0))).isFalse();
  }

  /** Its cursor would in the end be pruned. */
  @Test
  void oneLiarDoesNotKeepAQuietFollowerInThePast() {
    PageTally tally = new PageTally(Leg.after("7"), () -> 2, 50);
    tally.hear(DevelopmentPurses.key(0).publicKey(), new History(List.of(), "7", false, 0));
    tally.hear(DevelopmentPurses.key(1).publicKey(), new History(List.of(), "900", false, 0));
    assertThat(tally.wanted()).isOne();
    assertThat(tally.verdict(false)).isEmpty();
  }

  @Test
  void allThatIsKeptBeginsWithTheOldestAnywhereAndHasNoGap() {
    ledger.usualLimit = 3;
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    assertThat(followed("0.0")).isEqualTo(all);
    ledger.serveFrom(network.get(0), 3);
    assertThat(followed("0.0")).isEqualTo(all.subList(1, all.size()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "3.0", "5.0", "0.0", "999999"})
  void oneLiarHidesNothingThatTheOneArchiveHas(String reach) {
    IntStream.range(1, 3).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serve(network.get(3), _ -> new History(List.of(), reach, false, 0));
    assertListsThemAll(client);
    assertThat(followed("0")).isEqualTo(all);
  }

  @Test
  void aLiarWhoPlaysTheArchiveSkipsNothingThatOthersKeep() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 4));
    ledger.serve(network.get(0), _ -> new History(List.of(), "5", false, 0));
    assertThat(followed("0.0")).isEqualTo(all.subList(6, all.size()));
  }

  @Test
  void norWhatOnlyOneOfThemKeeps() {
    ledger.serveFrom(network.get(1), 3);
    IntStream.range(2, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serve(network.get(0), _ -> new History(List.of(), "5", false, 0));
    assertThat(followed("0.0")).isEqualTo(all.subList(1, all.size()));
  }

  @Test
  void aPageThatBeganAtAnArchiveDoesNotSayThatItsStartWasPruned() {
    MockLedger late = new MockLedger(network, 0, 0, 0, 0, 2);
    IntStream.range(1, 4).forEach(i -> late.serveFrom(network.get(i), 5));
    late.serve(network.get(0), identity());
    try (Client reader = network.open(PATIENT)) {
      for (int i = 0; i < CLIENTS; i++) {
        History page = reader.news(SUBJECT, "0.0", 0).join();
        assertThat(page.items()).hasSize(2);
        assertThat(page.retainedFromHeight()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"BUSY", "UNREACHABLE", "NOT_READY", "INTERNAL"})
  void anArchiveThatIsCrowdedIsAskedAgainAndIsNotTakenToHavePruned(ErrorCode setback) {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var whole = network.get(0).routes;
    AtomicInteger left = new AtomicInteger(3);
    network.get(0).refuseReads(new Problem(setback, "later"));
    network.get(0).routes =
        uri ->
            whole
                .apply(uri)
                .filter(_ -> !uri.getPath().endsWith("/history") || left.decrementAndGet() < 0);
    assertThat(followed("0.0")).isEqualTo(all);

    left.set(Integer.MAX_VALUE);
    try (Client hasty = hastyClientThatHasHeardFrom(0)) {
      assertThat(hasty.news(SUBJECT, "0.0", 0).handle((page, _) -> page).join()).isNull();
    }
  }

  /** Only validator 0 has the first four heights. An error would be a right answer too. */
  @Test
  void allThatIsKeptDoesNotBeginAfterWhatAVotingArchiveThatIsDownHas() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    network.get(0).stop();
    List<String> heard =
        client
            .news(SUBJECT, "0.0", 0)
            .thenApply(HistoryTest::cursorsOf)
            .exceptionally(_ -> List.of())
            .join();
    assertThat(heard).isEqualTo(all.subList(0, heard.size()));
  }

  @Test
  void oneThatFailsToSayWhereItsHistoryBeginsIsAskedAgain() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serveFrom(network.get(0), 4);
    var honest = network.get(0).routes;
    byte[] busy = Json.toBytes(new Problem(ErrorCode.BUSY, "later").toJson());
    network.get(0).codeOfStatus = 429;
    AtomicInteger pages = new AtomicInteger();
    network.get(0).routes =
        uri -> {
          pages.addAndGet(uri.getPath().endsWith("/history") ? 1 : 0);
          boolean fails = uri.getPath().equals("/v1/status") && pages.compareAndSet(1, 2);
          return fails ? Optional.of(busy) : honest.apply(uri);
        };
    assertThat(followed("0.0")).isEqualTo(all.subList(6, all.size()));
  }

  @Test
  void anArchiveThatIsFillingGivesWhatItHas() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serve(network.get(0), "filling", 5, identity());
    network.get(0).codeOfStatus = 503;
    assertThat(followed("0.0")).isEqualTo(all);
    assertListsThemAll(client);
  }

  @Test
  void aStatusThatComesWithAnErrorsCodeShowsThatAValidatorIsUpAndAProxysPageDoesNot() {
    network.get(0).codeOfStatus = network.get(1).codeOfStatus = 503;
    ledger.serve(network.get(0), "catching-up", 0, identity());
    network.get(1).routes = _ -> Optional.of(new byte[] {'<'});
    assertThat(problemOf(client.validator(0).currentNews(SUBJECT, Place.endOf(0), 0)))
        .isEqualTo(ErrorCode.NOT_READY);
    assertThat(problemOf(client.validator(1).currentNews(SUBJECT, Place.endOf(0), 0)))
        .isEqualTo(ErrorCode.UNREACHABLE);
  }

  @Test
  void aValidatorThatIsNotReadyHoldsUpNoReadOfWhatOthersKeep() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 4));
    network.get(0).routes = _ -> Optional.empty();
    network.get(0).refuseReads(new Problem(ErrorCode.NOT_READY, "catching up"));
    assertThat(followed("3")).isEqualTo(all.subList(6, all.size()));
  }

  /** Validator 2 lies outright, so that the read has nobody to wait for. */
  @Test
  void aLiarWhoGivesAPageAtOneAddressDoesNotCallItPrunedAtAnother() {
    network.move(0, 4);
    network.handOverTo(0, 1, 2, 3);
    ledger.serve(network.get(0), _ -> new History(List.of(), "0", false, 0));
    ledger.serve(network.get(2), _ -> new History(List.of(), "no cursor", false, 0));
    List.of(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    for (int i = 0; i < 5; i++) {
      // The ledger's latest checkpoint is from before the handover.
      var routes = network.get(i).routes;
      network.get(i).routes =
          uri -> routes.apply(uri).filter(_ -> !uri.getPath().endsWith("latest"));
    }
    client.followCommittee().join();
    assertThat(problemOf(client.news(SUBJECT, "0.0", 0))).isEqualTo(ErrorCode.NOT_READY);
  }

  @Test
  void thePageOfAllThatIsKeptSaysWhereItBeganWhateverValidatorsClaim() {
    for (int i = 0; i < 4; i++) {
      ledger.serveFrom(network.get(i), 5);
      var honest = network.get(i).routes;
      ledger.serve(network.get(i), identity());
      var boasting = network.get(i).routes;
      network.get(i).routes =
          uri -> (uri.toString().endsWith("cursor=4") ? boasting : honest).apply(uri);
    }
    assertThat(client.news(SUBJECT, "0.0", 0).join().retainedFromHeight()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLiarLeadsNoReaderPastAnArchiveThatIsCrowded(boolean isForward) {
    IntStream.range(1, 3).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serve(network.get(3), _ -> new History(List.of(), isForward ? "5" : "0.0", false, 0));
    var whole = network.get(0).routes;
    AtomicInteger left = new AtomicInteger(3);
    network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "later"));
    network.get(0).routes =
        uri ->
            whole
                .apply(uri)
                .filter(_ -> !uri.getPath().endsWith("/history") || left.decrementAndGet() < 0);
    if (isForward) {
      assertThat(followed("0")).isEqualTo(all);
    } else {
      assertThat(pagesBefore(client, "5.0"))
          .flatMap(HistoryTest::cursorsOf)
          .isEqualTo(all.subList(0, 8).reversed());
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/busy-liar-hides-pruned.md",
      withExceptions = AssertionError.class)
  void aLiarWhoStaysBusyDoesNotHoldUpAFollowerOfAllThatIsKept() {
    IntStream.range(0, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var routes = network.get(0).routes;
    network.get(0).routes =
        uri -> routes.apply(uri).filter(_ -> !uri.getPath().endsWith("history"));
    network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "so I say"));
    try (Client hasty = hastyClientThatHasHeardFrom(0)) {
      assertThat(isBelieved(hasty.news(SUBJECT, "0.0", 0))).isTrue();
    }
  }

  /** It would go on in the belief that nothing was paid meanwhile. */
  @Test
  void aLiarWhoPlaysTheArchiveDoesNotHideThatReceiptsArePruned() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 4));
    ledger.serve(network.get(0), _ -> new History(List.of(), "5", false, 0));
    assertThat(problemOf(client.news(SUBJECT, "0", 0))).isEqualTo(ErrorCode.PRUNED);
    assertThat(problemOf(client.history(SUBJECT, "4.0", 20))).isEqualTo(ErrorCode.PRUNED);
  }

  /** Only the archive has heights 1 to 3, and no honest validator has height 4. */
  @Test
  void norDoesItLeadAFollowerOverAnArchivesGap() {
    IntStream.range(0, 3).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var above = network.get(0).routes;
    ledger.serve(network.get(0), "ready", 3, it -> new History(it.items(), it.cursor(), true, 0));
    var below = network.get(0).routes;
    Pattern old = Pattern.compile("(cursor=[0-2]|from=[1-3]|checkpoints/[0-3])\\b");
    network.get(0).routes = uri -> (old.matcher(uri.toString()).find() ? below : above).apply(uri);
    ledger.serve(network.get(3), _ -> new History(List.of(), "5", false, 0));

    List<String> heard = new ArrayList<>();
    String cursor = "0";
    for (int pages = 0; !cursor.equals("3") && pages < all.size(); pages++) {
      History page = client.news(SUBJECT, cursor, 0).join();
      heard.addAll(cursorsOf(page));
      cursor = page.cursor();
    }
    assertThat(heard).isEqualTo(all.subList(0, 6));
    assertThat(problemOf(client.news(SUBJECT, "3", 0))).isEqualTo(ErrorCode.PRUNED);
  }

  /** Height 2 has no receipt, so what it says of that one is true. */
  @Test
  void aLiarDoesNotEndAListThatACrowdedArchiveGoesOnWith() {
    IntStream.range(1, 3).forEach(i -> ledger.serveFrom(network.get(i), 3));
    ledger.serve(network.get(3), _ -> new History(List.of(), "2.0", false, 2));
    var whole = network.get(0).routes;
    network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "later"));
    network.get(0).routes = uri -> whole.apply(uri).filter(_ -> !uri.getPath().endsWith("history"));
    assertThat(client.history(SUBJECT, "4.0", 20).join().more()).isTrue();
  }

  /** Both of its pages are true: one ends at the run's receipt, and the next at its cut's start. */
  @Test
  void norByEndingInTheMiddleOfACut() {
    MockLedger two = new MockLedger(network, 1, 2, 0);
    IntStream.range(1, 3).forEach(i -> two.serveFrom(network.get(i), 3));
    two.serve(network.get(0), identity());
    var whole = network.get(0).routes;
    network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "later"));
    network.get(0).routes = uri -> whole.apply(uri).filter(_ -> !uri.getPath().endsWith("history"));
    History.Item last = two.items.getLast();
    two.serve(
        network.get(3),
        page ->
            page.items().contains(last)
                ? new History(List.of(last), "2.1", false, 0)
                : new History(List.of(), "2.0", false, 0));
    Subject run = Subject.deployment(last.receipt().receipt().id());
    assertThat(client.history(run, "3.0", 20).join().more()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theOneArchiveProvesItsPagesHoweverFewCutsFitAnAnswer(int cutsMax) {
    ledger.cutsMax = cutsMax;
    ledger.usualLimit = 3;
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    assertThat(assertListsThemAll(client).more()).isFalse();
    assertThat(followed("0")).isEqualTo(all);
  }

  @Test
  void followersWhoCatchUpTogetherReadEachCutOnce() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    AtomicInteger asked = new AtomicInteger();
    var routes = network.get(0).routes;
    network.get(0).routes =
        uri -> {
          asked.addAndGet(uri.getPath().equals("/v1/cuts") ? 1 : 0);
          return routes.apply(uri);
        };
    var pages = Stream.generate(() -> client.news(SUBJECT, "0", 0)).limit(CLIENTS).toList();
    pages.forEach(page -> assertThat(cursorsOf(page.join())).isEqualTo(all));
    assertThat(asked).hasValue(1);
  }

  /** The link is so thin that an answer with over two cuts times out. */
  @Test
  void theOneArchiveIsAskedForFewerCutsOnceTheyDoNotComeInTime() {
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var whole = network.get(0).routes;
    network.get(0).refuseReads(new Problem(ErrorCode.UNREACHABLE, "timed out"));
    network.get(0).routes =
        uri -> whole.apply(uri).filter(_ -> !uri.toString().matches("/v1/cuts.*limit=(?![12]$).*"));
    assertThat(followed("0")).isEqualTo(all);
    try (Client reader = network.open(PATIENT)) {
      assertListsThemAll(reader);
    }
  }

  @Test
  void aPageGoesNoFurtherThanItsProof() {
    ledger.cutsMax = 3;
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var whole = network.get(0).routes;
    network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "later"));
    network.get(0).routes = uri -> whole.apply(uri).filter(_ -> !uri.toString().contains("from=4"));
    History page = client.news(SUBJECT, "0", 0).join();
    assertThat(cursorsOf(page)).isEqualTo(all.subList(0, 6));
    assertThat(page).extracting(History::cursor, History::more).containsExactly("3", true);

    // An archive with nothing to show would wait for news before each further step.
    network.get(0).routes =
        uri -> whole.apply(uri).filter(_ -> !uri.toString().matches(".*waitMs=[1-9].*"));
    assertThat(client.news(SUBJECT, "3", 60_000).join().items()).isNotEmpty();
  }

  /** As it does after the last receipt of a purse in a very large cut. */
  @Test
  void norWhatFollowsAnArchivesEmptyPage() {
    IntStream.range(2, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    ledger.serve(network.get(0), _ -> new History(List.of(), "5", false, 0));
    var whole = network.get(1).routes;
    byte[] pause = new History(List.of(), "1", true, 0).encode(new Encoder()).toArray();
    network.get(1).routes =
        uri -> uri.toString().contains("cursor=1.0") ? Optional.of(pause) : whole.apply(uri);
    assertThat(followed("1.0")).isEqualTo(all.subList(1, all.size()));
  }

  @Test
  void aLiarWhoAlwaysEndsAtTheNextIndexMakesNoReaderCrawl() {
    MockLedger late = new MockLedger(network, 0, 0, 0, 0, 2);
    IntStream.range(1, 3).forEach(i -> late.serveFrom(network.get(i), 5));
    AtomicInteger index = new AtomicInteger();
    late.serve(network.get(0), identity());
    late.serve(network.get(3), _ -> new History(List.of(), "1." + index.addAndGet(1), true, 0));
    try (Client reader = network.open(PATIENT)) {
      assertThat(reader.news(SUBJECT, "0", 0).join().items()).hasSize(2);
      late.serveFrom(network.get(0), 5);
      assertThat(reader.news(SUBJECT, "0", 0).join().cursor()).isEqualTo("1");
    }
  }

  @Test
  void anArchiveThatIsCutOffStillGivesWhatItHas() {
    ledger.serve(network.get(0), "stale", 999, identity());
    IntStream.range(1, 4).forEach(i -> ledger.serveFrom(network.get(i), 5));
    assertThat(followed("0.0")).isEqualTo(all);
  }

  @Test
  void theArchivesPagesDoNotWaitForAValidatorThatHasAlreadyFailed() throws Exception {
    IntStream.range(1, 3).forEach(i -> ledger.serveFrom(network.get(i), 5));
    var routes = network.get(3).routes;
    network.get(3).routes = uri -> routes.apply(uri).filter(_ -> uri.getQuery() == null);
    network.get(3).refuseReads(new Problem(ErrorCode.INTERNAL, "it broke"));
    CompletableFuture<Optional<byte[]>> paused = new CompletableFuture<>();
    try (Client reader = network.open(Options.DEFAULT)) {
      reader.news(SUBJECT, "0", 0).join();
      network.get(3).routes =
          uri -> uri.getPath().endsWith("history") ? paused.join() : routes.apply(uri);
      // Its request would time out only after this wait.
      assertThat(reader.news(SUBJECT, "0", 600_000).get(1, TimeUnit.MINUTES).items()).isNotEmpty();
    } finally {
      paused.complete(Optional.empty());
    }
  }

  @Test
  void aLiarWithTwoAddressesIsNotBothTheArchiveAndOneOfThoseWhoHavePruned() {
    PageTally tally = new PageTally(Leg.after("7"), () -> 2, 50);
    tally.hearOfLack(DevelopmentPurses.key(0).publicKey(), Optional.empty());
    tally.hearOfLack(DevelopmentPurses.key(1).publicKey(), Optional.of(Place.endOf(9)));
    tally.hear(DevelopmentPurses.key(0).publicKey(), new History(List.of(), "999", false, 0));
    assertThat(tally.verdict(true)).isEmpty();
  }

  @Test
  void aLiarWhoIsAheadPutsNoHoleInTheNewestPage() {
    History.Item newest = ledger.items.getLast();
    ledger.serve(network.get(0), _ -> new History(List.of(newest), "0.0", false, 0));
    try (Client two = network.open(PATIENT.withOnly(List.of(0, 1)))) {
      // The honest witness has caught up by the time that it is asked again.
      ledger.serve(
          network.get(1),
          "ready",
          3,
          page -> {
            ledger.serve(network.get(1), identity());
            return page;
          });
      assertThat(cursorsOf(two.history(SUBJECT, "", 20).join())).isEqualTo(all.reversed());
    }
  }

  @Test
  void oneLiarDoesNotKeepARunFromEnding() {
    Hash id = Hash.ofText("run");
    for (int i = 0; i < 4; i++) {
      Receipt.Status status = i == 0 ? Receipt.Status.RUNNING : Receipt.Status.EXECUTED;
      network.get(i).onRead =
          network.receipt(id, status, network.quorum()).encode(new Encoder()).toArray();
    }
    for (int i = 0; i < 4 * CLIENTS; i++) {
      assertThat(client.receipt(id, 0).join().receipt().status().isFinal()).isTrue();
    }
  }

  @Test
  void aClockThatIsAheadStopsNoRead() {
    ledger.skewMs = 3_600_000;
    assertEachReaderGetsThemAll();
    assertThat(client.news(SUBJECT, "now", 0).join().cursor()).isEqualTo("5");
  }

  /** Two that have left may say anything, and the checkpoints of their time stay true. */
  @Test
  void anOldCheckpointNeedsAQuorumsWord() {
    ledger.skewMs = 3_600_000;
    IntStream.range(2, 4).forEach(i -> network.get(i).stop());
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(1_000))) {
      assertThat(isBelieved(hasty.history(SUBJECT, "", 20))).isFalse();
    }
  }

  /** A validator that had said nothing for all of its patience would rightly be taken for down. */
  private Client hastyClientThatHasHeardFrom(int validator) {
    Client hasty = network.open(Options.DEFAULT.withPatienceMs(1_000));
    hasty.validator(validator).status().join();
    return hasty;
  }

  private List<String> followed(String cursor) {
    List<String> heard = new ArrayList<>();
    History page = new History(List.of(), cursor, true, 0);
    for (int pages = 0; !page.cursor().equals("5") && pages < all.size(); pages++) {
      page = client.news(SUBJECT, page.cursor(), 0).join();
      heard.addAll(cursorsOf(page));
    }
    assertThat(page.cursor()).isEqualTo("5");
    return heard;
  }

  private List<History> pagesBefore(Client reader, String cursor) {
    List<History> pages = new ArrayList<>(List.of(reader.history(SUBJECT, cursor, 4).join()));
    while (pages.getLast().more() && pages.size() < all.size()) {
      pages.add(reader.history(SUBJECT, pages.getLast().cursor(), 4).join());
    }
    return pages;
  }

  private History assertListsThemAll(Client reader) {
    List<History> pages = pagesBefore(reader, "");
    assertThat(pages).flatMap(HistoryTest::cursorsOf).isEqualTo(all.reversed());
    return pages.getLast();
  }

  private static ErrorCode problemOf(CompletableFuture<History> page) {
    Throwable thrown = page.handle((_, failure) -> failure).join();
    assertThat(thrown).as("the read's failure").isNotNull();
    return ApiException.problemOf(thrown).code();
  }

  private void assertEachReaderGetsThemAll() {
    for (int i = 0; i < CLIENTS; i++) {
      try (Client reader = network.open(PATIENT)) {
        History page = assertListsThemAll(reader);
        assertThat(page).extracting(History::more, History::retainedFromHeight).contains(false, 0L);

        History news = reader.news(SUBJECT, "0", 0).join();
        assertThat(cursorsOf(news)).isEqualTo(all);
        assertThat(news.cursor()).isEqualTo("5");
      }
    }
  }

  private static List<String> cursorsOf(History page) {
    return page.items().stream().map(History.Item::cursor).toList();
  }

  private static boolean isBelieved(CompletableFuture<History> page) {
    return page.handle((_, thrown) -> thrown == null).join();
  }
}
