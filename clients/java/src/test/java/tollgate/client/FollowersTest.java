package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.schema.ErrorCode;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** The followers are the mocks of a second network, which has the same keys. */
class FollowersTest {
  private final MockNetwork network = new MockNetwork(4);
  private final MockNetwork followers = new MockNetwork(4);
  private final Options following =
      Options.DEFAULT.withFollowers(
          followers.file.validators().stream().map(NetworkFile.Seat::api).toList());

  @AfterEach
  void close() {
    network.close();
    followers.close();
  }

  @Test
  void aDeploymentGoesToAFollowerFirst() {
    try (Client client = network.open(following)) {
      Result result = client.submit(network.deployment().build()).join();

      assertThat(result.fate()).isInstanceOf(Fate.Final.class);
      assertThat(result.door()).isBetween(4, 7);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPIRED", "INVALID", "PRUNED"})
  void noNumberOfFollowersEndsASubmission(ErrorCode word) {
    followers.all(MockNetwork.says(word));
    try (Client client = network.open(following)) {
      assertThat(client.submit(network.deployment().build()).join().fate())
          .isInstanceOf(Fate.Final.class);
    }
    try (Client client = network.open(following.withOnlyFollowers().withPatienceMs(2_000))) {
      assertThat(client.submit(network.deployment().build()).join().fate())
          .isInstanceOfSatisfying(
              Fate.Unknown.class,
              it -> assertThat(it.lastProblem().reason()).isEqualTo("unconfirmed"));
    }
  }

  @Test
  void anArchiveGivesWhatValidatorsHavePrunedAndAFalseReceiptIsPassedOver() {
    Hash id = Hash.ofText("old");
    for (int i = 0; i < 4; i++) {
      network.get(i).refuseReads(new Problem(ErrorCode.UNKNOWN, Problem.MAYBE_PRUNED, "pruned"));
      int voters = i == 2 ? network.quorum() : 1;
      followers.get(i).onRead = Encoder.bytesOf(network.receipt(id, voters)::encode);
    }
    try (Client client = network.open(following)) {
      assertThat(client.receipt(id, 0).join().isValid(network.file.newCommittee())).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "4, false", "6, false"})
  void theyProveExpiryByEveryCutOfTheWindow(int keptFrom, boolean isProved) {
    followers.all(MockNetwork.says(ErrorCode.EXPIRED));
    MockLedger ledger = new MockLedger(network, 1, 1, 1, 1, 1, 1, 1, 1);
    IntStream.range(0, 4).forEach(i -> ledger.serveFrom(followers.get(i), keptFrom));
    Window window = new Window(4, 6);
    try (Client client = network.open(following.withOnlyFollowers().withPatienceMs(2_000))) {
      Fate fate = client.submit(network.deployment().window(window).build()).join().fate();
      assertThat(fate).isInstanceOf(isProved ? Fate.Expired.class : Fate.Unknown.class);
      for (String ran : Set.of("4.0", "6.0")) {
        var proof = client.dispatch().absence().isProved(Hash.ofText(ran), window, 8, () -> true);
        assertThat(proof.exceptionally(_ -> false).join()).isFalse();
      }
    }
  }

  @Test
  void manyThatExpireTogetherReadEachCutOnce() {
    followers.all(MockNetwork.says(ErrorCode.EXPIRED));
    MockLedger ledger = new MockLedger(network, new int[40]);
    ledger.cutsMax = 7;
    List<String> firstHeights = new CopyOnWriteArrayList<>();
    for (int i = 0; i < 4; i++) {
      ledger.serveFrom(followers.get(i), 1);
      var routes = followers.get(i).routes;
      followers.get(i).routes =
          uri -> {
            if (uri.getPath().equals("/v1/cuts")) {
              firstHeights.add(uri.getQuery().replaceAll("&.*", ""));
            }
            return routes.apply(uri);
          };
    }
    try (Client client = network.open(following.withOnlyFollowers())) {
      var results =
          IntStream.range(5, 25)
              .mapToObj(ms -> network.deployment().window(new Window(ms, ms + 10)).build())
              .map(client::submit)
              .toList();
      assertThat(results).allMatch(it -> it.join().fate() instanceof Fate.Expired);
    }
    // A slow answer is asked of the next follower too.
    assertThat(firstHeights).allMatch(it -> Collections.frequency(firstHeights, it) <= 4);
  }

  @Test
  void allThatIsKeptBeginsWhereALateArchiveDoes() {
    MockLedger ledger = new MockLedger(network, 1, 1, 1, 1, 1);
    for (int i = 0; i < 4; i++) {
      ledger.serveFrom(network.get(i), 5);
      ledger.serveFrom(followers.get(i), i == 2 ? 3 : 5);
    }
    try (Client client = network.open(following)) {
      assertThat(client.news(MockLedger.SUBJECT, "0.0", 0).join().items().getFirst().cursor())
          .isEqualTo("3.0");
    }
  }

  @Test
  void aFollowUpIsNotTheAnswerWhileTheArchiveCannotSay() {
    Hash id = Hash.ofText("old");
    for (int i = 0; i < 4; i++) {
      network.get(i).onRead =
          Encoder.bytesOf(network.receipt(id, Receipt.Status.FOLLOW_UP, network.quorum())::encode);
      followers.get(i).refuseReads(new Problem(ErrorCode.BUSY, "busy"));
    }
    try (Client client = network.open(following.withPatienceMs(2_000))) {
      assertThatThrownBy(client.receipt(id, 0)::join).hasMessageContaining("older receipts");
    }
  }

  @Test
  void theirWordForWhatHasNoProofCountsOnlyIfNoOneElseIsAsked() {

    try (Client client = network.open(following.withOnlyFollowers())) {
      assertThat(client.agreed(_ -> CompletableFuture.completedFuture("so"), it -> it).join())
          .isEqualTo("so");
    }
    try (Client client = network.open(following.withPatienceMs(2_000))) {
      Set<ValidatorApi> validators =
          IntStream.range(0, 4).mapToObj(client::validator).collect(Collectors.toSet());
      Function<ValidatorApi, CompletableFuture<String>> onlyFollowersAnswer =
          api ->
              validators.contains(api)
                  ? CompletableFuture.failedFuture(
                      new ApiException(new Problem(ErrorCode.BUSY, "busy")))
                  : CompletableFuture.completedFuture("a lie");
      assertThat(client.agreed(onlyFollowersAnswer, it -> it).exceptionally(_ -> "").join())
          .isEmpty();
      assertThat(client.read(onlyFollowersAnswer).exceptionally(_ -> "").join()).isEmpty();
    }
  }
}
