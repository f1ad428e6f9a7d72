package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.host.Loop.Worker;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Receipt;
import tollgate.sim.faults.Lie;
import tollgate.sim.world.Follower;
import tollgate.sim.world.Speed;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.state.Rules;
import tollgate.validator.IntentSearch.Findings;
import tollgate.validator.IntentSearch.Found;
import tollgate.validator.IntentSearch.Lack;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.answer.Answer;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;
import tollgate.validator.snapshot.StateSizes;

/** No validator trails for long, whoever lies to it. Times here are simulated. */
final class LeapsTest {
  /** Half of what {@link Rig#payFor} sends. */
  private static final Speed SLOW = Speed.running(10);

  /** About three seconds of cuts. */
  private static final int NEAR_HEIGHTS = 60;

  private Rig rig = Rig.worldwide(1, 4, Settings.STANDARD);

  @Test
  void aSlowValidatorStaysNearAndShutsItsDoorUntilItKeepsUp() {
    rig.member(3).setSpeed(SLOW);
    while (rig.count(3, Count.LEAPS) < 2) {
      assertThat(lagOf(3)).isLessThan(NEAR_HEIGHTS);
      rig.payFor(1);
    }
    for (int second = 0; second < 20; second++) {
      rig.payFor(1);
      assertThat(lagOf(3)).isLessThan(NEAR_HEIGHTS);
      assertThat(rig.at(3).phase()).isEqualTo(Phase.CATCHING_UP);
    }

    rig.member(3).setSpeed(Speed.INSTANT);
    rig.assertHasAllSaved(3);
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 21, 22})
  void aSlowValidatorIsStillASpare(int seconds) {
    rig.member(3).setSpeed(SLOW);
    rig.payFor(seconds);
    long height = rig.at(0).status().executedHeight();
    rig.kill(2);

    assertThat(rig.world.runUntil(() -> rig.at(0).status().height() > height, 4 * SECOND)).isTrue();
  }

  @Test
  void aBacklogThatIsSoonRunIsRun() {
    rig.payFor(3);
    rig.kill(3);
    rig.payFor(2);
    rig.start(3);

    rig.assertHasAllSaved(3);
    assertThat(rig.count(3, Count.LEAPS)).isZero();
  }

  @Test
  void oneThatWasAwayLeapsAndMayLosePowerAtAnyTime() {
    stayAway(40);
    rig.await("it leaps", () -> rig.count(3, Count.LEAPS) > 0);
    for (int i = 0; i < 6; i++) {
      rig.payFor(1 + 3 * i);
      rig.member(3).losePower();
      rig.start(3);
    }

    assertIsBack();
    assertThat(rig.member(3).countEver(Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void changesThatHaveLeftThePeersMemoryComeFromTheirLogs() {
    rig = Rig.worldwide(1, 4, Settings.STANDARD.withState(new StateSizes(512 << 10, 64 << 10)));
    stayAway(100);

    assertIsBack();
    assertThat(rig.count(3, Count.LEAP_BYTES)).isGreaterThan(128 << 10);
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void aLongLeapIsShortenedToWhatIsWanted() {
    int wanted = 64 << 10;
    rig = Rig.worldwide(1, 4, Settings.STANDARD.withState(new StateSizes(512 << 10, 64 << 10)));
    List<Integer> sizes = new ArrayList<>();
    UnaryOperator<Message> noting =
        said -> {
          if (said instanceof Message.ChangesSlice slice) {
            sizes.add(slice.bytes().length());
          }
          return said;
        };
    rig.members().limit(3).forEach(server -> rig.lie(server, noting));
    rig.lie(
        3,
        said ->
            said instanceof Message.RouteRequest(long after, _)
                ? new Message.RouteRequest(after, wanted)
                : said);
    stayAway(100);

    assertIsBack();
    assertThat(sizes).allMatch(it -> it <= wanted).anyMatch(it -> it > wanted / 2);
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void aLongWayIsFetchedWhileTheLedgerOpensAndNoneOfItIsRun() {
    stayAway(70);
    rig.member(3).loop().setJobMicros(by -> by == Worker.EXECUTE ? 2 * SECOND : 1_000);
    long height = rig.at(0).status().height();
    while (rig.at(3).executedHeight() == 0) {
      rig.payFor(1);
    }
    rig.member(3).loop().setJobMicros(_ -> 1_000);
    rig.await("it moves", () -> rig.count(3, Count.LEAPS) + rig.count(3, Count.CUTS) > 0);

    assertThat(rig.count(3, Count.CUTS)).isZero();
    assertThat(rig.at(3).executedHeight()).isGreaterThan(height - NEAR_HEIGHTS);
    assertIsBack();
  }

  @Test
  void noSnapshotIsAskedForWhileALongLeapIsUnderWay() {
    List<Message> asks = new ArrayList<>();
    rig.lie(
        3,
        said -> {
          if (said instanceof Message.Offers offers && offers.asks()) {
            asks.add(said);
          }
          return said;
        });
    stayAway(70);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    rig.member(3)
        .loop()
        .setJobMicros(by -> by == Worker.CHECK && isFirst.getAndSet(false) ? 16 * SECOND : 1_000);
    rig.payFor(15);
    assertThat(rig.count(3, Count.LEAPS)).isZero();

    assertIsBack();
    assertThat(asks).isEmpty();
  }

  /** It then cannot have the receipts that it owes, and must not skip them. */
  @Test
  void withNoReceiptsFromAnyoneItStillServesAndDeniesNothing() {
    rig.payFor(12);
    rig.kill(3);
    rig.payFor(10);
    Hash id = rig.deploy(0, rig.payment()).receipt().id();
    rig.payFor(50);
    rig.members()
        .limit(3)
        .forEach(it -> rig.lie(it, said -> said instanceof Message.HistorySlice ? null : said));
    rig.start(3);
    rig.await("it serves", () -> rig.at(3).phase().whyClosed().isEmpty());

    Answer<Findings> early = rig.result(answer -> rig.at(3).intents(List.of(id), answer));
    if (early instanceof Answer.Given<Findings>(var findings)) {
      assertThat(findings.byId().get(id)).isInstanceOf(Found.class);
    }
    rig.members().limit(3).forEach(it -> rig.lie(it, said -> said));
    rig.assertHasAllSaved(3);
  }

  @Test
  void aServerMergesNothingForOneWhoHasGivenUpWaiting() {
    rig.payFor(3);
    List<Boolean> areMerged = new ArrayList<>();
    rig.lie(
        1,
        said -> {
          if (said instanceof Message.RouteReply reply) {
            areMerged.add(reply.route().length() > 0);
          }
          return said;
        });
    byte[] request = new Message.RouteRequest(rig.at(1).status().height() - 10, 1 << 20).toFrame();
    for (long busyMicros : List.of(3 * SECOND, 4 * SECOND)) {
      rig.member(1).loop().setJobMicros(by -> by == Worker.SERVE ? busyMicros : 100);
      rig.member(1).loop().work(Worker.SERVE, () -> {}, () -> {});
      rig.member(1).loop().setJobMicros(_ -> 100);
      rig.at(1).onFrame(3, request);
      rig.world.runFor(5 * SECOND);
    }

    assertThat(areMerged).containsExactly(true, false);
  }

  @Test
  void whatWasLeaptOverIsNeverDeniedAndItsCutComesFromOthers() {
    rig.payFor(12);
    rig.kill(3);
    rig.payFor(10);
    Receipt skipped = rig.deploy(0, rig.payment()).receipt();
    Hash id = skipped.id();
    rig.payFor(50);
    rig.members()
        .limit(3)
        .forEach(
            it ->
                rig.lie(
                    it,
                    said ->
                        said instanceof Message.HistorySlice slice
                                && slice.top() >= skipped.height()
                            ? null
                            : said));
    rig.start(3);
    rig.await("it serves", () -> rig.at(3).phase() == Phase.FILLING);
    assertThat(rig.count(3, Count.LEAPS)).isPositive();
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
    Answer<Findings> early = rig.result(answer -> rig.at(3).intents(List.of(id), answer));
    assertThat(early).isInstanceOf(Answer.Withheld.class);

    rig.members().limit(3).forEach(it -> rig.lie(it, said -> said));
    rig.awaitReady(3);
    Findings later = rig.given(answer -> rig.at(3).intents(List.of(id), answer));
    assertThat(later.byId()).containsEntry(id, Lack.PRUNED);
    var sources = List.of(rig.member(3), rig.member(0));
    Follower auditor = new Follower(rig.cluster, 4, sources, Settings.STANDARD, true);
    rig.await("it is ready", auditor::isReady);
    Findings found = rig.given(answer -> auditor.validator().intents(List.of(id), answer));
    assertThat(found.byId().get(id)).isInstanceOf(Found.class);
  }

  @Test
  void noRequestAtAnEdgeHaltsAServer() {
    rig.payFor(12);
    long height = rig.at(0).status().height();
    List<Long> heights = List.of(0L, 1L, 2L, height - 1, height, height + 1, Long.MAX_VALUE);
    for (long after : heights) {
      for (int size : List.of(0, 1, Integer.MAX_VALUE)) {
        rig.at(0).onFrame(3, new Message.RouteRequest(after, size).toFrame());
        heights.forEach(
            to -> rig.at(0).onFrame(3, new Message.ChangesRequest(after, to, size).toFrame()));
        rig.world.runFor(SECOND / 20);
      }
    }
    rig.deploy(0, rig.payment());
  }

  @Test
  void aRegionThatComesBackTogetherNeedsNoSnapshot() {
    rig = Rig.worldwide(1, 40, Settings.STANDARD);
    String home = rig.committee.members().getLast().region();
    int[] away =
        rig.members().filter(it -> rig.committee.members().get(it).region().equals(home)).toArray();
    rig.payFor(12);
    Arrays.stream(away).forEach(rig::kill);
    rig.payFor(50);
    for (int member : away) {
      rig.start(member);
      rig.member(member).loop().setJobMicros(by -> by == Worker.EXECUTE ? SECOND : 1_000);
    }
    rig.payFor(12);

    for (int member : away) {
      assertThat(rig.count(member, Count.LEAPS)).isPositive();
      assertThat(rig.count(member, Count.SNAPSHOT_BYTES_FETCHED)).isZero();
    }
  }

  @Test
  void aSwitchOfRulesIsRunAndNotLeapt() {
    Rules old = GatedRules.standard(Edition.RULES_7);
    Settings before = Settings.STANDARD.withRulebook(Rulebook.of(old));
    rig = Rig.worldwide(1, 4, before);
    rig.member(3).setSpeed(SLOW);
    for (int member = 3; member >= 0; member--) {
      rig.member(member)
          .restartWith(before.withRulebook(Rulebook.of(old, GatedRules.standard(Edition.RULES_8))));
      rig.payFor(8);
    }
    rig.payFor(10);
    assertThat(rig.at(3).status().rules().inForce()).isEqualTo(8);
    assertThat(lagOf(3)).isLessThan(NEAR_HEIGHTS);

    rig.member(3).setSpeed(Speed.INSTANT);
    assertIsBack();
  }

  @Test
  void aRestoredDiskLeapsAndVotesOnlyPastItsFence() {
    rig.payFor(12);
    MemoryDisk backup = rig.member(3).disk().copy();
    rig.payFor(40);
    rig.member(3).rollBack(backup);
    rig.member(3).setSpeed(SLOW);
    rig.start(3);
    rig.payFor(10);
    assertThat(rig.count(3, Count.LEAPS)).isPositive();

    rig.member(3).setSpeed(Speed.INSTANT);
    assertIsBack();
  }

  @Test
  void aSpellOfLostFetchesNearThePresentCostsNoLedger() {
    rig.member(3).setSpeed(Speed.running(4));
    rig.payFor(10);
    rig.members().limit(3).forEach(server -> rig.lie(server, telling(Falsehood.NO_CHANGES)));
    for (int second = 0; second < 12; second++) {
      rig.payFor(1);
      assertThat(rig.at(3).phase()).isEqualTo(Phase.CATCHING_UP);
    }

    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void aLeapWaitsForNoServersDisk() {
    rig.member(3).setSpeed(SLOW);
    for (int server = 0; server < 3; server++) {
      FakeLoop loop = rig.member(server).loop();
      loop.setJobMicros(_ -> 15 * SECOND);
      loop.work(Worker.BULK, () -> {}, () -> {});
      loop.setJobMicros(_ -> 100);
    }
    rig.payFor(12);

    assertThat(rig.count(3, Count.LEAPS)).isPositive();
    assertThat(lagOf(3)).isLessThan(NEAR_HEIGHTS);
  }

  @Test
  void oneThatLandsLateStillAsksOnlyItsOwnRegion() {
    rig = Rig.worldwide(1, 16, Settings.STANDARD);
    List<String> regions = rig.committee.members().stream().map(it -> it.region()).toList();
    Set<String> asked = new HashSet<>();
    rig.member(15)
        .corrupt(
            (to, frame) -> {
              if (frame[0] == Message.RouteRequest.KIND) {
                asked.add(regions.get(to));
              }
              return List.of(frame);
            });
    rig.member(15).loop().setJobMicros(by -> by == Worker.EXECUTE ? 2 * SECOND : 100);
    rig.payFor(20);

    assertThat(rig.count(15, Count.LEAPS)).isGreaterThan(3);
    assertThat(asked).containsExactly(regions.get(15));
  }

  /** As when it pads them with removals of keys that do not exist. */
  @Test
  void theOnlyNeighbourIsNotAskedAgainAndAgainIfItsTrueChangesTakeLongToMake() {
    rig = Rig.worldwide(1, 8, Settings.STANDARD);
    AtomicBoolean isPadded = new AtomicBoolean();
    rig.lie(
        3,
        said -> {
          isPadded.compareAndSet(false, said instanceof Message.ChangesSlice);
          return said;
        });
    rig.member(7).setSpeed(SLOW);
    rig.member(7)
        .loop()
        .setJobMicros(by -> by == Worker.EXECUTE && isPadded.getAndSet(false) ? 3 * SECOND : 1_000);
    while (rig.count(7, Count.LEAPS) == 0) {
      rig.payFor(1);
    }
    rig.member(7).setSpeed(Speed.INSTANT);
    rig.payFor(10);

    assertThat(rig.at(7).isReady()).isTrue();
  }

  @Test
  void silentServersDoNotKeepANeededValidatorFromRunning() {
    rig = Rig.worldwide(1, 10, Settings.STANDARD);
    rig.members().limit(9).forEach(server -> rig.lie(server, telling(Falsehood.NO_CHANGES)));
    rig.member(9).setSpeed(SLOW);
    while (rig.at(9).isReady()) {
      rig.payFor(1);
    }
    rig.member(9).setSpeed(Speed.INSTANT);
    long height = rig.at(0).status().executedHeight();
    List.of(6, 7, 8).forEach(rig::kill);

    assertThat(rig.world.runUntil(() -> rig.at(0).status().height() > height, 5 * SECOND)).isTrue();
  }

  enum Falsehood {
    CHANGED_CHANGES,
    SHORT_CHANGES,
    NO_CHANGES,
    CHANGED_ROUTE,
    ANOTHER_ROUTE
  }

  @ParameterizedTest
  @EnumSource
  void falseChangesCostOnlyTime(Falsehood falsehood) {
    for (int liar = 0; liar < 3; liar++) {
      rig.lie(liar, telling(falsehood));
    }
    rig.member(3).setSpeed(SLOW);
    rig.payFor(6);
    long cuts = rig.count(3, Count.CUTS);
    rig.payFor(10);
    assertThat(rig.count(3, Count.LEAPS)).isZero();
    assertThat(rig.count(3, Count.CUTS)).isGreaterThan(cuts);

    rig.member(3).setSpeed(Speed.INSTANT);
    assertIsBack();
  }

  @ParameterizedTest
  @EnumSource
  void oneHonestPeerIsEnough(Falsehood falsehood) {
    rig.lie(0, telling(falsehood));
    rig.lie(1, telling(falsehood));
    rig.member(3).setSpeed(SLOW);
    rig.payFor(20);

    assertThat(lagOf(3)).isLessThan(2 * NEAR_HEIGHTS);
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void trueButTinyLeapsDoNotKeepOneFromASnapshot() {
    for (int member = 0; member < 3; member++) {
      rig.lie(member, said -> said instanceof Message.RouteReply ? null : said);
    }
    rig.member(3)
        .corrupt(
            (_, frame) ->
                List.of(
                    frame[0] == Message.RouteRequest.KIND
                        ? new Message.RouteRequest(rig.at(3).executedHeight(), 0).toFrame()
                        : frame));
    rig.lie(0, said -> said);
    stayAway(60);
    rig.member(3).loop().setJobMicros(by -> by == Worker.EXECUTE ? SECOND / 2 : 1_000);
    rig.payFor(25);

    assertThat(rig.count(3, Count.LEAPS)).isPositive();
    assertThat(rig.count(3, Count.SNAPSHOTS_FETCHED)).isPositive();
  }

  @Test
  void noLeapHidesADrift() {
    rig.member(3).setSpeed(SLOW);
    rig.payFor(8);
    UnaryOperator<Message> tamperingAsChangesCome =
        said -> {
          if (said instanceof Message.ChangesSlice && !rig.member(3).isTampered()) {
            rig.member(3).tamperUnready();
          }
          return said;
        };
    rig.members().limit(3).forEach(server -> rig.lie(server, tamperingAsChangesCome));
    rig.payFor(8);

    assertThat(rig.count(3, Count.DRIFTS)).isEqualTo(1);
    assertThat(rig.count(3, Count.BAD_SERVERS)).isZero();
  }

  @Test
  void aFollowerLeapsButAnAuditorRunsEveryCut() {
    List<Follower> followers = new ArrayList<>();
    for (boolean isAuditor : List.of(false, true)) {
      int index = 4 + followers.size();
      followers.add(
          new Follower(rig.cluster, index, rig.cluster.members(), Settings.STANDARD, isAuditor));
      rig.await("it is ready", followers.getLast()::isReady);
      followers.getLast().loop().setJobMicros(by -> by == Worker.EXECUTE ? 100_000 : 1_000);
    }
    rig.payFor(20);

    long height = rig.at(0).status().height();
    assertThat(followers.getFirst().validator().executedHeight())
        .isGreaterThan(height - NEAR_HEIGHTS);
    assertThat(followers.getLast().countEver(Count.LEAPS)).isZero();
    for (Follower follower : followers) {
      follower.loop().setJobMicros(_ -> 1_000);
      rig.await("it is ready", follower::isReady);
      rig.assertHasAllSaved(follower);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSlowValidatorFollowsHandoversBesideALiar(long seed) {
    EpochRig epochs = new EpochRig(seed, 7);
    epochs.at(5).turn(Lie.BAD_SNAPSHOTS);
    epochs.at(6).loop().setJobMicros(by -> by == Worker.EXECUTE ? 120_000 : 1_000);
    for (int epoch = 1; epoch <= 2; epoch++) {
      epochs.world.runFor(6 * SECOND + seed * 400_000);
      epochs.propose(0, epochs.change(List.of(0, 1, 2, 3, 4, 5, 6)));
      int next = epoch;
      epochs.await("it moves on", () -> epochs.at(6).epoch() == next);
    }
    assertThat(epochs.at(6).validator().metrics().of(Count.LEAPS)).isPositive();

    epochs.at(6).loop().setJobMicros(_ -> 1_000);
    epochs.audit();
  }

  private static UnaryOperator<Message> telling(Falsehood falsehood) {
    Random random = new Random(1);
    List<Bytes> routes = new ArrayList<>();
    return said ->
        switch (said) {
          case Message.ChangesSlice it when falsehood == Falsehood.CHANGED_CHANGES ->
              new Message.ChangesSlice(it.request(), flipped(it.bytes(), it.bytes().length() - 1));
          case Message.ChangesSlice it when falsehood == Falsehood.SHORT_CHANGES ->
              new Message.ChangesSlice(it.request(), Bytes.wrap(new byte[1]));
          case Message.ChangesSlice _ when falsehood == Falsehood.NO_CHANGES -> null;
          case Message.RouteReply it when falsehood == Falsehood.CHANGED_ROUTE ->
              new Message.RouteReply(
                  it.afterHeight(), flipped(it.route(), random.nextInt(it.route().length())));
          case Message.RouteReply it when falsehood == Falsehood.ANOTHER_ROUTE -> {
            routes.add(it.route());
            yield routes.size() == 1
                ? null
                : new Message.RouteReply(it.afterHeight(), routes.getFirst());
          }
          default -> said;
        };
  }

  private static Bytes flipped(Bytes bytes, int at) {
    byte[] copy = Arrays.copyOf(bytes.array(), bytes.length());
    copy[at] ^= 1;
    return Bytes.wrap(copy);
  }

  private void stayAway(int seconds) {
    rig.payFor(12);
    rig.kill(3);
    rig.payFor(seconds);
    rig.start(3);
  }

  private void assertIsBack() {
    rig.assertHasAllSaved(3);
    assertThat(rig.member(3).countEver(Count.DRIFTS)).isZero();
    rig.kill(2);
    rig.deploy(3, rig.payment());
  }

  private long lagOf(int member) {
    return rig.at(0).status().height() - rig.at(member).executedHeight();
  }
}
