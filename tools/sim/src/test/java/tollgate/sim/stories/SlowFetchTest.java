package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Decoder;
import tollgate.host.Loop.Worker;
import tollgate.host.Network;
import tollgate.protocol.Genesis;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Snapshots that are true, and come slowly. */
class SlowFetchTest {
  /** Enough for 64 chunks. */
  private static final Genesis LARGE = Rig.genesisOf(250_000);

  /** Just short of the silence for which a server is dropped. */
  private static final long DRIP_MICROS = 3_800_000;

  @Test
  void aLoneServerThatDripsIsGivenUpForThePeersDisks() {
    Rig rig = new Rig(1, 7, Settings.STANDARD.withSnapshotIntervalMs(10_000), LARGE);
    rig.payFor(15);
    rig.members().skip(2).forEach(member -> rig.offerLive(member, _ -> 0));
    drip(rig, 1);
    rig.wipe(0);
    rig.payFor(12);

    assertIsBackAfterOneFetch(rig);
  }

  @Test
  void aWholeRegionThatDripsIsOvertakenByOtherRegions() {
    Rig rig = new Rig(1, 33, Settings.STANDARD, LARGE);
    rig.payFor(1);
    rig.members()
        .filter(member -> member > 0 && regionOf(rig, member).equals(regionOf(rig, 0)))
        .forEach(member -> drip(rig, member));
    rig.wipe(0);

    rig.world.runUntil(() -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0, 8 * SECOND);
    assertIsBackAfterOneFetch(rig);
  }

  /**
   * No disk has a snapshot from after the drift, and the liars offer a true one that no one else
   * has. The state is a quarter of the reference's in chunks, and so is the bound of 60 s.
   */
  @Test
  void liarsWhoDripAreGivenUpEvenWithNoDisksToFallBackOn() {
    Rig rig = new Rig(1, 13, Settings.STANDARD, LARGE);
    rig.payFor(1);
    IntStream.rangeClosed(1, 4).forEach(member -> drip(rig, member));
    long[] first = {0};
    LongUnaryOperator hideTheFirst =
        height -> {
          first[0] = first[0] == 0 ? height : first[0];
          return height == first[0] ? 0 : height;
        };
    rig.members().skip(5).forEach(member -> rig.offerLive(member, hideTheFirst));
    rig.member(0).tamper();
    rig.await("the drift is seen", () -> rig.at(0).phase() == Phase.DRIFTED);

    rig.world.runUntil(rig.at(0)::isReady, 15 * SECOND);
    assertThat(rig.at(0).isReady()).isTrue();
    assertIsBackAfterOneFetch(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aWipedValidatorComesBackOverLinksOfSeconds(int journeySeconds) {
    Rig rig = new Rig(1);
    rig.payFor(15);
    rig.cluster.conditions().add((from, to, _) -> from * to == 0 ? journeySeconds * SECOND : 0);
    rig.wipe(0);
    rig.world.runUntil(rig.at(0)::isReady, 60 * SECOND * journeySeconds);

    assertThat(rig.at(0).isReady()).isTrue();
  }

  /** Its 65 chunks, at a second each, stand for the thousands of a large ledger on a busy core. */
  @Test
  @ExpectedToFail(value = "journal/bugs/slow-return.md", withExceptions = AssertionError.class)
  void oneThatHasMissedFewChangesOfALargeLedgerServesInAMinute() {
    assertServesInAMinute(new Rig(1, 4, Rig.SETTINGS, LARGE).withLeaps(false));
  }

  @Test
  void itDoesIfPeersStillHaveThoseChangesInMemory() {
    assertServesInAMinute(new Rig(1, 4, Rig.SETTINGS, LARGE));
  }

  private static void assertServesInAMinute(Rig rig) {
    rig.payFor(10);
    rig.kill(0);
    rig.payFor(20);
    rig.start(0);
    slowDown(rig, SECOND);
    rig.world.runUntil(() -> rig.at(0).phase().whyClosed().isEmpty(), 60 * SECOND);

    assertThat(rig.at(0).phase().whyClosed()).isEmpty();
  }

  @BothWays
  void aFetchThatLeavesItFarBehindIsNotRepeatedForEver(boolean leaps) {
    Rig rig = wipedOnASlowCore(leaps, 1, 800_000);
    rig.payFor(120);

    assertThat(rig.at(0).isReady()).isTrue();
    assertIsBackAfterOneFetch(rig);
  }

  /** For its first 15 s each new ledger runs cuts at a third of the network's pace. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void oneWhoseLedgerIsColdDoesNotTradeItForAnotherAgainAndAgain(boolean isWiped, boolean leaps) {
    Rig rig = new Rig(1, 4, Settings.STANDARD, LARGE).withLeaps(leaps);
    rig.payFor(1);
    if (isWiped) {
      rig.wipe(0);
    }
    long[] restoredMs = {rig.cluster.nowMs()};
    rig.member(0)
        .loop()
        .setJobMicros(
            by -> {
              if (by != Worker.EXECUTE) {
                return 1_000;
              } else if (rig.at(0).phase() == Phase.RESTORING) {
                restoredMs[0] = rig.cluster.nowMs();
                return 40_000;
              }
              return rig.cluster.nowMs() - restoredMs[0] < 15_000 ? 150_000 : 15_000;
            });
    rig.payFor(60);

    assertThat(rig.at(0).isReady()).isTrue();
    assertThat(rig.at(1).status().height() - rig.at(0).status().height()).isLessThan(20);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isLessThanOrEqualTo(2);
  }

  /** Peers announce that snapshot, and by then no longer offer the live one. */
  @BothWays
  void aLongFetchOutlastsThePeersNextSnapshot(boolean leaps) {
    Rig rig = wipedOnASlowCore(leaps, 44, 600_000);
    rig.payFor(44);

    assertThat(rig.at(1).status().snapshotHeight()).isPositive();
    assertIsBackAfterOneFetch(rig);
  }

  /** By its end the peers have spilled that view, and pruned every snapshot from before it. */
  @BothWays
  void aFetchOfMinutesGetsTheViewThatItBeganWith(boolean leaps) {
    Rig rig =
        new Rig(1, 4, Settings.STANDARD.withSnapshotIntervalMs(20_000), LARGE).withLeaps(leaps);
    rig.payFor(25);
    long height = rig.at(1).status().height();
    wipeOnASlowCore(rig, 1_500_000);
    for (int i = 0; i < 120 && rig.count(0, Count.SNAPSHOTS_FETCHED) == 0; i++) {
      rig.payFor(1);
    }

    assertThat(rig.at(1).status().height()).isGreaterThan(height + 1_200);
    // A leap may since have saved a later one.
    String first = rig.files(0, "snapshot-").getFirst();
    long fetched = Long.parseLong(first.substring(first.lastIndexOf('-') + 1));
    assertThat(leaps ? fetched : rig.at(0).status().snapshotHeight())
        .isBetween(height, height + 60);
    rig.member(0).loop().setJobMicros(_ -> 1_000);
    rig.assertHasAllSaved(0);
  }

  @BothWays
  void aSlowFetchDoesNotCountAgainstOneAfterALaterAbsence(boolean leaps) {
    Rig rig = wipedOnASlowCore(leaps, 1, 400_000);
    rig.payFor(50);
    assertThat(rig.at(0).isReady()).isTrue();

    Runnable heal = rig.cluster.conditions().add((from, to, _) -> from == 0 || to == 0 ? -1 : 0);
    rig.payFor(55);
    heal.run();
    rig.awaitReady(0);
    rig.assertFetched(0, 2);
  }

  /** A server that did all the work could turn slow once the others had let the snapshot go. */
  @BothWays
  void aSlowCoreStillAsksEveryServerInTurn(boolean leaps) {
    Rig rig = wipedOnASlowCore(leaps, 1, 200_000);
    rig.payFor(6);
    int[] served = new int[4];
    rig.members()
        .skip(1)
        .forEach(
            member ->
                rig.lie(
                    member,
                    said -> {
                      served[member] += said instanceof Message.Piece ? 1 : 0;
                      return said;
                    }));
    rig.awaitReady(0);

    assertThat(Arrays.stream(served).skip(1)).allMatch(pieces -> pieces > 2);
  }

  @Test
  void aSlowLinkStillGetsThePresent() {
    Rig rig = new Rig(1, 4, Settings.STANDARD.withSnapshotIntervalMs(10_000), LARGE);
    rig.payFor(15);
    long height = rig.at(1).status().height();
    rig.members().skip(1).forEach(member -> drip(rig, member));
    rig.wipe(0);
    rig.await("a snapshot is fetched", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0);

    assertThat(rig.at(0).status().snapshotHeight()).isBetween(height, height + 40);
    rig.assertHasAllSaved(0);
  }

  @Test
  void aFetchThatEveryServerInterruptsKeepsWhatItHasGot() {
    Rig rig = new Rig(1, 4, Settings.STANDARD.withSnapshotIntervalMs(10_000), LARGE);
    rig.payFor(15);
    int[] allowance = {0};
    rig.members()
        .skip(1)
        .forEach(
            member ->
                rig.lie(
                    member,
                    said ->
                        said instanceof Message.Piece it
                                && it.bytes().length() > 100_000
                                && allowance[0]-- <= 0
                            ? null
                            : said));
    rig.wipe(0);
    for (int round = 0; round < 12 && rig.count(0, Count.SNAPSHOTS_FETCHED) == 0; round++) {
      allowance[0] = 20;
      rig.payFor(10);
    }
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isPositive();
    assertThat(rig.count(0, Count.SNAPSHOT_BYTES_FETCHED)).isLessThan(250_000 * 40 * 2);
    rig.assertHasAllSaved(0);
  }

  private static void assertIsBackAfterOneFetch(Rig rig) {
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
    rig.assertHasAllSaved(0);
  }

  private static Rig wipedOnASlowCore(boolean leaps, int secondsBefore, long chunkMicros) {
    Rig rig = new Rig(1, 4, Settings.STANDARD, LARGE).withLeaps(leaps);
    rig.payFor(secondsBefore);
    wipeOnASlowCore(rig, chunkMicros);
    return rig;
  }

  private static void wipeOnASlowCore(Rig rig, long chunkMicros) {
    rig.wipe(0);
    slowDown(rig, chunkMicros);
  }

  private static void slowDown(Rig rig, long chunkMicros) {
    rig.member(0)
        .loop()
        .setJobMicros(
            by ->
                by != Worker.EXECUTE
                    ? 1_000
                    : rig.at(0).phase() == Phase.RESTORING ? chunkMicros : 20_000);
  }

  private static String regionOf(Rig rig, int member) {
    return rig.committee.members().get(member).region();
  }

  private static void drip(Rig rig, int member) {
    Network wire = rig.cluster.links().networkOf(member);
    rig.member(member)
        .corrupt(
            (peer, frame) -> {
              if (frame[0] >= Message.FIRST_KIND
                  && Decoder.whole(frame, Message::decode) instanceof Message.Piece it
                  && it.piece() > 0) {
                rig.world.after(DRIP_MICROS, () -> wire.send(peer, frame));
                return List.of();
              }
              return List.of(frame);
            });
  }
}
