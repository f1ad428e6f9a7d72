package tollgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** A reader waits for the first three cuts, which come when a test says so. */
class FeedTest {
  private static final Duration HUNG = Duration.ofMinutes(1);

  private final MockNetwork network = new MockNetwork(1);
  private final MockLedger ledger = new MockLedger(network, 1, 0, 2);
  private final Client client = network.open(Options.DEFAULT);
  private final Feed feed = client.feed(0);
  private volatile boolean haveCutsCome;

  @BeforeEach
  void serve() {
    MockNetwork.Mock mock = network.get(0);
    ledger.serve(mock, identity());
    var all = mock.routes;
    mock.refuseReads(new Problem(ErrorCode.BEHIND, "not yet"));
    mock.routes =
        uri -> all.apply(uri).filter(_ -> haveCutsCome || !uri.getPath().equals("/v1/cuts"));
  }

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"orTimeout", "get", "interrupt", "no wait"})
  void aWaitThatIsGivenUpDoesNotMoveTheFeed(String how) {
    var next = feed.next();
    switch (how) {
      case "orTimeout" ->
          assertThatThrownBy(() -> next.orTimeout(1, MILLISECONDS).join())
              .hasCauseInstanceOf(TimeoutException.class);
      case "get" ->
          assertThatThrownBy(() -> next.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
      case "interrupt" -> {
        Thread.currentThread().interrupt();
        assertThatThrownBy(next::get).isInstanceOf(InterruptedException.class);
      }
      default -> {}
    }
    haveCutsCome = true;
    network.clock.sleep(1_000);

    assertNothingWasGiven();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "cancel", "later stage", "outer future", "read and dropped"})
  void norDoesWhateverBecomesOfAFuture(String how) {
    CompletableFuture<List<Feed.Cut>> next = feed.next(0);
    switch (how) {
      case "default" -> next.completeOnTimeout(List.of(), 1, MILLISECONDS).join();
      case "cancel" -> next.cancel(true);
      case "later stage" ->
          assertThat(next.thenApply(List::size).orTimeout(1, MILLISECONDS)).failsWithin(HUNG);
      case "outer future" -> {
        CompletableFuture.completedFuture(true).thenCompose(_ -> next).cancel(false);
        haveCutsCome = true;
        next.join();
      }
      default -> {
        haveCutsCome = true;
        next.thenApply(List::copyOf).join();
      }
    }
    haveCutsCome = true;
    network.clock.sleep(1_000);

    assertNothingWasGiven();
  }

  private void assertNothingWasGiven() {
    assertThat(feed.height()).isZero();
    assertThat(heightsOf(feed.next().join())).containsExactly(1L, 2L, 3L);
    assertThat(feed.height()).isEqualTo(3);
  }

  @Test
  void whatMovesTheFeedCannotBeMadeAStage() throws NoSuchMethodException {
    Class<?> next = Feed.class.getMethod("next").getReturnType();
    assertThat(
            Stream.concat(Stream.of(next), Stream.of(next.getMethods()).map(Method::getReturnType)))
        .noneMatch(CompletionStage.class::isAssignableFrom);
  }

  @Test
  void aHandlerMovesTheFeedUnlessItThrows() {
    haveCutsCome = true;
    assertThatThrownBy(() -> feed.next().handle((cuts, _) -> cuts.get(3)).join());
    assertThat(feed.height()).isZero();
    assertThat(feed.next().handle((cuts, _) -> cuts.size()).join()).isEqualTo(3);
    assertThat(feed.height()).isEqualTo(3);
  }

  @Test
  void aHandlerSeesTheHeightOfItsCuts() {
    haveCutsCome = true;
    assertThat(feed.next().handle((_, _) -> feed.height()).join()).isEqualTo(3);
  }

  @Test
  void aHandlerThatAsksOnGetsNoCutAgain() {
    ledger.cutsMax = 1;
    haveCutsCome = true;
    assertThat(heightsOf(feed.next().handle((_, _) -> feed.next().join()).join()))
        .containsExactly(2L);
    assertThat(feed.height()).isEqualTo(2);
  }

  @Test
  void norIfItThenThrows() {
    ledger.cutsMax = 1;
    haveCutsCome = true;
    assertThatThrownBy(() -> feed.next().handle((_, _) -> feed.next().join().get(1)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(heightsOf(feed.next().join())).containsExactly(3L);
  }

  @Test
  void aWaitCanBeTakenUpAgain() {
    var next = feed.next();
    assertThatThrownBy(() -> next.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    haveCutsCome = true;
    assertThat(next.join()).hasSize(3).isEqualTo(next.join());
    assertThat(feed.height()).isEqualTo(3);
  }

  @Test
  void queuedPagesKeepTheirOwnCuts() {
    ledger.cutsMax = 1;
    haveCutsCome = true;
    var pages = Stream.generate(() -> feed.next().join()).limit(3).toList();
    assertThat(feed.height()).isEqualTo(3);
    assertThat(pages.reversed()).flatMap(FeedTest::heightsOf).containsExactly(3L, 2L, 1L);
  }

  private static List<Long> heightsOf(List<Feed.Cut> cuts) {
    return cuts.stream().map(it -> it.checkpoint().height()).toList();
  }

  @Test
  void aCallerWhoGivesItsHeightGetsWhatItDropped() {
    haveCutsCome = true;
    feed.next().join();
    assertThat(heightsOf(feed.next(1).join())).containsExactly(2L, 3L);
    assertThat(feed.height()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoCallsDoNotBothGetTheCuts(boolean haveTheyComeToTheFirst) {
    haveCutsCome = haveTheyComeToTheFirst;
    var first = feed.next();
    network.clock.sleep(1_000);
    var second = feed.next();
    haveCutsCome = true;

    assertThatThrownBy(first::join).isInstanceOf(CancellationException.class);
    assertThat(second.join()).hasSize(3);
  }

  @Test
  void closingEndsAWaitBetweenTwoRequests() {
    var next = feed.next();
    network.clock.sleep(100);
    client.close();

    assertThatThrownBy(() -> next.get(HUNG.toMillis(), MILLISECONDS))
        .hasCauseInstanceOf(ApiException.class);
  }

  @Test
  void callbacksMayWaitForOtherReads() {
    ValidatorApi validator = client.validator(0);
    Stream<Supplier<CompletableFuture<?>>> calls =
        Stream.of(
            () -> client.cuts(1, 1),
            () -> client.submit(network.deployment().build()),
            () -> client.history(MockLedger.SUBJECT, "", 1),
            client::followCommittee,
            () -> validator.cuts(1, 1),
            () -> validator.checkpoint(1));
    calls.forEach(
        call ->
            assertThat(call.get().handle((_, _) -> validator.status().join()))
                .succeedsWithin(HUNG));
  }
}
