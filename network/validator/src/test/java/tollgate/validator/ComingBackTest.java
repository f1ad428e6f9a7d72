package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.Cluster.SECOND;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Validators that return with current, old, torn, damaged, wrong or empty disks. */
class ComingBackTest {
  @Test
  void aRestartUsesItsOwnSnapshotAndAnswersNothingUntilItIsCurrent() {
    Cluster cluster = new Cluster(1);
    cluster.payFor(10);
    long height = cluster.at(0).status().height();
    cluster.restartWith(0, cluster.disks[0]);

    Answer<Trail> early =
        cluster.result(
            answer ->
                cluster.at(0).receipts().find(cluster.saved.getFirst().receipt().id(), answer));
    assertThat(early).isInstanceOf(Answer.Withheld.class);
    assertThat(cluster.submit(0, cluster.payment())).isInstanceOf(Admission.NotAdmitted.class);
    cluster.awaitReady(0);
    assertThat(cluster.at(0).status().height()).isGreaterThan(height);
    assertThat(cluster.count(0, Count.CUTS)).isLessThan(height);
    assertThat(cluster.count(0, Count.SNAPSHOTS_FETCHED)).isZero();
    cluster.assertHasAllSaved(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void anEmptyDiskGetsItsStateAndReceiptsBackAndIsNeededForAQuorum(int secondsBefore) {
    Cluster cluster = new Cluster(2);
    cluster.payFor(secondsBefore);
    cluster.restartWith(1, new MemoryDisk());
    cluster.payFor(3);

    cluster.assertHasAllSaved(1);
    cluster.kill(2);
    cluster.deploy(1, cluster.payment());
  }

  @Test
  void wipingEveryDiskInTurnLosesNoReceipt() {
    Cluster cluster = new Cluster(3);
    cluster.payFor(6);
    for (int member = 0; member < 4; member++) {
      cluster.restartWith(member, new MemoryDisk());
      cluster.payFor(2);
      cluster.awaitReady(member);
    }
    cluster.members().forEach(cluster::assertHasAllSaved);
  }

  @Test
  void aDiskOlderThanThePeersCutsFetchesASnapshotAndFillsTheGap() {
    Cluster cluster = new Cluster(4);
    cluster.payFor(6);
    MemoryDisk backup = cluster.disks[3].copy();
    cluster.payFor(40);
    cluster.restartWith(3, backup);

    cluster.assertHasAllSaved(3);
    assertThat(cluster.count(3, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
    assertThat(cluster.at(3).status().history().low()).isZero();
  }

  @Test
  void replayedReceiptsHaveShortProofs() {
    Cluster cluster = new Cluster(5, 4, Settings.STANDARD.withSnapshotIntervalMs(1L << 40));
    cluster.kill(0);
    cluster.payFor(20);
    cluster.start(0);
    cluster.awaitReady(0);

    assertThat(cluster.count(0, Count.CUTS)).isGreaterThan(8 * Backfill.HEIGHTS_PER_CERTIFICATE);
    for (long height = 0; height < cluster.count(0, Count.CUTS); height += 50) {
      long wanted = height;
      Optional<CertifiedCheckpoint> found =
          cluster.given(answer -> cluster.at(0).receipts().checkpoint(wanted, answer));
      assertThat(found.orElseThrow().chain()).hasSizeLessThan(3 * Backfill.HEIGHTS_PER_CERTIFICATE);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerCutsEverywhereLoseNoSavedReceipt(long seed) {
    Cluster cluster = new Cluster(seed);
    for (int round = 0; round < 3; round++) {
      cluster.payFor(cluster.world.random().nextInt(1, 6));
      cluster.members().forEach(cluster::kill);
      cluster.members().forEach(member -> cluster.disks[member].losePower(cluster.world.random()));
      cluster.members().forEach(cluster::start);
      cluster.awaitReady(0);
    }
    cluster.members().forEach(cluster::assertHasAllSaved);
  }

  @Test
  void aDamagedSnapshotGivesWayToTheOneBefore() {
    Cluster cluster = new Cluster(6);
    cluster.payFor(14);
    cluster.kill(2);
    List<String> sealed = sealed(cluster.files(2, "snapshot-"));
    cluster.disks[2].corrupt(sealed.getLast(), 20_000);
    cluster.start(2);

    cluster.assertHasAllSaved(2);
    assertThat(cluster.count(2, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void damagedHistoryIsNeverTakenForAMissingReceiptAndIsFetchedAgain() {
    Cluster cluster =
        new Cluster(7, 4, Cluster.SETTINGS.withRetention(new Retention(40_000, 1L << 30)));
    cluster.payFor(12);
    cluster.disks[1].corrupt(sealed(cluster.files(1, "history-")).getFirst(), 30_000);

    List<Answer<Trail>> answers = new ArrayList<>();
    for (var known : List.copyOf(cluster.saved)) {
      answers.add(
          cluster.result(done -> cluster.at(1).receipts().find(known.receipt().id(), done)));
    }
    cluster.at(1).receipts().cuts(0, 1000, _ -> {});
    cluster.world.runFor(SECOND);

    assertThat(answers)
        .noneMatch(
            answer ->
                answer instanceof Answer.Given<Trail>(Trail trail) && trail.receipts().isEmpty());
    cluster.assertHasAllSaved(1);
    assertThat(cluster.count(1, Count.HEIGHTS_BACKFILLED)).isPositive();
  }

  @Test
  void aValidatorThatDriftsStopsAnsweringKeepsTheEvidenceAndRebuilds() {
    Cluster cluster = new Cluster(8);
    cluster.kill(1);
    cluster.start(1, Genesis.forDevelopment(2 * Cluster.USERS + 2));
    cluster.await("drift is noticed", () -> cluster.at(1).phase() == Phase.DRIFTED);

    assertThat(cluster.count(1, Count.CUTS)).isZero();
    assertThat(cluster.submit(1, cluster.payment())).isInstanceOf(Admission.NotAdmitted.class);
    cluster.payFor(8);
    cluster.assertHasAllSaved(1);
    assertThat(cluster.count(1, Count.DRIFTS)).isEqualTo(1);
    Disk.File evidence = cluster.disks[1].open(cluster.files(1, "drift-").getFirst());
    assertThat(new String(evidence.read(0, (int) evidence.size()), StandardCharsets.UTF_8))
        .contains("DRIFT at height", "certificate", "computed Checkpoint[height=1,");
  }

  @Test
  void aDriftInMidRunIsCaughtAtTheNextCertificateAndShownToNoOne() {
    Cluster cluster = new Cluster(9);
    cluster.payFor(6);
    long before = cluster.at(2).status().executedHeight();
    cluster.at(2).read(0, Tampering::moveOneToken, _ -> {});
    cluster.await("drift is noticed", () -> cluster.at(2).phase() == Phase.DRIFTED);

    assertThat(cluster.at(2).status().executedHeight()).isLessThan(before + 10);
    cluster.payFor(3);
    cluster.assertHasAllSaved(2);
    assertThat(cluster.count(2, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
  }

  @Test
  void serversThatLieOrFallSilentAreDropped() {
    Cluster cluster = new Cluster(10, 10, Cluster.SETTINGS);
    cluster.payFor(14);
    cluster.lies.put(2, ComingBackTest::garble);
    cluster.lies.put(4, message -> message instanceof Message.Offers ? message : null);
    cluster.restartWith(0, new MemoryDisk());

    cluster.assertHasAllSaved(0);
    assertThat(cluster.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
  }

  @Test
  void aSnapshotThatOnlyLiarsOfferIsNeverFetched() {
    Cluster cluster = new Cluster(11, 7, Cluster.SETTINGS);
    cluster.payFor(10);
    cluster.lies.put(2, message -> new Message.Offers(List.of(1L << 40), false));
    cluster.restartWith(0, new MemoryDisk());
    cluster.assertHasAllSaved(0);
  }

  @Test
  void nothingIsTakenFromPeersWhileAllOfThemLie() {
    Cluster cluster = new Cluster(12);
    cluster.payFor(14);
    List.of(1, 2, 3).forEach(member -> cluster.lies.put(member, ComingBackTest::garble));
    cluster.restartWith(0, new MemoryDisk());
    cluster.payFor(3);
    assertThat(cluster.at(0).phase()).isEqualTo(Phase.RESTORING);
    assertThat(cluster.count(0, Count.BAD_SERVERS)).isPositive();

    List.of(1, 2, 3)
        .forEach(
            member ->
                cluster.lies.put(
                    member,
                    message -> message instanceof Message.Piece ? message : garble(message)));
    cluster.payFor(3);
    assertThat(cluster.at(0).phase()).isEqualTo(Phase.CATCHING_UP);
    assertThat(cluster.count(0, Count.HEIGHTS_BACKFILLED)).isZero();

    cluster.lies.remove(3);
    cluster.assertHasAllSaved(0);
  }

  @Test
  void pruningKeepsTheDiskFlatAndTurnsExpiredIntoUnknown() {
    Cluster cluster =
        new Cluster(13, 4, Cluster.SETTINGS.withRetention(new Retention(16_000, 1L << 30)));
    Deployment ran = cluster.deployments.pay(1, Deployments.address(2), 1, cluster.window(1_000));
    Deployment neverSent =
        cluster.deployments.pay(1, Deployments.address(2), 1, cluster.window(1_000));
    cluster.deploy(0, ran);
    cluster.payFor(3);
    assertThat(cluster.submit(0, ran)).isEqualTo(new Admission.Admitted(ran.id(), false));
    assertThat(cluster.submit(0, neverSent)).isEqualTo(new Admission.Expired(neverSent.id()));

    cluster.payFor(25);
    long historyFiles = cluster.files(0, "history-").size();
    cluster.payFor(25);

    assertThat(cluster.files(0, "history-").size()).isLessThanOrEqualTo((int) historyFiles + 1);
    assertThat(sealed(cluster.files(0, "snapshot-"))).hasSize(2);
    assertThat(cluster.submit(0, ran)).isEqualTo(new Admission.Unknown(ran.id()));
    assertThat(cluster.submit(0, neverSent)).isEqualTo(new Admission.Unknown(neverSent.id()));
  }

  @Test
  void aFullDiskHaltsOneValidatorWhichReturnsWhenThereIsRoom() {
    Cluster cluster = new Cluster(14);
    List<RuntimeException> failures = new ArrayList<>();
    cluster.loops[3].setOnFailure(failures::add);
    cluster.payFor(5);
    cluster.disks[3].setFull(true);
    cluster.payFor(3);
    assertThat(failures).singleElement().isInstanceOf(UncheckedIOException.class);

    cluster.disks[3].setFull(false);
    cluster.start(3);
    cluster.world.runFor(SECOND);
    cluster.assertHasAllSaved(3);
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
