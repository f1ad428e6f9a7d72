package tollgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ValueSource(strings = {"orTimeout", "default", "cancel", "get", "interrupt", "later stage"})
  void aWaitThatIsGivenUpDoesNotMoveTheFeed(String how) {
    CompletableFuture<List<Feed.Cut>> next = feed.next();
    var _ =
        catchThrowable(
            () -> {
              switch (how) {
                case "orTimeout" -> next.orTimeout(1, MILLISECONDS).join();
                case "default" -> next.completeOnTimeout(List.of(), 1, MILLISECONDS).join();
                case "cancel" -> next.cancel(true);
                case "get" -> next.get(1, MILLISECONDS);
                case "interrupt" -> {
                  Thread.currentThread().interrupt();
                  next.get();
                }
                default -> next.thenApply(List::size).orTimeout(1, MILLISECONDS).join();
              }
            });
    haveCutsCome = true;
    network.clock.sleep(1_000);

    assertThat(feed.height()).isZero();
    assertThat(feed.next().join()).map(it -> it.checkpoint().height()).containsExactly(1L, 2L, 3L);
    assertThat(feed.height()).isEqualTo(3);
  }

  @Test
  void cutsThatAnOuterFutureDroppedAreGivenAgain() {
    ledger.cutsMax = 1;
    dropInAnOuterFuture();
    assertThat(heightsOf(feed.next().join())).containsExactly(1L, 2L);
    assertThat(heightsOf(feed.next().join())).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void queuedPagesGiveEachCutOnceInWhateverOrderTheyAreRead(String order) {
    ledger.cutsMax = 1;
    haveCutsCome = true;
    var pages = Stream.generate(() -> feed.next().join()).limit(3).toList();
    assertThat(feed.height()).isEqualTo(3);
    assertThat(order.chars().mapToObj(it -> pages.get(it - '0')))
        .flatMap(FeedTest::heightsOf)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cuts-that-a-caller-reads-and-drops.md",
      withExceptions = AssertionError.class)
  void soAreCutsThatADroppedStageHasRead() {
    ledger.cutsMax = 1;
    haveCutsCome = true;
    feed.next().thenApply(List::copyOf).join();
    assertThat(heightsOf(feed.next().join())).startsWith(1L);
  }

  private static List<Long> heightsOf(List<Feed.Cut> cuts) {
    return cuts.stream().map(it -> it.checkpoint().height()).toList();
  }

  @Test
  void aCallerWhoGivesItsHeightGetsWhatItDropped() {
    dropInAnOuterFuture();
    assertThat(feed.next(0).join()).hasSize(3);
  }

  private void dropInAnOuterFuture() {
    CompletableFuture<List<Feed.Cut>> next = feed.next();
    CompletableFuture.completedFuture(true).thenCompose(_ -> next).cancel(false);
    haveCutsCome = true;
    next.join();
  }

  @Test
  void twoCallsDoNotBothGetTheCuts() {
    CompletableFuture<?> first = feed.next();
    CompletableFuture<List<Feed.Cut>> second = feed.next();
    haveCutsCome = true;

    assertThat(second.join()).hasSize(3);
    assertThat(first).isCancelled();
  }

  @Test
  void closingEndsAWaitBetweenTwoRequests() {
    CompletableFuture<Boolean> hasFailed = feed.next().handle((_, thrown) -> thrown != null);
    network.clock.sleep(100);
    client.close();

    assertThat(hasFailed).succeedsWithin(HUNG).isEqualTo(true);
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
