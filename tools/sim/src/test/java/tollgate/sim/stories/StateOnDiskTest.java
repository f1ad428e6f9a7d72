package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.host.Loop.Worker;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.Genesis;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;
import tollgate.validator.snapshot.StateSizes;

/** Validators whose state is far larger than their memory. */
class StateOnDiskTest {
  private static final Settings UNCACHED = Rig.SETTINGS.withState(new StateSizes(0, 32 << 10));
  private static final int MANY_PURSES = 250_000;
  private static final Genesis LARGE = Rig.genesisOf(MANY_PURSES);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void powerCutsEverywhereLoseNothingThatWasEvicted(long seed) {
    Rig rig = new Rig(seed, 4, UNCACHED);
    for (int round = 0; round < 4; round++) {
      rig.payFor(rig.world.random().nextInt(1, 6));
      rig.members().forEach(rig::kill);
      rig.members().forEach(member -> rig.member(member).disk().losePower(rig.world.random()));
      rig.members().forEach(rig::start);
      rig.members().forEach(rig::awaitReady);
    }
    rig.members().forEach(rig::assertHasAllSaved);
    assertThat(rig.members().mapToLong(member -> rig.count(member, Count.DAMAGED_STATES)))
        .containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatShowsInMidRunCostsOnlyTime(boolean isEverywhere) {
    Rig rig = new Rig(5, 4, UNCACHED);
    rig.payFor(10);
    MemoryDisk disk = rig.member(1).disk();
    List<String> segments = rig.files(1, "state-");
    for (String name :
        isEverywhere ? segments : segments.subList(segments.size() - 2, segments.size())) {
      for (int at = 0; at < disk.open(name).size(); at += 100) {
        disk.corrupt(name, at);
      }
    }
    rig.payFor(8);

    assertThat(rig.count(1, Count.DAMAGED_STATES)).isPositive();
    assertThat(rig.count(1, Count.DRIFTS)).isZero();
    rig.assertHasAllSaved(1);
    rig.kill(2);
    rig.deploy(1, rig.payment());
  }

  /** Its archive begins after the fetch, as a pruned one does, and joins no anchor that is left. */
  @Test
  void oneThatStartsWithNoWholeSnapshotStillVotesWhenItIsNeeded() {
    Rig rig = new Rig(1);
    rig.payFor(15);
    rig.wipe(2);
    rig.payFor(10);
    rig.awaitReady(2);
    rig.kill(3);
    rig.kill(2);
    rig.files(2, "state-").forEach(rig.member(2).disk()::delete);
    rig.start(2);

    rig.awaitReady(2);
    rig.deploy(2, rig.payment());
    rig.assertHasAllSaved(2);
  }

  @ParameterizedTest
  @CsvSource({"SYNC, 7", "BULK, 32"})
  void oneWhoseDiskHangsIsNotReadyUntilItAnswers(Worker stuck, int seconds) {
    Rig rig = new Rig(1);
    rig.member(1).loop().setJobMicros(worker -> worker == stuck ? 40 * SECOND : 100);
    rig.member(1).loop().work(stuck, () -> {}, () -> {});
    rig.member(1).loop().setJobMicros(_ -> 100);
    rig.payFor(seconds);
    assertThat(rig.at(1).isReady()).isFalse();

    long height = rig.at(1).status().executedHeight();
    rig.payFor(5);
    assertThat(rig.at(1).status().executedHeight()).as("it queues no more").isEqualTo(height);

    rig.payFor(36 - seconds);
    rig.assertHasAllSaved(1);
  }

  @Test
  void ifAllHangAtOnceTheyGoOnByThemselvesAfterwards() {
    Rig rig = new Rig(1);
    for (var member : rig.cluster.members()) {
      member.loop().setJobMicros(worker -> worker == Worker.BULK ? 40 * SECOND : 100);
      member.loop().work(Worker.BULK, () -> {}, () -> {});
      member.loop().setJobMicros(_ -> 100);
    }
    rig.payFor(25);
    rig.world.runFor(20 * SECOND);

    assertThat(rig.members()).allMatch(it -> rig.at(it).isReady());
    rig.members().forEach(rig::assertHasAllSaved);
  }

  @Test
  void oneWhoseDiskHasHungForTwoSecondsIsNotCalledReady() {
    Rig rig = new Rig(1);
    rig.payFor(2);
    rig.member(1).loop().setJobMicros(worker -> worker == Worker.BULK ? 40 * SECOND : 100);
    rig.payFor(2);

    assertThat(rig.at(1).status().forOperators(rig.at(1).phase())).isNotEqualTo(Phase.READY);
  }

  @Test
  void damageThatNoCutReadsIsFoundBeforeAValidatorIsReady() {
    Rig rig = new Rig(10, 4, Rig.SETTINGS, LARGE);
    rig.payFor(1);
    rig.world.runFor(10 * SECOND);
    rig.kill(1);
    MemoryDisk disk = rig.member(1).disk();
    for (String name : rig.files(1, "state-")) {
      disk.corrupt(name, (int) disk.open(name).size() / 2);
    }
    rig.start(1);
    rig.awaitReady(1);

    assertThat(rig.count(1, Count.DAMAGED_STATES)).isPositive();
    rig.assertHasAllSaved(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 400})
  void aSlowDiskIsNotCalledReadyWithDamageInItWhetherItReplaysOrFetches(int secondsAway) {
    Rig rig = new Rig(10, 4, Rig.SETTINGS, LARGE);
    rig.payFor(5);
    rig.kill(1);
    MemoryDisk disk = rig.member(1).disk();
    String largest =
        Collections.max(
            rig.files(1, "state-"), Comparator.comparingLong(it -> disk.open(it).size()));
    disk.corrupt(largest, (int) disk.open(largest).size() * 3 / 4);
    rig.world.runFor(secondsAway * SECOND);
    rig.start(1);
    rig.member(1).loop().setJobMicros(worker -> worker == Worker.BULK ? 100_000 : 1_000);
    rig.await(
        "operators see it ready",
        () -> rig.at(1).status().forOperators(rig.at(1).phase()) == Phase.READY);

    assertThat(rig.count(1, Count.DAMAGED_STATES)).isPositive();
    rig.assertHasAllSaved(1);
  }

  /** Each server has bad chunks of its own, so none may let its state go during the fetch. */
  @Test
  void damageThatOnlyAPeersFetchMeetsIsMendedAfterThatFetch() {
    Rig rig = new Rig(10, 4, Rig.SETTINGS, LARGE);
    rig.payFor(10);
    rig.kill(0);
    for (int member = 1; member < 4; member++) {
      MemoryDisk disk = rig.member(member).disk();
      String largest =
          Collections.max(
              rig.files(member, "state-"), Comparator.comparingLong(it -> disk.open(it).size()));
      for (int place = member; place < 16; place += 3) {
        disk.corrupt(largest, (int) disk.open(largest).size() / 16 * place);
      }
    }
    rig.members().skip(1).forEach(member -> rig.offerLive(member, _ -> 0));
    rig.wipe(0);
    rig.await("the state is fetched", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0);
    List<Integer> doubters =
        rig.members().skip(1).filter(it -> !rig.at(it).status().isStateChecked()).boxed().toList();
    assertThat(doubters).isNotEmpty();

    rig.world.runFor(40 * SECOND);
    assertThat(doubters).allMatch(member -> rig.count(member, Count.DAMAGED_STATES) > 0);
    rig.members().forEach(rig::assertHasAllSaved);
    assertThat(rig.members()).allMatch(member -> rig.at(member).status().isStateChecked());
  }

  /** No two peers offer the same height, and the state is lost while one of them is down. */
  @Test
  void aStalledNetworkRecoversFromASnapshotThatOnlyOnePeerOffers() {
    Rig rig = new Rig(11, 4, UNCACHED);
    rig.payFor(30);
    offerOnly(rig, 1, 9_998);
    offerOnly(rig, 3, 9_999);
    rig.payFor(6);
    rig.kill(3);
    rig.payFor(1);
    rig.world.runFor(2 * SECOND);
    MemoryDisk disk = rig.member(0).disk();
    for (String name : rig.files(0, "state-")) {
      disk.open(name).truncate(0);
    }
    rig.payFor(30);

    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isPositive();
    rig.deploy(0, rig.payment());
    rig.assertHasAllSaved(0);
  }

  @Test
  void aValidatorWhoseLogIsGoneButNotItsSnapshotsComesBack() {
    Rig rig = new Rig(6, 4, UNCACHED);
    rig.payFor(14);
    rig.kill(1);
    rig.files(1, "state-").forEach(rig.member(1).disk()::delete);
    rig.start(1);
    rig.payFor(5);
    rig.assertHasAllSaved(1);
  }

  @Test
  void theDiskStaysFlat() {
    Rig rig = new Rig(7, 4, UNCACHED);
    rig.payFor(45);
    long before = stateBytes(rig);
    rig.payFor(90);
    assertThat(stateBytes(rig)).isLessThan(before * 3 / 2);
  }

  @BothWays
  void aValidatorThatWasAwayFetchesOnlyWhatChanged(boolean leaps) {
    Rig rig = awayForLong(leaps, 8);
    rig.assertHasAllSaved(0);

    rig.assertFetched(0, 1);
    assertThat(rig.count(0, leaps ? Count.LEAP_BYTES : Count.SNAPSHOT_BYTES_FETCHED))
        .isBetween(1L, MANY_PURSES * 40L / 500);
  }

  @BothWays
  void falseChangesCostAWholeChunkAndNoMore(boolean leaps) {
    Rig rig = awayForLong(leaps, 9);
    Bytes nothingChanged = Bytes.wrap(new byte[] {2, 0});
    rig.lie(
        1,
        said ->
            said instanceof Message.Piece it && it.piece() > 0
                ? new Message.Piece(it.height(), it.piece(), nothingChanged)
                : said);
    rig.assertHasAllSaved(0);

    rig.assertFetched(0, 1);
    assertThat(rig.count(0, Count.DRIFTS)).isZero();
  }

  private static void offerOnly(Rig rig, int member, long height) {
    Message offers = new Message.Offers(List.of(height), 0, false);
    rig.lie(member, said -> said instanceof Message.Offers ? offers : said);
  }

  private static Rig awayForLong(boolean leaps, long seed) {
    Rig rig = new Rig(seed, 4, Rig.SETTINGS, LARGE).withLeaps(leaps);
    rig.payFor(5);
    rig.kill(0);
    rig.payFor(2);
    rig.world.runFor(400 * SECOND);
    rig.start(0);
    return rig;
  }

  private static long stateBytes(Rig rig) {
    MemoryDisk disk = rig.member(0).disk();
    return rig.files(0, "state-").stream().mapToLong(name -> disk.open(name).size()).sum();
  }
}
