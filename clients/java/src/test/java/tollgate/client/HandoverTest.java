package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.client.MockNetwork.gives;
import static tollgate.client.MockNetwork.says;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Name;
import tollgate.protocol.Window;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** A client that was opened before a change of committee. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandoverTest {
  private static final List<Integer> IN_ORDER = List.of(0, 1, 2, 3);

  private final MockNetwork network = new MockNetwork(4);
  private final Client client = network.open(Options.DEFAULT);

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void thoseWhoHaveLeftCannotCallAPaymentExpired() {
    network.handOverTo(1, 2, 3, 4);
    network.get(0).onSubmit = network.get(1).onSubmit = says(ErrorCode.EXPIRED);
    network.get(2).onSubmit = network.get(3).onSubmit = says(ErrorCode.NOT_ADMITTED);
    assertThat(client.submit(closed(), IN_ORDER).join().fate()).isInstanceOf(Fate.Final.class);
  }

  @Test
  void norCanTheyBearOutAnAnswerOnceALiarCallsItPruned() {
    network.handOverTo(2, 3, 4, 5);
    for (int i = 0; i < 6; i++) {
      network.get(i).refuseReads(new Problem(ErrorCode.BUSY, "later"));
    }
    network.get(2).refuseReads(new Problem(ErrorCode.PRUNED, "so I say"));
    byte[] state =
        Json.toBytes(Json.object("height", 1, "deployment", Hash.ZERO, "messages", List.of()));
    network.get(0).routes =
        network.get(1).routes =
            uri -> Optional.of(state).filter(_ -> uri.getPath().endsWith("state"));
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(2_000))) {
      hasty.followCommittee().join();
      assertThat(hasty.state(StateQuery.of(new Name(Hash.ZERO, "bid")), 0))
          .failsWithin(Duration.ofSeconds(100));
    }
  }

  @Test
  void norCanTheyByHidingTheHandover() {
    byte[] last = network.checkpointAt(1_000_000).encode(new Encoder()).toArray();
    network.all(says(ErrorCode.EXPIRED));
    IntStream.range(0, 4)
        .forEach(
            i ->
                network.get(i).routes =
                    uri -> Optional.of(last).filter(_ -> uri.getQuery() == null));
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(2_000))) {
      assertThat(hasty.submit(closed()).join().fate()).isInstanceOf(Fate.Unknown.class);
    }
  }

  @Test
  void aRetiredQuorumCertifiesNoLaterHeightByWayOfAnEarlierOne() {
    Checkpoint forged = network.certify(500, 1, Hash.ZERO, Hash.ZERO, 1).checkpoint();
    Checkpoint child =
        new Checkpoint(
            5, forged.hash(), Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, 1, Hash.ZERO, forged.supply());
    var proof = new CertifiedCheckpoint(List.of(forged, child), network.certified(child).votes());
    network.handOverTo(4, 5, 6, 7);
    client.followCommittee().join();
    network.get(0).onRead = proof.encode(new Encoder()).toArray();
    assertThat(client.validator(0).checkpoint(500)).failsWithin(Duration.ofSeconds(100));
  }

  @Test
  void itMovesOnOnceEveryFounderHasBeenReplaced() {
    network.handOverTo(4, 5, 6, 7);
    for (int i = 0; i < 4; i++) {
      network.get(i).onSubmit = says(ErrorCode.NOT_READY);
    }
    Result result = client.submit(network.deployment().build()).join();
    assertThat(result.fate()).isInstanceOf(Fate.Final.class);
    assertThat(result.validator()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void aPasswordDoesNotMakeAnAddressAnother() {
    String own = Json.toText(network.file.toJson()).replace("http://", "http://user:password@");
    network.handOverTo(0, 1, 2, 3);
    network.all(says(ErrorCode.EXPIRED));
    try (Client proxied =
        Client.open(NetworkFile.fromJson(JsonValue.parse(own)), Options.DEFAULT, network.clock)) {
      proxied.followCommittee().join();
      assertThat(proxied.dispatch().roster().peers())
          .hasSize(4)
          .allMatch(it -> it.standing() == Peer.Standing.MEMBER);
      Deployment late = network.deployment().window(new Window(1, 2)).build();
      assertThat(proxied.submit(late).join().fate()).isInstanceOf(Fate.Expired.class);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/retired-keys-deceive-old-clients.md",
      withExceptions = AssertionError.class)
  void retiredKeysCertifyNothingAfterTheirEpoch() {
    long height = MockNetwork.HEIGHT_AFTER_HANDOVER + 1;
    byte[] forged =
        Encoder.bytesOf(network.certify(height, 1, Hash.ZERO, Hash.ZERO, network.quorum())::encode);
    network.handOverTo(4, 5, 6, 7);
    network.get(0).onRead = forged;
    assertThat(client.validator(0).checkpoint(height).handle((_, thrown) -> thrown != null).join())
        .isTrue();
  }

  /** The false receipt used to stop the client from asking for handovers for some seconds. */
  @Test
  void aLiarJustBeforeAHandoverDoesNotMakeLiarsOfTheOthers() {
    network.get(0).onSubmit = gives(each -> network.receipt(each.id(), 1));
    client.submit(network.deployment().build(), IN_ORDER).join();
    network.handOverTo(0, 1, 2, 3, 4);
    Deployment deployment = network.deployment().build();
    assertThat(client.validator(1).checkpoint(MockNetwork.HEIGHT_AFTER_HANDOVER).join())
        .isNotNull();
    assertThat(client.submit(deployment, List.of(2)).join().fate()).isInstanceOf(Fate.Final.class);
  }

  @Test
  void aReadOutlastsTheMomentInWhichEveryValidatorIsDown() {
    Hash id = Hash.ofText("id");
    byte[] receipt = network.receipt(id, network.quorum()).encode(new Encoder()).toArray();
    for (int i = 0; i < 4; i++) {
      AtomicInteger asked = new AtomicInteger();
      network.get(i).refuseReads(new Problem(ErrorCode.NOT_READY, "starting"));
      network.get(i).routes =
          uri ->
              Optional.of(receipt)
                  .filter(
                      _ -> uri.getPath().contains("deployments") && asked.incrementAndGet() > 1);
    }
    assertThat(client.receipt(id, 0).join().receipt().id()).isEqualTo(id);
  }

  @Test
  void aHandoverThatIsSlowToComeIsWaitedFor() {
    network.handOverTo(0, 1, 2, 3, 4);
    network.get(0).routes =
        uri -> {
          network.clock.sleep(uri.getPath().endsWith("handovers") ? 1_500 : 0);
          return Optional.empty();
        };
    IntStream.range(1, 4).forEach(i -> network.get(i).stop());
    assertThat(client.validator(0).checkpoint(MockNetwork.HEIGHT_AFTER_HANDOVER).join())
        .isNotNull();
  }

  @Test
  void askingAPausedValidatorForHandoversHoldsUpNoReceipt() {
    CompletableFuture<Optional<byte[]>> resumed = new CompletableFuture<>();
    network.get(3).routes = _ -> resumed.join();
    client.submit(network.deployment().build(), IN_ORDER).join();
    CompletableFuture<?> following = client.followCommittee();
    client.submit(network.deployment().build(), IN_ORDER).join();
    assertThat(following).isNotDone();
    resumed.complete(Optional.empty());
  }

  @Test
  void manyAnswersWaitForOneRequestAndAnyValidatorsNewsEndsTheWait() {
    network.handOverTo(0, 1, 2, 3, 4);
    CompletableFuture<Optional<byte[]>> resumed = new CompletableFuture<>();
    CompletableFuture<Boolean> isAsked = new CompletableFuture<>();
    AtomicInteger asked = new AtomicInteger();
    network.get(0).routes =
        uri -> {
          if (!"afterEpoch=0".equals(uri.getQuery())) {
            return Optional.empty();
          }
          asked.incrementAndGet();
          isAsked.complete(true);
          return resumed.join();
        };
    var reads =
        IntStream.range(0, 20)
            .mapToObj(_ -> client.validator(0).checkpoint(MockNetwork.HEIGHT_AFTER_HANDOVER))
            .toList();
    try {
      isAsked.join();
      client.validator(1).checkpoint(MockNetwork.HEIGHT_AFTER_HANDOVER).join();
      reads.forEach(CompletableFuture::join);
      assertThat(asked).hasValue(1);
    } finally {
      resumed.complete(Optional.empty());
    }
  }

  private Deployment closed() {
    return network.deployment().window(new Window(0, 60_000)).build();
  }
}
