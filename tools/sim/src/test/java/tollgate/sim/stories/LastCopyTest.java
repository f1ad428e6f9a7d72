package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Disk;
import tollgate.kernel.Tariff;
import tollgate.sim.world.Follower;
import tollgate.sim.world.Member;
import tollgate.state.Rulebook;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.history.Gap;
import tollgate.validator.history.Retention;

/** An archive has what the validators have pruned, and must not lose it or be let go too soon. */
@ParameterizedClass
@EnumSource
class LastCopyTest {
  private static final Settings ARCHIVE = Rig.SETTINGS.withRetention(Retention.ARCHIVE);
  private static final int SECTOR_BYTES = 512;
  private static final String CUTS = "feed-v1-0000000000000001.open";
  private static final String RECEIPTS = "history-v1-0000000000000000.open";

  private final Rig.Loss loss;
  private final Rig rig;
  private final Follower archive;

  LastCopyTest(Rig.Loss loss) {
    this.loss = loss;
    rig = loss.rig(491);
    archive = new Follower(rig.cluster, 7, rig.cluster.members(), ARCHIVE, false);
  }

  @Test
  void aLateArchiveGetsEveryCutWhoseReceiptsAreKept() {
    Rig alone = new Rig(493);
    alone.payFor(30);
    alone.members().forEach(alone::kill);
    alone.members().forEach(alone::start);
    alone.payFor(30);

    Follower late = new Follower(alone.cluster, 7, alone.cluster.members(), ARCHIVE, false);
    alone.await("it serves", late::isReady);
    alone.world.runFor(SECOND);

    assertThat(status(late).cutGaps()).isEmpty();
  }

  @Test
  void aLostLengthCostsOnlyItsOwnCuts() {
    rig.payFor(20);
    long top = status(archive).height();
    stop(archive);
    rewrite(CUTS, bytes -> Arrays.fill(bytes, 0, SECTOR_BYTES, (byte) 0));

    restart(archive);

    assertThat(status(archive).cutGaps()).singleElement().matches(it -> it.toHeight() < top / 4);
  }

  @Test
  void anOlderCopyOfAFileOfCutsDoesNotReplaceIt() {
    rig.payFor(3);
    byte[] older = contentOf(CUTS);
    rig.payFor(5);
    restart(archive);
    rig.payFor(15);
    stop(archive);
    write(archive, CUTS, older);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void aStopSavesEveryCutThatWasShown() {
    archive.forgoHolds();
    rig.payFor(2);
    rig.world.runFor(10 * SECOND);
    long shown = status(archive).height();
    stop(archive);
    outliveTheValidatorsCuts();

    restart(archive);

    assertThat(status(archive).cutGaps()).isNotEmpty().allMatch(it -> it.fromHeight() > shown);
  }

  @Test
  void timeInWhichTheValidatorsWereDownDoesNotAgeTheirCuts() {
    Rig usual =
        new Rig(
            492,
            4,
            loss == Rig.Loss.AS_USUAL ? Settings.STANDARD : Rig.forgetful(Settings.STANDARD));
    Follower away =
        new Follower(
            usual.cluster,
            7,
            usual.cluster.members(),
            Settings.STANDARD.withRetention(Retention.ARCHIVE),
            false);
    away.forgoHolds();
    usual.payFor(5);
    away.losePower();
    usual.payFor(1);
    usual.members().forEach(usual::kill);
    usual.world.runFor(290 * SECOND - usual.world.nowMicros() % (60 * SECOND));
    usual.members().forEach(usual::start);
    usual.payFor(20);

    away.restart();
    usual.await("it serves", away::isReady);
    usual.world.runFor(SECOND);

    assertThat(status(away).cutGaps()).isEmpty();
  }

  @Test
  void cutsThatFillPartOfAGapOutliveAPowerCut() {
    archive.forgoHolds();
    rig.payFor(3);
    stop(archive);
    Follower heir = lateHeir();
    rig.members().forEach(it -> archive.setConduct(it, _ -> Optional.empty()));
    archive.restart();
    rig.world.runFor(15 * SECOND);
    List<Gap> left = status(heir).cutGaps();
    assertThat(left).singleElement().matches(it -> it.fromHeight() > 1);
    archive.wipe();

    restart(heir);

    assertThat(status(heir).cutGaps()).isEqualTo(left);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveIsReadyOnceItHasItsCutsOrTheirHolderStaysAway(boolean returns) {
    archive.forgoHolds();
    rig.payFor(3);
    stop(archive);
    Follower heir = lateHeir();
    rig.world.runFor(5 * SECOND);
    assertThat(shownPhase(heir)).isEqualTo(Phase.FILLING);

    if (returns) {
      archive.restart();
    }
    rig.await("it is called ready", () -> shownPhase(heir) == Phase.READY);

    assertThat(status(heir).cutGaps().getFirst().fromHeight() > 1).isEqualTo(returns);
  }

  @Test
  void aNamedSourceIsAwaitedUntilItHasAnsweredOnceForEachGap() {
    archive.forgoHolds();
    rig.payFor(3);
    stop(archive);
    Follower heir = lateHeir();
    heir.name(1);
    rig.world.runFor(60 * SECOND);
    assertThat(shownPhase(heir)).isEqualTo(Phase.FILLING);

    archive.restart();
    rig.await("it is called ready", () -> shownPhase(heir) == Phase.READY);
    rig.world.runFor(SECOND);
    assertThat(status(heir).cutGaps()).isNotEmpty();
    stop(archive);
    restart(heir);

    rig.await("it is called ready again", () -> shownPhase(heir) == Phase.READY);
  }

  @Test
  void aLostReceiptAtAPagesEndStopsNoReplay() {
    loseReceipts(64, 64);

    Follower auditor = new Follower(rig.cluster, 9, List.of(archive), Rig.SETTINGS, true);

    rig.await("it passes that height", () -> status(auditor).height() > 100);
  }

  @Test
  void theCutsAboveManyLostReceiptsAreStillFetched() {
    loseReceipts(40, 140);
    Follower heir = lateHeir();

    rig.world.runFor(30 * SECOND);

    assertThat(status(heir).cutGaps()).allMatch(it -> it.fromHeight() > 32 && it.toHeight() < 140);
  }

  @Test
  void aListedArchiveThatWasAwayStillGetsEveryCut() {
    letSourcesHold();
    archive.beListed();
    rig.payFor(3);
    archive.losePower();
    outlastTheValidatorsMemory(rig);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneWhoseSourcesRestartedMeanwhile() {
    letSourcesHold();
    archive.beListed();
    rig.payFor(3);
    archive.losePower();
    rig.payFor(15);
    rig.members().forEach(rig::start);
    outlastTheValidatorsMemory(rig);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneWhileAnotherListedArchiveKeptUp() {
    letSourcesHold();
    new Follower(rig.cluster, 8, rig.cluster.members(), ARCHIVE, false).beListed();
    archive.beListed();
    rig.payFor(3);
    archive.losePower();
    outlastTheValidatorsMemory(rig);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneThatReachesThePresentBeforeItFillsItsGap() {
    letSourcesHold();
    archive.beListed();
    rig.payFor(3);
    archive.losePower();
    outlastTheValidatorsMemory(rig);
    long old = rig.at(0).executedHeight() / 2;
    rig.members().forEach(it -> archive.setConduct(it, frame -> denyBelow(old, frame)));
    restart(archive);
    rig.payFor(15);
    assertThat(status(archive).cutGaps()).isNotEmpty();

    rig.members().forEach(it -> archive.setConduct(it, Optional::of));
    rig.world.runFor(40 * SECOND);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  /** Makes the archive skip those cuts, and then leaves it waiting for them. */
  private Optional<byte[]> denyBelow(long height, byte[] frame) {
    if (!FeedPage.isFrame(frame) || FeedPage.fromFrame(frame).fromHeight() >= height) {
      return Optional.of(frame);
    }
    FeedPage page = FeedPage.fromFrame(frame);
    var gone =
        new FeedPage(
            page.fromHeight(),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            page.newest(),
            height);
    return Optional.of(gone.toFrame()).filter(_ -> archive.validator().executedHeight() < height);
  }

  @Test
  void aListedArchiveThatKeepsUpHoldsNothingThoughItRestarts() {
    letSourcesHold();
    archive.beListed();
    rig.payFor(3);
    restart(archive);
    long height = status(archive).height();
    outlastTheValidatorsMemory(rig);

    Follower late = new Follower(rig.cluster, 8, rig.cluster.members(), ARCHIVE, false);
    restart(late);

    assertThat(status(late).cutGaps()).singleElement().matches(it -> it.toHeight() > height);
  }

  @Test
  void soDoesOneThatNoValidatorLists() {
    letSourcesHold();
    rig.payFor(3);
    archive.losePower();
    outlastTheValidatorsMemory(rig);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneWhoseFolderWasCopiedToAnotherThatKeptUp() {
    letSourcesHold();
    Follower copy = new Follower(rig.cluster, 8, rig.cluster.members(), ARCHIVE, false);
    archive.beListed();
    copy.beListed();
    copy.wipe();
    rig.payFor(3);
    archive.disk().names().forEach(name -> write(copy, name, contentOf(name)));
    restart(copy);
    archive.losePower();
    outlastTheValidatorsMemory(rig);

    restart(archive);

    assertThat(status(archive).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneThatWasAwayForLongerThanItsSourcesKeepReceipts() {
    Rig brief = new Rig(494, 4, Rig.SETTINGS.withRetention(new Retention(20_000, 64 << 10)));
    Follower away = new Follower(brief.cluster, 7, brief.cluster.members(), ARCHIVE, false);
    brief.payFor(3);
    away.losePower();
    brief.payFor(30);
    brief.members().forEach(brief::start);
    outlastTheValidatorsMemory(brief);
    long returned = brief.at(0).executedHeight();

    away.restart();
    brief.await("it serves", away::isReady);
    brief.payFor(60);

    assertThat(status(away).cutGaps()).isEmpty();
    assertThat(status(away).history().gaps()).isEmpty();
    assertThat(brief.at(0).status().history().low()).isGreaterThan(returned);
  }

  @ParameterizedTest
  @ValueSource(ints = {170, 195})
  void soDoesOneThatLostPowerInAQuietSpell(int quietSeconds) {
    Rig usual = new Rig(495, 1, loss.unlessHeld(Settings.STANDARD));
    Settings settings = Settings.STANDARD.withRetention(Retention.ARCHIVE);
    Follower away = new Follower(usual.cluster, 7, usual.cluster.members(), settings, false);
    usual.payFor(1);
    usual.world.runFor(quietSeconds * SECOND);
    away.losePower();
    usual.payFor(130);

    away.restart();
    usual.await("it serves", away::isReady);
    usual.world.runFor(15 * SECOND);

    assertThat(status(away).cutGaps()).isEmpty();
  }

  @Test
  void soDoesOneWhoseOnlySourceHasSinceSkippedToASnapshot() {
    letSourcesHold();
    archive.wipe();
    Follower lone = new Follower(rig.cluster, 8, List.of(rig.member(0)), ARCHIVE, false);
    rig.payFor(3);
    lone.losePower();
    rig.payFor(10);
    long held = rig.at(0).executedHeight();
    rig.payFor(5);
    for (int skips = 0; skips < 2; skips++) {
      rig.kill(0);
      outlastTheValidatorsMemory(rig);
      rig.start(0);
      rig.awaitReady(0);
      rig.payFor(10);
    }

    restart(lone);

    // Usual peers still serve the cuts that the source missed.
    assertThat(status(lone).cutGaps())
        .hasSize(loss == Rig.Loss.AS_USUAL ? 0 : 2)
        .allMatch(it -> it.fromHeight() > held);
  }

  @Test
  void anArchiveThatStopsAtASwitchOfRulesStillGetsEveryCut() {
    Rulebook both = Rulebook.from(6, Tariff.DEVELOPMENT);
    Rig old =
        new Rig(493, 4, loss.unlessHeld(Rig.SETTINGS).withRulebook(Rulebook.of(both.first())));
    Follower late =
        new Follower(old.cluster, 7, old.cluster.members(), ARCHIVE.withRulebook(both), false);
    late.forgoHolds();
    old.payFor(2);
    for (int each : old.members().toArray()) {
      old.member(each).install(loss.unlessHeld(Rig.SETTINGS).withRulebook(both));
      old.awaitReady(each);
    }
    old.await("the switch", () -> status(late).rules().inForce() > 6);
    late.losePower();
    outlastTheValidatorsMemory(old);

    late.restart();
    old.await("it serves", late::isReady);
    old.world.runFor(3 * SECOND);

    assertThat(status(late).cutGaps()).isEmpty();
  }

  private void letSourcesHold() {
    if (loss == Rig.Loss.AS_USUAL) {
      for (Member member : rig.cluster.members()) {
        member.disk().setCapacityBytes(Long.MAX_VALUE);
        member.restartWith(loss.unlessHeld(Rig.SETTINGS));
        rig.awaitReady(member.index());
      }
    }
  }

  private static void outlastTheValidatorsMemory(Rig rig) {
    rig.world.runFor(90 * SECOND);
  }

  /** No source gives them back. */
  private void loseReceipts(int fromHeight, int toHeight) {
    rig.payFor(20);
    stop(archive);
    rewrite(
        RECEIPTS,
        bytes -> {
          int offset = 0;
          for (int frame = 0; frame <= 2 * toHeight; frame++) {
            bytes[offset + 4] ^= (byte) (frame >= 2 * fromHeight ? 1 : 0);
            offset += 8 + ByteBuffer.wrap(bytes).getInt(offset);
          }
        });
    rig.members()
        .forEach(
            it -> archive.setConduct(it, frame -> Optional.of(frame).filter(FeedPage::isFrame)));
    archive.restart();
    rig.world.runFor(3 * SECOND);
    assertThat(status(archive).history().gaps()).isNotEmpty();
  }

  /** A restart empties their memory of the cuts that they last fed. */
  private void outliveTheValidatorsCuts() {
    rig.members().forEach(rig::start);
    rig.payFor(20);
  }

  private Follower lateHeir() {
    outliveTheValidatorsCuts();
    Follower heir = new Follower(rig.cluster, 8, List.of(rig.member(0), archive), ARCHIVE, false);
    rig.await("the new archive serves", heir::isReady);
    return heir;
  }

  private void stop(Follower follower) {
    rig.<Boolean>result(done -> follower.validator().stop(() -> done.accept(true)));
    follower.losePower();
  }

  private void restart(Follower follower) {
    follower.losePower();
    follower.restart();
    rig.await("it serves", follower::isReady);
    rig.world.runFor(3 * SECOND);
  }

  private void rewrite(String name, Consumer<byte[]> change) {
    byte[] bytes = contentOf(name);
    change.accept(bytes);
    write(archive, name, bytes);
  }

  private static void write(Follower to, String name, byte[] bytes) {
    try (Disk.File file = to.disk().open(name)) {
      file.truncate(0);
      file.append(bytes);
      file.sync();
    }
    to.disk().syncNames();
  }

  private byte[] contentOf(String name) {
    try (Disk.File file = archive.disk().open(name)) {
      return file.read(0, (int) file.size());
    }
  }

  private static ValidatorStatus status(Follower follower) {
    return follower.validator().status();
  }

  private static Phase shownPhase(Follower follower) {
    return status(follower).forOperators(follower.validator().phase());
  }
}
