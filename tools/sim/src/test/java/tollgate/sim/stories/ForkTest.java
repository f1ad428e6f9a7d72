package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.consensus.Standing;
import tollgate.consensus.Tuning;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Loop;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Supply;
import tollgate.sim.world.Follower;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.history.Retention;
import tollgate.validator.pace.Errands;
import tollgate.validator.peers.Message.CertificateReply;
import tollgate.validator.peers.Message.CertificateRequest;

/** Three old disks of seven, which is past the limit, among validators that outwait silence. */
class ForkTest {
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);
  private static final List<Integer> RESTORED = List.of(2, 3, 4);
  private static final List<Integer> ABSENT = List.of(5, 6);
  private static final List<Integer> CURRENT = List.of(0, 1);
  private static final List<Integer> SECOND_BRANCH = List.of(2, 3, 4, 5, 6);

  private Rig rig = new Rig(1, 7, Rig.SETTINGS.outwaitingSilence());

  /** The last is far enough for the first branch to be pruned, and for a snapshot to be fetched. */
  @ParameterizedTest
  @CsvSource({"8, 1", "1, 4", "3, 60"})
  void whoeverSeesBothBranchesStopsKeepsTheEvidenceAndStaysStopped(
      int firstSeconds, int secondSeconds) {
    rollBackAfter(firstSeconds);
    SECOND_BRANCH.forEach(rig::start);
    SECOND_BRANCH.forEach(rig::awaitReady);
    rig.payFor(secondSeconds);

    CURRENT.forEach(rig::start);
    rig.world.runFor(5 * SECOND);
    assertAllHaveStopped();
    ALL.forEach(rig::start);
    rig.world.runFor(30 * SECOND);
    assertAllHaveStopped();
  }

  /** Each restart of a leader takes the first branch a term further. */
  @ParameterizedTest
  @CsvSource({"0, 8, 1", "0, 1, 4", "3, 2, 1"})
  void theBranchThatOperatorsChooseGoesOnThoughTheOtherWentFurther(
      int restarts, int firstSeconds, int secondSeconds) {
    rollBackAfter(
        () -> {
          rig.payFor(firstSeconds);
          for (int i = 0; i < restarts; i++) {
            int leader = rig.leader();
            rig.start(leader);
            rig.awaitReady(leader);
          }
        });
    SECOND_BRANCH.forEach(rig::start);
    SECOND_BRANCH.forEach(rig::awaitReady);
    rig.payFor(secondSeconds);
    long ownView = Objects.requireNonNull(rig.at(2).status().consensus()).view();
    rig.start(0);
    rig.world.runFor(30 * SECOND);
    assertThat(SECOND_BRANCH).allMatch(member -> rig.at(member).phase() == Phase.FORKED);

    ALL.forEach(rig::kill);
    SECOND_BRANCH.forEach(member -> rig.member(member).disk().delete("fork-evidence.txt"));
    // Their votes on the abandoned branch bind no one.
    SECOND_BRANCH.forEach(
        it -> rig.member(it).forgiveSkipsAbove(ownView + Tuning.STANDARD.termViews()));
    CURRENT.forEach(member -> rig.member(member).rollBack(new MemoryDisk()));
    for (int round = 0; round < 2; round++) {
      ALL.forEach(rig::start);
      ALL.forEach(rig::awaitReady);
      rig.deploy(0, rig.payment());
    }
  }

  @Test
  void theRunbookMendsItWithDefaultSettings() {
    rollBackAfter(1);
    SECOND_BRANCH.forEach(rig::start);
    SECOND_BRANCH.forEach(rig::awaitReady);
    rig.payFor(4);
    CURRENT.forEach(rig::start);
    rig.world.runFor(5 * SECOND);
    assertAllHaveStopped();

    ALL.forEach(rig::kill);
    SECOND_BRANCH.forEach(member -> rig.member(member).disk().delete("fork-evidence.txt"));
    CURRENT.forEach(member -> rig.member(member).rollBack(new MemoryDisk()));
    ALL.forEach(member -> rig.member(member).restartWith(Rig.SETTINGS));
    rig.world.runFor(30 * SECOND);
    assertThat(ALL).noneMatch(member -> rig.at(member).isReady());

    SECOND_BRANCH.forEach(member -> assertThat(rig.at(member).vouchForDisk()).isTrue());
    ALL.forEach(rig::awaitReady);
    rig.deploy(0, rig.payment());
  }

  @Test
  void anArchiveKeepsNoCutOfAnotherBranch() {
    Settings whole = Rig.SETTINGS.withRetention(Retention.ARCHIVE);
    Follower other = new Follower(rig.cluster, 8, List.of(rig.member(0)), whole, false);
    Follower archive = new Follower(rig.cluster, 9, List.of(rig.member(2), other), whole, false);
    archive.setConduct(1, _ -> Optional.empty());
    rig.world.runFor(SECOND);
    archive.losePower();
    rollBackAfter(12);
    SECOND_BRANCH.forEach(rig::start);
    archive.restart();
    SECOND_BRANCH.forEach(rig::awaitReady);
    rig.saved.clear();
    rig.payFor(1);
    rig.world.runFor(SECOND);
    SECOND_BRANCH.forEach(rig::kill);
    archive.setConduct(1, frame -> Optional.of(frame).filter(FeedPage::isFrame));
    rig.await("it sees the fork", () -> archive.validator().phase() == Phase.FORKED);
    rig.<Boolean>result(done -> archive.validator().stop(() -> done.accept(true)));

    other.losePower();
    archive.disk().delete("fork-evidence.txt");
    archive.restart();
    SECOND_BRANCH.forEach(rig::start);
    SECOND_BRANCH.forEach(rig::awaitReady);
    rig.payFor(3);
    Follower auditor = new Follower(rig.cluster, 10, List.of(archive), Rig.SETTINGS, true);
    rig.await("an auditor replays it", auditor::isReady);
    rig.assertHasAllSaved(auditor);
  }

  @Test
  void aHandoverOnAnotherBranchStopsWhoeverHasGonePastItAndIsNeverFollowed() {
    rig.payFor(10);
    Hash any = Hash.ZERO;
    Checkpoint last = new Checkpoint(9, any, any, 1, any, any, 0, any, new Supply(0, 0, 0, 0));
    var seats = rig.committee.members().stream().map(it -> new Lineup.Seat(it, "", "")).toList();
    Votes votes = signedByAll(last.ballot());
    Handover elsewhere = new Handover(new Lineup(1, seats, List.of()), any, last, votes);

    for (int start = 0; start < 2; start++) {
      rig.at(0).succession().onHandover(elsewhere);
      rig.world.runFor(5 * SECOND);
      assertThat(rig.at(0).phase()).isEqualTo(Phase.FORKED);
      assertThat(rig.at(0).succession().mayMoveOn()).isFalse();
      rig.start(0);
      rig.world.runFor(SECOND);
    }
  }

  @Test
  void aCrowdOfReadersHidesNoFork() {
    rig.payFor(3);
    Ballot other = new Ballot(Ballot.Kind.CHECKPOINT, rig.at(0).status().height(), Hash.ZERO);
    rig.payFor(20);
    rig.start(0);
    rig.awaitReady(0);
    rig.member(0).loop().setJobMicros(it -> it == Loop.Worker.BULK ? 20_000 : 500);
    List<Object> answers = new ArrayList<>();
    for (int reader = 0; reader <= Errands.QUEUED_MAX; reader++) {
      rig.at(0).receipts().checkpoint(1, answers::add);
    }
    assertThat(answers).contains(new Answer.Withheld<>(Unavailable.BUSY));

    rig.at(0).onFrame(1, new CertificateReply(signedByAll(other)).toFrame());
    rig.world.runFor(SECOND);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.FORKED);
  }

  /** Its own comparisons are all that can show the fork to the shorter branch. */
  @Test
  void oneThatHearsOfAFarLongerBranchKeepsComparingCertificates() {
    rig.payFor(10);
    RESTORED.forEach(rig::kill);
    Ballot far = new Ballot(Ballot.Kind.CHECKPOINT, rig.at(0).status().height() + 200, Hash.ZERO);
    rig.cluster.links().networkOf(1).send(0, new Message.Vote(signedByAll(far)).toFrame());
    rig.world.runFor(20 * SECOND);
    List<Object> said = new ArrayList<>();
    rig.lie(
        0,
        message -> {
          said.add(message);
          return message;
        });
    rig.world.runFor(2 * SECOND);

    assertThat(rig.at(0).phase()).isEqualTo(Phase.CATCHING_UP);
    assertThat(said).hasAtLeastOneElementOfType(CertificateRequest.class);
  }

  @Test
  void restoredImagesNeverStartASecondBranch() {
    rig = new Rig(1, 7, Rig.SETTINGS);
    rollBackAfter(3);
    SECOND_BRANCH.forEach(rig::start);
    rig.world.runFor(30 * SECOND);
    assertThat(RESTORED).noneMatch(member -> standingOf(member) == Standing.READY);
  }

  @Test
  void oldDisksWaitForTheSilentAndAreShownUpByThem() {
    rollBackAfter(3);
    SECOND_BRANCH.forEach(rig::start);
    rig.world.runFor(8 * SECOND);
    CURRENT.forEach(rig::start);
    rig.world.runFor(30 * SECOND);
    assertThat(RESTORED).allMatch(member -> standingOf(member) == Standing.LOST);
    assertThat(ALL).noneMatch(member -> rig.at(member).phase() == Phase.FORKED);
  }

  @Test
  void oldDisksThatFallShortOfTheirMarksNeverVote() {
    Map<Integer, Long> marks = rollBackAfter(3);
    SECOND_BRANCH.forEach(rig::start);
    RESTORED.forEach(member -> rig.at(member).expectVoteIn(marks.get(member)));
    ABSENT.forEach(member -> rig.at(member).expectVoteIn(marks.get(member)));
    rig.world.runFor(30 * SECOND);
    assertThat(RESTORED).allMatch(member -> standingOf(member) == Standing.LOST);
    assertThat(ABSENT).allMatch(member -> standingOf(member) == Standing.INTACT);
  }

  /** No certificate that its peers still hold names it, since it was down for the last of them. */
  @Test
  void peersRememberAVoteThatTheDiskLacks() {
    MemoryDisk backup = rig.member(2).disk().copy();
    rig.payFor(2);
    rig.kill(2);
    rig.payFor(2);
    rig.member(2).rollBack(backup);
    rig.start(2);
    rig.await("it finds its disk old", () -> standingOf(2) == Standing.LOST);
    rig.assertHasAllSaved(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"FINALIZE", "CHECKPOINT"})
  void tooFewSignaturesStopNoOne(Ballot.Kind kind) {
    rig.payFor(1);
    Ballot ballot = new Ballot(kind, rig.at(0).status().height() - 3, Hash.ZERO);
    BitSet claimed = new BitSet();
    claimed.set(0, 5);
    Bytes signature = FakeSignatures.signer(1).vote(ballot.statement(rig.committee.domain()));
    rig.cluster
        .links()
        .networkOf(1)
        .send(0, new Message.Vote(new Votes(ballot, claimed, signature)).toFrame());
    rig.deploy(0, rig.payment());
  }

  /** Runs a first branch without two, stops all, and returns how far each had voted. */
  private Map<Integer, Long> rollBackAfter(int seconds) {
    return rollBackAfter(() -> rig.payFor(seconds));
  }

  private Map<Integer, Long> rollBackAfter(Runnable firstBranch) {
    rig.payFor(2);
    ABSENT.forEach(rig::kill);
    List<MemoryDisk> backups =
        ALL.stream().map(member -> rig.member(member).disk().copy()).toList();
    firstBranch.run();
    ALL.forEach(rig::kill);
    Map<Integer, Long> marks = new HashMap<>();
    ALL.forEach(member -> marks.put(member, rig.at(member).status().consensus().votedView()));
    RESTORED.forEach(member -> rig.member(member).rollBack(backups.get(member)));
    rig.cluster.expectFork();
    return marks;
  }

  private Votes signedByAll(Ballot ballot) {
    Hash statement = ballot.statement(rig.committee.domain());
    var signatures = ALL.stream().map(it -> FakeSignatures.signer(it).vote(statement)).toList();
    Bytes sum = rig.committee.scheme().add(signatures).orElseThrow();
    return new Votes(ballot, BitSet.valueOf(new long[] {127}), sum);
  }

  private void assertAllHaveStopped() {
    for (int member : ALL) {
      assertThat(rig.at(member).phase()).as("validator " + member).isEqualTo(Phase.FORKED);
      assertThat(rig.submit(member, rig.payment())).isInstanceOf(Admission.NotAdmitted.class);
      Disk.File evidence = rig.member(member).disk().open("fork-evidence.txt");
      assertThat(
              new String(evidence.read(0, (int) evidence.size()), StandardCharsets.UTF_8).lines())
          .filteredOn(line -> line.startsWith("certificate "))
          .hasSizeGreaterThan(1);
    }
  }

  private @Nullable Standing standingOf(int member) {
    var consensus = rig.at(member).status().consensus();
    return consensus == null ? null : consensus.standing();
  }
}
