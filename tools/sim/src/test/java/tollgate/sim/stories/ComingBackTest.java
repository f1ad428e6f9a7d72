package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.protocol.Receipt;
import tollgate.sim.world.Cluster;
import tollgate.validator.Phase;
import tollgate.validator.Receipts;
import tollgate.validator.Settings;
import tollgate.validator.Trail;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Retention;
import tollgate.validator.history.Subject;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Validators that return with current, old, torn, damaged, wrong or empty disks. */
class ComingBackTest {
  @Test
  void aRestartUsesItsOwnSnapshotAndAnswersNothingUntilItIsCurrent() {
    Rig rig = new Rig(1);
    rig.payFor(10);
    long height = rig.at(0).status().height();
    rig.start(0);

    Answer<Trail> early =
        rig.result(
            answer -> rig.at(0).receipts().find(rig.saved.getFirst().receipt().id(), answer));
    assertThat(early).isInstanceOf(Answer.Withheld.class);
    assertThat(rig.submit(0, rig.payment())).isInstanceOf(Admission.NotAdmitted.class);
    rig.awaitReady(0);
    assertThat(rig.at(0).status().height()).isGreaterThan(height);
    assertThat(rig.count(0, Count.CUTS)).isLessThan(height);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isZero();
    rig.assertHasAllSaved(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void anEmptyDiskGetsItsStateAndReceiptsBackAndIsNeededForAQuorum(int secondsBefore) {
    Rig rig = new Rig(2);
    rig.payFor(secondsBefore);
    rig.wipe(1);
    rig.payFor(3);

    rig.assertHasAllSaved(1);
    rig.kill(2);
    rig.deploy(1, rig.payment());
  }

  @Test
  void anEmptyDiskIsServedThePresentAndReplaysLittle() {
    Rig rig = new Rig(2, 4, Settings.STANDARD);
    rig.payFor(20);
    long height = rig.at(0).status().height();
    rig.wipe(1);
    rig.payFor(4);

    assertThat(rig.at(1).status().snapshotHeight()).isGreaterThan(height);
    rig.assertHasAllSaved(1);
  }

  /** A node leaves such a mark before it starts. */
  @Test
  void itBuildsNoGenesisThoughItHasAMark() {
    Rig rig = new Rig(2, 4, Settings.STANDARD);
    rig.payFor(5);
    rig.member(1).wipe();
    rig.member(1).disk().open("born-1").close();
    rig.start(1);

    rig.world.runUntil(() -> rig.at(1).status().storage().isPresent(), 10 * Cluster.SECOND);
    assertThat(rig.count(1, Count.SNAPSHOTS_FETCHED)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void withNoLiveSnapshotAnEmptyDiskTakesOneFromDiskOrStartsFromTheGenesis(int secondsBefore) {
    Rig rig = new Rig(2, 4, Settings.STANDARD.withSnapshotIntervalMs(10_000));
    rig.payFor(secondsBefore);
    for (int member = 1; member < 4; member++) {
      rig.lie(
          member,
          said ->
              said instanceof Message.Offers it
                  ? new Message.Offers(it.heights(), 0, false)
                  : said);
    }
    rig.wipe(0);

    rig.assertHasAllSaved(0);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(secondsBefore / 10);
  }

  @Test
  void wipingEveryDiskInTurnLosesNoReceipt() {
    Rig rig = new Rig(3);
    rig.payFor(6);
    for (int member = 0; member < 4; member++) {
      rig.wipe(member);
      rig.payFor(2);
      rig.awaitReady(member);
    }
    rig.members().forEach(rig::assertHasAllSaved);
  }

  @Test
  void aWipedValidatorIsNotReadyWhileItLacksAnyRetainedReceipt() {
    Rig rig = new Rig(3, 4, Settings.STANDARD);
    rig.payFor(1);
    rig.world.runFor(20 * 60 * SECOND);
    rig.wipe(1);
    rig.awaitReady(1);
    assertThat(rig.at(1).status().history().low()).isZero();
    rig.assertHasAllSaved(1);
  }

  @BothWays
  void aDiskOlderThanThePeersCutsFetchesASnapshotAndFillsTheGap(boolean leaps) {
    Rig rig = new Rig(4).withLeaps(leaps);
    rig.payFor(6);
    MemoryDisk backup = rig.member(3).disk().copy();
    rig.payFor(40);
    rig.member(3).rollBack(backup);
    rig.start(3);

    rig.assertHasAllSaved(3);
    rig.assertFetched(3, 1);
    assertThat(rig.at(3).status().history().low()).isZero();
  }

  @Test
  void replayedReceiptsHaveShortProofs() {
    Rig rig = new Rig(5, 4, Settings.STANDARD.withSnapshotIntervalMs(1L << 40));
    rig.kill(0);
    rig.payFor(20);
    rig.start(0);
    rig.awaitReady(0);

    assertThat(rig.count(0, Count.CUTS)).isGreaterThan(8 * Backfill.HEIGHTS_PER_CERTIFICATE);
    for (long height = 0; height < rig.count(0, Count.CUTS); height += 50) {
      long wanted = height;
      Optional<CertifiedCheckpoint> found =
          rig.given(answer -> rig.at(0).receipts().checkpoint(wanted, answer));
      assertThat(found.orElseThrow().chain()).hasSizeLessThan(3 * Backfill.HEIGHTS_PER_CERTIFICATE);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerCutsEverywhereLoseNoSavedReceipt(long seed) {
    Rig rig = new Rig(seed);
    for (int round = 0; round < 3; round++) {
      rig.payFor(rig.world.random().nextInt(1, 6));
      rig.members().forEach(rig::kill);
      rig.members().forEach(member -> rig.member(member).disk().losePower(rig.world.random()));
      rig.members().forEach(rig::start);
      rig.awaitReady(0);
    }
    rig.members().forEach(rig::assertHasAllSaved);
  }

  @Test
  void aDamagedSnapshotGivesWayToTheOneBefore() {
    Rig rig = new Rig(6);
    rig.payFor(14);
    rig.kill(2);
    List<String> sealed = sealed(rig.files(2, "snapshot-"));
    rig.member(2).disk().corrupt(sealed.getLast(), 100);
    sealed(rig.files(2, "restart-")).forEach(name -> rig.member(2).disk().corrupt(name, 100));
    rig.start(2);

    rig.assertHasAllSaved(2);
    assertThat(rig.count(2, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void damagedHistoryIsNeverTakenForAMissingReceiptAndIsFetchedAgain() {
    Rig rig = new Rig(7, 4, Rig.SETTINGS.withRetention(new Retention(40_000, 512 << 10)));
    rig.payFor(12);
    rig.member(1).disk().corrupt(sealed(rig.files(1, "history-")).getFirst(), 30_000);

    List<Answer<Trail>> answers = new ArrayList<>();
    for (var known : List.copyOf(rig.saved)) {
      answers.add(rig.result(done -> rig.at(1).receipts().find(known.receipt().id(), done)));
    }
    rig.at(1).receipts().cuts(0, 1000, _ -> {});
    rig.world.runFor(SECOND);

    assertThat(answers)
        .noneMatch(
            answer ->
                answer instanceof Answer.Given<Trail>(Trail trail) && trail.receipts().isEmpty());
    rig.assertHasAllSaved(1);
    assertThat(rig.count(1, Count.HEIGHTS_BACKFILLED)).isPositive();
  }

  @Test
  void aValidatorThatDriftsStopsAnsweringKeepsTheEvidenceAndRebuilds() {
    Rig rig = new Rig(8);
    rig.kill(1);
    rig.member(1).restart(Genesis.forDevelopment(2 * Rig.USERS + 2));
    rig.await("drift is noticed", () -> rig.at(1).phase() == Phase.DRIFTED);

    assertThat(rig.count(1, Count.CUTS)).isZero();
    assertThat(rig.submit(1, rig.payment())).isInstanceOf(Admission.NotAdmitted.class);
    rig.payFor(8);
    rig.assertHasAllSaved(1);
    assertThat(rig.count(1, Count.DRIFTS)).isEqualTo(1);
    Disk.File evidence = rig.member(1).disk().open(rig.files(1, "drift-").getFirst());
    assertThat(new String(evidence.read(0, (int) evidence.size()), StandardCharsets.UTF_8))
        .contains("DRIFT at height", "certificate", "computed Checkpoint[height=1,");
  }

  @Test
  void aDriftInMidRunIsCaughtAtTheNextCertificateAndShownToNoOne() {
    Rig rig = new Rig(9);
    rig.payFor(6);
    long before = rig.at(2).status().executedHeight();
    rig.member(2).tamper();
    rig.await("drift is noticed", () -> rig.at(2).phase() == Phase.DRIFTED);

    assertThat(rig.at(2).status().executedHeight()).isLessThan(before + 10);
    rig.payFor(3);
    rig.assertHasAllSaved(2);
    assertThat(rig.count(2, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
  }

  @Test
  void serversThatLieOrFallSilentAreDropped() {
    Rig rig = new Rig(10, 10, Rig.SETTINGS);
    rig.payFor(14);
    rig.lie(2, ComingBackTest::garble);
    rig.lie(4, message -> message instanceof Message.Offers ? message : null);
    rig.wipe(0);

    rig.assertHasAllSaved(0);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
  }

  @Test
  void aSnapshotThatOnlyLiarsOfferIsNeverFetched() {
    Rig rig = new Rig(11, 7, Rig.SETTINGS);
    rig.payFor(10);
    rig.lie(2, message -> new Message.Offers(List.of(1L << 40), 1L << 41, false));
    rig.wipe(0);
    rig.assertHasAllSaved(0);
  }

  @Test
  void aHelpersFalseAnswersCostThePeersNothing() {
    Rig rig = new Rig(12);
    rig.payFor(14);
    Set<Class<?>> garbled = new HashSet<>();
    for (int member : List.of(1, 2, 3)) {
      rig.lie(member, it -> garble(it).equals(it) || !garbled.add(it.getClass()) ? it : garble(it));
    }
    List<byte[]> disowned = new ArrayList<>();
    rig.member(0).layToHelpers(disowned::add);
    rig.wipe(0);

    rig.assertHasAllSaved(0);
    assertThat(disowned).as("a piece, and a slice of history").hasSize(2);
    assertThat(rig.count(0, Count.BAD_SERVERS)).isZero();
  }

  @Test
  void nothingIsTakenFromPeersWhileAllOfThemLie() {
    Rig rig = new Rig(12);
    rig.payFor(14);
    List.of(1, 2, 3).forEach(member -> rig.lie(member, ComingBackTest::garble));
    rig.wipe(0);
    rig.payFor(3);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.RESTORING);
    assertThat(rig.count(0, Count.BAD_SERVERS)).isPositive();

    List.of(1, 2, 3)
        .forEach(
            member ->
                rig.lie(
                    member,
                    message -> message instanceof Message.Piece ? message : garble(message)));
    rig.payFor(3);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.FILLING);
    assertThat(rig.count(0, Count.HEIGHTS_BACKFILLED)).isZero();

    rig.lie(3, message -> message);
    rig.assertHasAllSaved(0);
  }

  @Test
  void oneThatLacksOldReceiptsServesNewDeploymentsAndDeniesNoOldOne() {
    Rig rig = new Rig(21);
    Deployment old = rig.deployments.pay(1, Deployments.address(2), 5, rig.window(2_000));
    long oldHeight = rig.deploy(1, old).receipt().height();
    rig.payFor(14);
    for (int member = 1; member < 4; member++) {
      rig.lie(member, message -> message instanceof Message.HistorySlice ? null : message);
    }
    rig.wipe(0);
    rig.await("it serves", () -> rig.at(0).phase() == Phase.FILLING);

    Receipts receipts = rig.at(0).receipts();
    Deployment fresh = rig.payment();
    assertThat(rig.deploy(0, fresh).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(rig.<Trail>given(answer -> receipts.find(fresh.id(), answer)).receipts()).hasSize(1);
    Subject own = Subject.deployment(fresh.id());
    Cursor newest = new Cursor(rig.at(0).status().height() + 1, 0);
    Page run = rig.given(answer -> receipts.about(own, newest, Order.NEWEST_FIRST, 9, answer));
    assertThat(run.items()).hasSize(1);
    assertThat(rig.submit(0, old)).isInstanceOf(Admission.NotAdmitted.class);
    assertWithheld(rig, (Consumer<Answer<Trail>> answer) -> receipts.find(old.id(), answer));
    assertWithheld(
        rig, (Consumer<Answer<List<CutRecord>>> answer) -> receipts.cuts(oldHeight, 1, answer));
    assertWithheld(
        rig,
        (Consumer<Answer<Page>> answer) ->
            receipts.about(
                Subject.topic(Deployments.address(2)),
                Cursor.START,
                Order.OLDEST_FIRST,
                1,
                answer));
    assertThat(rig.at(0).isReady()).isFalse();

    rig.lie(3, message -> message);
    rig.assertHasAllSaved(0);
    assertThat(rig.submit(0, old)).isEqualTo(new Admission.Admitted(old.id(), false));
  }

  private static <T> void assertWithheld(Rig rig, Consumer<Consumer<Answer<T>>> question) {
    assertThat(rig.result(question)).isInstanceOf(Answer.Withheld.class);
  }

  @Test
  void pruningKeepsTheDiskFlatAndTurnsExpiredIntoUnknown() {
    Rig rig = new Rig(13, 4, Rig.SETTINGS.withRetention(new Retention(16_000, 128 << 10)));
    Deployment ran = rig.deployments.pay(1, Deployments.address(2), 1, rig.window(1_000));
    Deployment neverSent = rig.deployments.pay(1, Deployments.address(2), 1, rig.window(1_000));
    rig.deploy(0, ran);
    rig.payFor(3);
    assertThat(rig.submit(0, ran)).isEqualTo(new Admission.Admitted(ran.id(), false));
    assertThat(rig.submit(0, neverSent)).isEqualTo(new Admission.Expired(neverSent.id()));

    rig.payFor(25);
    long historyFiles = rig.files(0, "history-").size();
    rig.payFor(25);

    assertThat(rig.files(0, "history-").size()).isLessThanOrEqualTo((int) historyFiles + 1);
    assertThat(sealed(rig.files(0, "snapshot-"))).hasSize(2);
    assertThat(rig.submit(0, ran)).isEqualTo(new Admission.Unknown(ran.id()));
    assertThat(rig.submit(0, neverSent)).isEqualTo(new Admission.Unknown(neverSent.id()));
  }

  @Test
  void aFullDiskHaltsOneValidatorWhichReturnsWhenThereIsRoom() {
    Rig rig = new Rig(14);
    List<RuntimeException> failures = new ArrayList<>();
    rig.member(3).loop().setOnFailure(failures::add);
    rig.payFor(5);
    rig.member(3).disk().setFull(true);
    rig.payFor(3);
    assertThat(failures).singleElement().isInstanceOf(UncheckedIOException.class);

    rig.member(3).disk().setFull(false);
    rig.start(3);
    rig.world.runFor(SECOND);
    rig.assertHasAllSaved(3);
  }

  private static List<String> sealed(List<String> names) {
    return names.stream().filter(name -> !name.endsWith(".open")).toList();
  }

  private static Message garble(Message honest) {
    return switch (honest) {
      case Message.Piece(long height, int piece, Bytes bytes) ->
          new Message.Piece(height, piece, piece == 0 ? bytes : flipLastBit(bytes));
      case Message.HistorySlice(long top, int offset, int length, Bytes bytes) ->
          new Message.HistorySlice(top, offset, length, flipLastBit(bytes));
      default -> honest;
    };
  }

  private static Bytes flipLastBit(Bytes bytes) {
    byte[] copy = bytes.array().clone();
    if (copy.length > 0) {
      copy[copy.length - 1] ^= 1;
    }
    return Bytes.wrap(copy);
  }
}
