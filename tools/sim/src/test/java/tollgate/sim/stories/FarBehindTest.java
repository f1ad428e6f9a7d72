package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.host.Loop.Worker;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Which snapshot a returning validator spends its time on. */
class FarBehindTest {
  private Rig rig;
  private long ownHeight;

  @BothWays
  void aRecentSnapshotIsGoneOnFrom(boolean leaps) {
    rig = new Rig(1).withLeaps(leaps);
    stayAway(2);
    assertThat(restartSlowly()).isEqualTo(ownHeight);
    rig.assertHasAllSaved(0);
  }

  @BothWays
  void anOldSnapshotIsLeftForThePresent(boolean leaps) {
    rig = new Rig(1).withLeaps(leaps);
    stayAway(60);
    long height = rig.at(1).status().height();
    restartSlowly();
    rig.await(
        "it skips", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) + rig.count(0, Count.LEAPS) > 0);
    assertThat(rig.at(0).status().executedHeight()).isGreaterThan(height);
    assertThat(rig.count(0, Count.CUTS)).isZero();
    rig.assertHasAllSaved(0);
    rig.assertFetched(0, 1);
    rig.kill(2);
    rig.deploy(0, rig.payment());
  }

  /** Twelve seconds are far fewer cuts than a quick replay would be left to run. */
  @BothWays
  void aReplayThatHardlyGainsIsLeftForThePresent(boolean leaps) {
    rig = new Rig(1).withLeaps(leaps);
    stayAway(12);
    rig.start(0);
    rig.member(0).loop().setJobMicros(by -> by == Worker.EXECUTE ? 40_000 : 1_000);
    rig.payFor(12);

    rig.assertFetched(0, 1);
    assertThat(rig.at(0).isReady()).isTrue();
    rig.assertHasAllSaved(0);
  }

  @BothWays
  void aQuickReplayNeedsNoFetch(boolean leaps) {
    rig = new Rig(1, 4, Settings.STANDARD).withLeaps(leaps);
    rig.payFor(12);
    rig.kill(0);
    rig.payFor(12);
    rig.start(0);

    rig.assertHasAllSaved(0);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void fourPeersOfManyAreEnoughToFetchFrom() {
    rig = new Rig(1, 19, Settings.STANDARD);
    rig.payFor(2);
    Runnable heal =
        rig.cluster.conditions().add((from, to, _) -> from * to == 0 && from + to > 4 ? -1 : 0);
    rig.wipe(0);
    rig.payFor(4);

    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.CATCHING_UP);
    heal.run();
    rig.assertHasAllSaved(0);
  }

  @Test
  void fourLiarsCannotPassOffAnOldSnapshotAsThePresent() {
    rig = new Rig(1, 13, Settings.STANDARD.withSnapshotIntervalMs(15_000));
    rig.payFor(34);
    long old =
        Long.parseLong(
            Collections.min(rig.files(1, "snapshot-")).replaceFirst("snapshot-v\\d+-", ""));
    for (int liar = 1; liar <= 4; liar++) {
      rig.lie(
          liar,
          said ->
              said instanceof Message.Offers ? new Message.Offers(List.of(), old, false) : said);
    }
    long height = rig.at(1).status().height();
    rig.wipe(0);
    rig.await("a snapshot is fetched", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0);

    assertThat(rig.at(0).status().snapshotHeight()).isGreaterThanOrEqualTo(height);
  }

  @Test
  void aPeerThatKeepsEveryViewOpenLeavesOthersThePresent() {
    rig = new Rig(1, 4, Settings.STANDARD);
    SortedSet<Long> views = new TreeSet<>();
    rig.lie(
        1,
        said -> {
          if (said instanceof Message.Offers it && it.liveHeight() > 0) {
            views.add(it.liveHeight());
          }
          return said;
        });
    for (int second = 0; second < 80; second++) {
      rig.at(1).onFrame(3, new Message.Offers(List.of(), 0, true).toFrame());
      views.forEach(it -> rig.at(1).onFrame(3, new Message.PieceRequest(it, 0, 0).toFrame()));
      rig.world.runFor(SECOND);
    }

    assertThat(views).hasSizeGreaterThan(35);
  }

  @BothWays
  void anOldSnapshotIsKeptIfPeersDoNotServeTheirs(boolean leaps) {
    AtomicBoolean isServing = withholdPiecesFrom(1, leaps);
    assertThat(restartSlowly()).isEqualTo(ownHeight);
    rig.await("it tries to fetch", () -> rig.at(0).phase() == Phase.RESTORING);
    rig.await("it gives up", () -> rig.at(0).phase() == Phase.CATCHING_UP);
    assertThat(rig.at(0).status().executedHeight()).isEqualTo(ownHeight);
    isServing.set(true);
    rig.assertHasAllSaved(0);
  }

  @BothWays
  void itStaysOpenIfTheyWithholdEvenTheHead(boolean leaps) {
    AtomicBoolean isServing = withholdPiecesFrom(0, leaps);
    assertThat(restartSlowly()).isEqualTo(ownHeight);
    assertThat(rig.world.runUntil(() -> rig.at(0).phase() == Phase.RESTORING, 30 * SECOND))
        .isFalse();
    assertThat(rig.at(0).phase()).isEqualTo(Phase.CATCHING_UP);
    isServing.set(true);
    rig.assertHasAllSaved(0);
  }

  /** And leaps, if it asks for any. */
  private AtomicBoolean withholdPiecesFrom(int firstPiece, boolean leaps) {
    rig = new Rig(1).withLeaps(leaps);
    stayAway(60);
    AtomicBoolean isServing = new AtomicBoolean();
    for (int member = 1; member < 4; member++) {
      rig.lie(
          member,
          said ->
              switch (said) {
                case Message.Piece it when it.piece() >= firstPiece && !isServing.get() ->
                    new Message.Piece(it.height(), it.piece(), Bytes.EMPTY);
                case Message.RouteReply it when !isServing.get() ->
                    new Message.RouteReply(it.afterHeight(), Bytes.EMPTY);
                default -> said;
              });
    }
    return isServing;
  }

  /** Each peer pinned its own, as happens when several validators ask in different seconds. */
  @Test
  void peersThatDisagreeOnThePresentAreStillBetterThanTheirDisks() {
    long diskHeight = wipeAmidOffers((member, height) -> member == 1 ? height : member);
    assertThat(rig.at(0).status().executedHeight()).isGreaterThan(diskHeight);
    rig.assertHasAllSaved(0);
  }

  @Test
  void offersOfAPresentThatNoOneServesAreTriedOnlyOnce() {
    wipeAmidOffers((member, height) -> height + 1_000 * member);
    rig.assertHasAllSaved(0);
  }

  @Test
  void oneFalseOfferDoesNotKeepAnEmptyDiskFromTheGenesis() {
    rig = new Rig(1, 7, Settings.STANDARD);
    rig.payFor(2);
    rig.members()
        .skip(1)
        .forEach(member -> rig.offerLive(member, live -> member == 1 ? live + 1_000 : 0));
    rig.wipe(0);
    rig.assertHasAllSaved(0);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  /** Waits for the wiped one's first snapshot, and returns the newest that was on a disk. */
  private long wipeAmidOffers(LongBinaryOperator liveHeightOf) {
    rig = new Rig(1, 4, Settings.STANDARD.withSnapshotIntervalMs(30_000));
    rig.payFor(40);
    rig.members()
        .skip(1)
        .forEach(member -> rig.offerLive(member, live -> liveHeightOf.applyAsLong(member, live)));
    long diskHeight = rig.at(1).status().snapshotHeight();
    assertThat(diskHeight).isPositive();
    rig.wipe(0);
    rig.await("a snapshot is fetched", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0);
    return diskHeight;
  }

  private void stayAway(int seconds) {
    rig.payFor(6);
    ownHeight =
        Stream.of("snapshot-", "restart-")
            .flatMap(kind -> rig.files(0, kind).stream())
            .mapToLong(name -> Long.parseLong(name.substring(name.lastIndexOf('-') + 1)))
            .max()
            .orElseThrow();
    assertThat(ownHeight).isPositive();
    rig.kill(0);
    rig.payFor(seconds);
  }

  /** Returns the height of the first ledger that it has. */
  private long restartSlowly() {
    rig.start(0);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    rig.member(0)
        .loop()
        .setJobMicros(by -> by == Worker.EXECUTE && isFirst.getAndSet(false) ? 4 * SECOND : 1_000);
    rig.world.runUntil(() -> rig.at(0).status().executedHeight() > 0, 20 * SECOND);
    return rig.at(0).status().executedHeight();
  }
}
