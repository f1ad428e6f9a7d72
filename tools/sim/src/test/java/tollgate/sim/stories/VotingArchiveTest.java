package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Decoder;
import tollgate.consensus.WholeCut;
import tollgate.host.Disk;
import tollgate.protocol.Checkpoint;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.answer.Answer;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Gap;
import tollgate.validator.history.Retention;
import tollgate.validator.peers.Guest;

class VotingArchiveTest {
  private static final int IN_FIRST_CHUNK = 20;

  private final EpochRig rig =
      new EpochRig(382, 4, 5, Rig.SETTINGS.withRetention(Retention.ARCHIVE));
  private final Machine archive = rig.at(4);

  @Test
  void oneThatHasLeftShowsItsHistoryAfterARestartThoughNoOneFeedsIt() {
    rig.leaversFollow = true;
    archive.follow();
    changeTo(1, 0, 1, 2, 4);
    Machine leaver = rig.at(3);
    rig.await("it has moved on for good", () -> leaver.recordedEpoch() == 1);
    rig.machines.forEach(Machine::losePower);
    leaver.start();
    rig.world.runFor(SECOND);

    List<Answer<List<CutRecord>>> answers = new ArrayList<>();
    leaver.validator().receipts().cuts(1, 1, answers::add);
    rig.world.runFor(SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Given.class);
  }

  @Test
  void anArchiveKeepsEveryCutAsItJoinsLosesPowerAndLeaves() {
    rig.leaversFollow = true;
    archive.follow();
    changeTo(1, 0, 1, 3, 2);
    changeTo(2, 0, 1, 2, 3, 4);
    for (int i = 0; i < 3; i++) {
      rig.world.runFor(7 * SECOND);
      archive.losePower();
      archive.start();
    }
    assertServesEveryCut();

    changeTo(3, 0, 1, 2, 3);
    assertServesEveryCut();
  }

  @Test
  void oneThatFollowsFetchesTheCutsThatItsDiskHasLost() {
    archive.follow();
    changeTo(1, 0, 1, 3, 2);
    assertThat(gapsLongAfterDamage()).isEmpty();
  }

  @Test
  void soDoesOneThatVotes() {
    archive.follow();
    changeTo(1, 0, 1, 2, 3, 4);
    assertThat(gapsLongAfterDamage()).isEmpty();
  }

  @Test
  void soDoesOneThatVotesFromAnEmptyDisk() {
    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4)));
    rig.await("the handover", () -> !rig.handovers.isEmpty());
    archive.wipe(1);
    archive.start();
    archive.giveSources();
    rig.world.runFor(90 * SECOND);

    assertServesEveryCut();
  }

  @Test
  void oneWithNoSourcesShowsTheCutsThatItSkippedAndFetchesThem() {
    Machine away = rig.at(3);
    rig.world.runFor(10 * SECOND);
    away.loop().kill();
    rig.world.runFor(20 * SECOND);
    away.start();

    rig.await("it shows a gap", () -> !away.validator().status().cutGaps().isEmpty());
    rig.await("it fills that", () -> away.validator().status().cutGaps().isEmpty());
  }

  @Test
  void aStopOfAllJustAfterAHandoverDoesNotAgeTheEndedEpochsCuts() {
    rig.propose(0, rig.change(List.of(0, 1, 3, 2)));
    rig.awaitEpoch(1);
    rig.members().forEach(Machine::losePower);
    rig.world.runFor(20 * SECOND);
    rig.members().forEach(Machine::start);
    rig.awaitEpoch(1);
    rig.world.runFor(SECOND);

    assertThat(rig.at(0).disk().names()).anyMatch(name -> name.startsWith("cuts"));
  }

  @Test
  void anEpochsLastCutIsServedThoughItsReceiptsAreLost() {
    rig.leaversFollow = true;
    archive.follow();
    changeTo(1, 0, 1, 3, 2);
    rig.world.runFor(10 * SECOND);
    long last = rig.handovers.getFirst().last().height();
    rig.members().forEach(Machine::losePower);
    archive.validator().stop(() -> {});
    rig.world.runFor(SECOND);
    archive.losePower();
    archive.disk().names().stream()
        .filter(it -> it.matches("history-.*open"))
        .forEach(it -> damageHeights(it, last - 2, last + 2));
    archive.start();
    rig.world.runFor(3 * SECOND);

    FeedPage page = pageAt(last - 5);

    assertThat(page.cuts()).hasSize(6);
    assertThat(page.proof().orElseThrow().isValid(rig.committee())).isTrue();
  }

  private void damageHeights(String name, long fromHeight, long toHeight) {
    ByteBuffer frames;
    try (Disk.File file = archive.disk().open(name)) {
      frames = ByteBuffer.wrap(file.read(0, (int) file.size()));
    }
    for (int head = 0; head < frames.limit(); ) {
      int receipts = head + 8 + frames.getInt(head);
      long height =
          Checkpoint.decode(new Decoder(Arrays.copyOfRange(frames.array(), head + 8, receipts)))
              .height();
      if (fromHeight <= height && height <= toHeight) {
        archive.disk().corrupt(name, head + 4);
      }
      head = receipts + 8 + frames.getInt(receipts);
    }
  }

  private List<Gap> gapsLongAfterDamage() {
    rig.world.runFor(SECOND);
    archive.losePower();
    archive.disk().names().stream()
        .filter(it -> it.startsWith("feed-"))
        .forEach(it -> archive.disk().corrupt(it, IN_FIRST_CHUNK));
    archive.start();
    if (!archive.validator().isFollower()) {
      archive.giveSources();
    }
    rig.world.runFor(25 * SECOND);
    return archive.validator().status().cutGaps();
  }

  private void changeTo(int epoch, Integer... keys) {
    rig.await("it is ready", () -> archive.validator().isReady());
    rig.propose(0, rig.change(List.of(keys)));
    rig.awaitEpoch(epoch);
  }

  private void assertServesEveryCut() {
    rig.world.runFor(3 * SECOND);
    rig.await("it is ready", () -> archive.validator().isReady());
    assertThat(archive.validator().status().cutGaps()).isEmpty();
    long top = archive.validator().status().height();
    for (long height = 1; height <= top; ) {
      FeedPage page = pageAt(height);
      assertThat(page.isGone()).as("the cut at height %d is gone", height).isFalse();
      for (byte[] cut : page.cuts()) {
        assertThat(WholeCut.fromBytes(cut).cut().height()).isEqualTo(height++);
      }
    }
  }

  private FeedPage pageAt(long height) {
    var request = new FeedRequest(rig.committee().at(height).domain().epoch(), height);
    List<FeedPage> pages = new ArrayList<>();
    archive
        .validator()
        .serveFollower(
            Guest.LISTED, request.toFrame(), it -> pages.add(FeedPage.fromFrame(it.orElseThrow())));
    rig.world.runFor(SECOND / 100);
    rig.await("it answers", () -> !pages.isEmpty());
    return pages.getFirst();
  }
}
