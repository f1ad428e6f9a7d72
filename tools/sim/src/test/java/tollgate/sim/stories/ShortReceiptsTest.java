package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.consensus.Message;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.fake.FakeLinks;
import tollgate.machine.edition.Edition;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.ReceiptForm;
import tollgate.rules3.Rules3;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.sim.world.Speed;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.validator.Phase;
import tollgate.validator.Receipts;
import tollgate.validator.Settings;
import tollgate.validator.Trail;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;
import tollgate.validator.metrics.Count;

/** Each payment is awaited in both forms. Member {@code i} is in region {@code i % 4}. */
class ShortReceiptsTest {
  /** What came for one payment, in order: first for the short waiter. */
  private record Wait(Deployment payment, List<CertifiedReceipt> proofs) {
    boolean wasShort() {
      return !proofs.isEmpty() && proofs.getFirst().form() == ReceiptForm.SHORT;
    }
  }

  /** The smaller committees send their votes to everyone, and the larger through relays. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 24})
  void aShortReceiptComesFirstAndTheFullOneAgrees(int size) {
    Rig rig = Rig.worldwide(1, size);
    List<Wait> waits = pay(rig, 80, rig.members().boxed().toList());

    assertBorneOut(rig, waits);
    assertThat(waits).filteredOn(Wait::wasShort).hasSizeGreaterThan(40);
  }

  /** In a busy committee with no relays, a cut runs before its finalization is verified. */
  @Test
  void itDoesSoWhenTheFinalizationComesLast() {
    Rig rig = Rig.worldwide(1, 4);
    rig.members().forEach(it -> rig.member(it).setSpeed(Speed.running(100)));
    List<Wait> waits = pay(rig, 200, rig.members().boxed().toList());

    assertBorneOut(rig, waits);
    assertThat(waits).filteredOn(Wait::wasShort).hasSizeGreaterThan(199);
  }

  @ParameterizedTest
  @CsvSource({
    "8, INVALID_VOTES, 0",
    "24, INVALID_VOTES, 0",
    "24, BAD_RELAY, 0",
    "24, VOTE_TWICE, 0",
    "24, WITHHOLD_VOTES, 0",
    "24, REPLAY, 0",
    "8, INVALID_VOTES, 1",
    "24, INVALID_VOTES, 1",
    "24, BAD_RELAY, 1",
    "24, VOTE_TWICE, 1",
    "24, WITHHOLD_VOTES, 1",
    "24, REPLAY, 1"
  })
  void noOneLiarTurnsTheFormOffForItsRegion(int size, Lie lie, int afterLeader) {
    Rig rig = Rig.worldwide(2, size);
    int liar = rig.leader() + afterLeader;
    Liar.turn(rig.cluster, rig.member(liar), lie);
    assertServedBeside(liar, rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesOneThatClaimsItsWholeRegionsVotesAtEveryHeight(int afterLeader) {
    Rig rig = Rig.worldwide(3, 24);
    int liar = rig.leader() + afterLeader;
    BitSet region = new BitSet();
    rig.members().filter(member -> member % 4 == liar % 4).forEach(region::set);
    rig.member(liar)
        .corrupt(
            (peer, frame) -> {
              Votes own = checkpointVotesIn(frame);
              if (own == null || own.count() > 1) {
                return List.of(frame);
              }
              Votes spoilt = new Votes(own.ballot(), region, own.signature());
              return List.of(frame, new Message.Vote(spoilt).toFrame());
            });
    assertServedBeside(liar, rig);
  }

  @Test
  void aValidatorThatHasDriftedServesNothingThoughOthersHaveEnoughVotes() {
    Rig rig = Rig.worldwide(4, 7);
    Runnable heal = hearOnlyVotesOf(rig, List.of(1, 2, 3, 4));
    assertThat(pay(rig, 1, List.of(0))).allMatch(Wait::wasShort);
    heal.run();
    rig.world.runFor(SECOND);

    heal = hearOnlyVotesOf(rig, List.of(1, 2, 3, 4));
    rig.member(0).tamper();
    assertThat(pay(rig, 1, List.of(0))).allMatch(wait -> wait.proofs.isEmpty());
    heal.run();
    rig.await("drift is noticed", () -> rig.count(0, Count.DRIFTS) == 1);
    rig.world.runFor(5 * SECOND);
    assertThat(rig.members()).noneMatch(member -> rig.at(member).phase() == Phase.FORKED);
  }

  @Test
  void aSplitThatLeavesNoQuorumIsAnsweredForAFewCutsOnly() {
    Rig rig = Rig.worldwide(5, 7);
    long height = rig.at(0).status().executedHeight();
    List.of(0, 1, 2).forEach(member -> rig.member(member).tamper());
    List<Wait> waits = pay(rig, 100, rig.members().boxed().toList());

    List<Wait> answered = waits.stream().filter(wait -> !wait.proofs.isEmpty()).toList();
    assertThat(answered).isNotEmpty().hasSizeLessThan(30).allMatch(Wait::wasShort);
    assertThat(answered).allMatch(wait -> wait.proofs.getFirst().receipt().height() <= height + 18);
  }

  /** One drifts, and two liars sign its result for it alone: one fault more than the limit. */
  @Test
  void aFullCertificateThatContradictsAShortOneStopsOnlyWhoeverServedIt() {
    Rig rig = Rig.worldwide(6, 7);
    rig.member(0).tamper();
    rig.member(0)
        .corrupt(
            (peer, frame) -> {
              Votes own = checkpointVotesIn(frame);
              if (peer == 1 && own != null && own.count() == 1) {
                List.of(5, 6).forEach(liar -> second(rig, liar, own.ballot(), List.of(0)));
              }
              return List.of(frame);
            });
    Runnable heal = hearOnlyVotesOf(rig, List.of(5, 6));
    List<Wait> waits = pay(rig, 1, List.of(0));
    heal.run();
    rig.world.runFor(10 * SECOND);

    assertThat(waits).allMatch(Wait::wasShort);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.FORKED);
    assertThat(rig.members().skip(1)).allMatch(member -> rig.at(member).isReady());
    assertAlarmAtAllBut0(rig);

    // The server goes on showing its evidence, so a restart does not end the alarm.
    rig.member(3).losePower();
    rig.start(3);
    rig.world.runFor(20 * SECOND);
    assertAlarmAtAllBut0(rig);
  }

  private static void assertAlarmAtAllBut0(Rig rig) {
    for (int member = 1; member < 7; member++) {
      assertThat(rig.at(member).status().falseShortCertificate().map(it -> it.voters().toString()))
          .contains("{0, 5, 6}");
    }
  }

  /** Only a restart ends such a split, so the contradiction always comes after one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSplitThatIsHealedByRestartsIsAForkOnlyIfTheWrongSideServed(boolean hasWrongSideServed) {
    Rig rig = Rig.worldwide(7, 7);
    List<Integer> drifted = List.of(0, 1, 2);
    // They drift alike only if they do so between the same two cuts.
    long next = rig.members().mapToLong(it -> rig.at(it).executedHeight()).max().orElseThrow() + 1;
    rig.await(
        "they have run one cut",
        () -> drifted.stream().allMatch(member -> rig.at(member).executedHeight() == next));
    drifted.forEach(member -> rig.member(member).tamper());
    assertThat(pay(rig, 4, hasWrongSideServed ? drifted : List.of(3, 4))).allMatch(Wait::wasShort);
    rig.members().forEach(member -> rig.member(member).losePower());
    rig.members().forEach(rig::start);
    rig.world.runFor(30 * SECOND);

    assertThat(drifted.stream().map(member -> rig.at(member).phase()))
        .containsOnly(hasWrongSideServed ? Phase.FORKED : Phase.READY);
    assertThat(rig.members().skip(drifted.size()).mapToObj(member -> rig.at(member).phase()))
        .containsOnly(hasWrongSideServed ? Phase.CATCHING_UP : Phase.READY);
    assertThat(rig.members())
        .allMatch(member -> rig.files(member, "short-").isEmpty() || hasWrongSideServed);
  }

  /** As many as may fail drift alike or sign whatever the drifted do, under any other lie too. */
  @ParameterizedTest
  @EnumSource(Lie.class)
  void driftsAndLiarsWithinTheLimitGiveNoWrongReceiptAndStopNoOne(Lie lie) {
    Rig rig = Rig.worldwide(8 + lie.ordinal(), 13);
    List<Integer> liars = List.of(4, 9);
    liars.forEach(liar -> Liar.turn(rig.cluster, rig.member(liar), lie));
    for (int drifted : List.of(0, 1)) {
      rig.member(drifted).tamper();
      rig.member(drifted)
          .corrupt(
              (peer, frame) -> {
                Votes own = checkpointVotesIn(frame);
                if (own != null && own.count() == 1) {
                  liars.forEach(liar -> second(rig, liar, own.ballot(), List.of(0, 1, peer)));
                }
                return List.of(frame);
              });
    }
    List<Wait> waits = pay(rig, 40, List.of(0, 1, 2, 3));
    rig.world.runFor(15 * SECOND);

    assertThat(List.of(0, 1)).allMatch(member -> rig.count(member, Count.DRIFTS) == 1);
    assertThat(List.of(0, 1, 2, 3)).allMatch(member -> rig.at(member).isReady());
    assertThat(List.of(0, 1, 2, 3))
        .allMatch(member -> rig.at(member).status().falseShortCertificate().isEmpty());
    assertThat(waits).anyMatch(Wait::wasShort);
    for (Wait wait : waits.stream().filter(Wait::wasShort).toList()) {
      CertifiedReceipt full = rig.receipt(5, wait.payment.id());
      assertThat(wait.proofs.getFirst().certified().checkpoint())
          .isEqualTo(full.certified().checkpoint());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 0, 7})
  void whoeverIsGivenAShortReceiptFindsItAtOnceByIdAndInHistory(int asked) {
    Rig rig = Rig.worldwide(9, 24);
    Deployment payment = rig.payment();
    rig.submit(3, payment);
    Receipts receipts = rig.at(asked).receipts();
    CertifiedReceipt proof =
        rig.result(answer -> rig.at(3).receipts().await(payment.id(), ReceiptForm.SHORT, answer));
    List<Answer<Page>> pages = new ArrayList<>();
    receipts.about(Subject.deployment(payment.id()), Cursor.END, Order.NEWEST_FIRST, 5, pages::add);
    Trail trail = rig.given(answer -> receipts.find(payment.id(), answer));
    Page page = rig.given(answer -> answer.accept(pages.getFirst()));

    assertThat(proof.form()).isEqualTo(ReceiptForm.SHORT);
    assertThat(trail.receipts()).map(CertifiedReceipt::receipt).containsExactly(proof.receipt());
    assertThat(page.items()).map(item -> item.receipt().receipt()).containsExactly(proof.receipt());
  }

  @Test
  void eachReadWaitsItsOwnSecondForTheFullCertificate() {
    Rig rig = Rig.worldwide(4, 7);
    hearOnlyVotesOf(rig, List.of(1, 2, 3, 4));
    Deployment payment = rig.payment();
    rig.submit(0, payment);
    CertifiedReceipt proof =
        rig.result(answer -> rig.at(0).receipts().await(payment.id(), ReceiptForm.SHORT, answer));
    assertThat(proof.form()).isEqualTo(ReceiptForm.SHORT);
    rig.members().skip(1).forEach(rig::kill);
    rig.world.runFor(SECOND / 2);
    List<Answer<Trail>> answers = new ArrayList<>();
    for (int read = 0; read < 2; read++) {
      rig.at(0).receipts().find(payment.id(), answers::add);
      rig.world.runFor(SECOND * 3 / 4);
    }
    assertThat(answers).hasSize(1);
    rig.world.runFor(SECOND / 2);
    assertThat(answers).hasSize(2);
  }

  @Test
  void theFormComesWithRulesFourAndTheSwitchLosesNoAnswer() {
    Settings old = Rig.SETTINGS.withRulebook(Rulebook.of(Rules3.STANDARD));
    Settings upgraded =
        old.withRulebook(Rulebook.of(Rules3.STANDARD, GatedRules.standard(Edition.RULES_4)));
    Rig rig = Rig.worldwide(10, 7, old);
    for (int member = 0; member < 6; member++) {
      rig.member(member).restartWith(upgraded);
      rig.awaitReady(member);
    }
    List<Wait> waits = pay(rig, 20, List.of(0, 1, 2, 3));
    rig.member(6).restartWith(upgraded);
    waits.addAll(pay(rig, 100, List.of(0, 1, 2, 3)));

    assertBorneOut(rig, waits);
    assertThat(waits.stream().filter(Wait::wasShort))
        .hasSizeGreaterThan(20)
        .allMatch(wait -> wait.proofs.getFirst().certified().chain().getLast().rules() == 4);
  }

  /** Keeps full certificates from member 0, and all other checkpoint votes. Returns the cure. */
  private static Runnable hearOnlyVotesOf(Rig rig, List<Integer> voters) {
    return rig.cluster
        .conditions()
        .add(
            (from, to, frame) -> {
              boolean isHeard =
                  to != 0
                      || frame[0] >= Message.TAG_END
                      || switch (Message.fromFrame(frame)) {
                        case Message.Vote(Votes votes) ->
                            votes.ballot().kind() != Ballot.Kind.CHECKPOINT
                                || (votes.count() == 1 && voters.contains(from));
                        case Message.Answer _, Message.Appeal _ -> false;
                        default -> true;
                      };
              return isHeard ? 0 : FakeLinks.LinkConditions.LOST;
            });
  }

  private static void second(Rig rig, int liar, Ballot ballot, List<Integer> hearers) {
    Bytes signature = FakeSignatures.signer(liar).vote(ballot.statement(rig.committee.domain()));
    Message vote = new Message.Vote(Votes.single(ballot, liar, signature));
    hearers.stream()
        .filter(hearer -> hearer != liar)
        .forEach(hearer -> rig.cluster.links().networkOf(liar).send(hearer, vote.toFrame()));
  }

  private static @Nullable Votes checkpointVotesIn(byte[] frame) {
    return frame[0] < Message.TAG_END
            && Message.fromFrame(frame) instanceof Message.Vote(Votes votes)
            && votes.ballot().kind() == Ballot.Kind.CHECKPOINT
        ? votes
        : null;
  }

  private static void assertServedBeside(int liar, Rig rig) {
    List<Integer> neighbours =
        rig.members().filter(member -> member % 4 == liar % 4 && member != liar).boxed().toList();
    List<Wait> waits = pay(rig, 80, neighbours);
    assertBorneOut(rig, waits);
    assertThat(waits).filteredOn(Wait::wasShort).hasSizeGreaterThan(60);
  }

  private static void assertBorneOut(Rig rig, List<Wait> waits) {
    for (Wait wait : waits) {
      assertThat(wait.proofs).hasSize(2).allMatch(proof -> proof.isValid(rig.committee));
      CertifiedReceipt first = wait.proofs.getFirst();
      assertThat(first.suits(ReceiptForm.SHORT, wait.payment.intent().window())).isTrue();
      assertThat(wait.proofs.getLast().form()).isEqualTo(ReceiptForm.FULL);
      assertThat(wait.proofs.getLast().receipt()).isEqualTo(first.receipt());
    }
  }

  private static List<Wait> pay(Rig rig, int count, List<Integer> doors) {
    List<Wait> waits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Wait wait = new Wait(rig.payment(), new ArrayList<>());
      waits.add(wait);
      rig.member(doors.get(i % doors.size()))
          .call(
              validator ->
                  validator.submit(
                      0,
                      wait.payment.toBytes(),
                      _ -> {
                        for (ReceiptForm form : ReceiptForm.values()) {
                          validator.receipts().await(wait.payment.id(), form, wait.proofs::add);
                        }
                      }));
      rig.world.runFor(SECOND / 20);
    }
    rig.world.runFor(4 * SECOND);
    return waits;
  }
}
