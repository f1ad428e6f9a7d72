package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.consensus.Terms;
import tollgate.consensus.Tuning;
import tollgate.host.fake.FakeLinks;
import tollgate.machine.edition.Edition;
import tollgate.rules3.Rules3;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.validator.Settings;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/** Finality resumes in 5 s, and then no silence or wait is over 2 s. Times here are simulated. */
class BoundsUnderFaultsTest {
  @Test
  void aLeaderThatIsLateInEverythingIsReplaced() {
    Rig rig = Rig.worldwide(1, 13);
    rig.payFor(2);
    int leader = rig.leader();
    rig.cluster.conditions().add((from, _, _) -> from == leader ? SECOND : 0);
    rig.payFor(2);
    assertThat(rig.leader()).isNotEqualTo(leader);
  }

  @Test
  void liarsWhoLeadInARowCostFiveSecondsInAll() {
    assertThat(silenceMsUnderCensors(4)).isLessThan(5_000);
  }

  @Test
  void soDoSevenOfThem() {
    assertThat(silenceMsUnderCensors(7)).isLessThan(5_000);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/leaders-in-a-row.md", withExceptions = AssertionError.class)
  void soDoThirteen() {
    assertThat(silenceMsUnderCensors(13)).isLessThan(5_000);
  }

  private static long silenceMsUnderCensors(int inARow) {
    Rig rig = new Rig(1, 3 * inARow + 1, Rig.SETTINGS);
    List<Integer> liars = comingLeaders(rig, inARow);
    censorAllBlocks(rig, liars);
    return new Payers(rig, rig.members().filter(it -> !liars.contains(it))).payFor(8).silenceMs();
  }

  @Test
  void aLiarGainsNoTimeByThoseWhoLedBeforeIt() {
    Rig rig = new Rig(1, 22, Rig.SETTINGS);
    List<Integer> liars = comingLeaders(rig, 7);
    liars.forEach(it -> Liar.turn(rig.cluster, rig.member(it), Lie.FUTURE_TIME));

    Payers payers = new Payers(rig, rig.members().filter(it -> !liars.contains(it))).payFor(9);

    assertThat(payers.silenceMs()).isLessThan(7_000);
  }

  @Test
  void aCensorBuysTheNextLeaderNoTime() {
    Rig rig = new Rig(1, 7, Rig.SETTINGS);
    List<Integer> liars = comingLeaders(rig, 2);
    censorAllBlocks(rig, liars.subList(0, 1));
    Liar.turn(rig.cluster, rig.member(liars.getLast()), Lie.FUTURE_TIME);
    Payers payers = new Payers(rig, rig.members().filter(it -> !liars.contains(it)));
    long termsMs = 0;
    for (int i = 0; i < 100; i++) {
      payers.payOnce();
      termsMs += rig.leader() == liars.getLast() ? 100 : 0;
    }
    assertThat(termsMs).isBetween(100L, 800L);
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "8, 4", "13, 3"})
  void aPaymentSentToAValidatorThatIsCutOffIsServedOrRefusedWithinTwoSeconds(int size, int away) {
    assertThat(admittedWhileCutOff(size, away, 2)).isZero();
  }

  @Test
  void soIsOneThatIsSentASecondSooner() {
    assertThat(admittedWhileCutOff(4, 1, 1)).isZero();
  }

  /** No door can know yet, so it may admit one, and must then send its payer elsewhere. */
  @ParameterizedTest
  @CsvSource({"4, 1", "8, 4", "13, 3"})
  void soIsOneThatIsSentAsTheLinksFail(int size, int away) {
    assertTurnedAwayInTimeAsLinksFail(size, away);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cut-off-door-admits.md",
      withExceptions = AssertionError.class)
  void soItIsInACommitteeOf200() {
    assertTurnedAwayInTimeAsLinksFail(200, 50);
  }

  /** Each of three seconds' payments is. Those that were admitted run after healing. */
  private static void assertTurnedAwayInTimeAsLinksFail(int size, int away) {
    Rig rig = Rig.worldwide(1, size);
    List<Integer> side =
        IntStream.rangeClosed(1, away).mapToObj(i -> (rig.leader() + i) % size).toList();
    Runnable heal = cutOff(rig, side);
    List<Long> waitsMs = new ArrayList<>();
    List<Hash> admitted = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      long sentMs = rig.cluster.nowMs();
      Runnable onTurnedAway = () -> waitsMs.add(rig.cluster.nowMs() - sentMs);
      Consumer<Admission> onAnswer =
          answer -> {
            if (answer instanceof Admission.Admitted it) {
              admitted.add(it.id());
            } else {
              onTurnedAway.run();
            }
          };
      byte[] payment = rig.payment().toBytes();
      rig.member(side.get(i % away))
          .call(door -> door.submit(0, payment, onAnswer, _ -> onTurnedAway.run()));
      rig.world.runFor(SECOND / 10);
    }
    rig.world.runFor(2 * SECOND);
    assertThat(waitsMs).hasSize(30).allMatch(ms -> ms < 2_000);
    heal.run();
    assertThat(admitted).isNotEmpty().allSatisfy(id -> rig.receipt(side.getFirst(), id));
  }

  @Test
  void oneThatHearsButIsNotHeardAdmitsNothingAfterFiveSeconds() {
    Rig rig = Rig.worldwide(1, 4);
    int mute = (rig.leader() + 1) % 4;
    rig.cluster.conditions().add((from, _, _) -> from == mute ? FakeLinks.LinkConditions.LOST : 0);
    rig.payFor(6);
    long admittedBefore = rig.count(mute, Count.ADMITTED);
    new Payers(rig, IntStream.of(mute)).payFor(3);
    assertThat(rig.count(mute, Count.ADMITTED) - admittedBefore).isZero();
  }

  /** In three seconds, each of which a payment that is admitted must wait out. */
  private static long admittedWhileCutOff(int size, int away, int afterSeconds) {
    Rig rig = Rig.worldwide(1, size);
    List<Integer> side =
        IntStream.rangeClosed(1, away).mapToObj(i -> (rig.leader() + i) % size).toList();
    Runnable heal = cutOff(rig, side);
    rig.payFor(afterSeconds);
    ToLongFunction<Count> total = what -> side.stream().mapToLong(it -> rig.count(it, what)).sum();
    long admittedBefore = total.applyAsLong(Count.ADMITTED);
    long refusedBefore = total.applyAsLong(Count.NOT_ADMITTED);
    Payers payers = new Payers(rig, side.stream().mapToInt(it -> it)).payFor(3);
    long admitted = total.applyAsLong(Count.ADMITTED) - admittedBefore;
    long refused = total.applyAsLong(Count.NOT_ADMITTED) - refusedBefore;
    assertThat(admitted + refused).as("answered before healing").isGreaterThanOrEqualTo(30);
    heal.run();
    rig.payFor(3);
    rig.await("all are served once it has healed", () -> payers.waitsMs().size() == 30);
    return admitted;
  }

  @Test
  void noDoorClosesInAStallWhileAQuorumAnswers() {
    Rig rig = Rig.worldwide(1, 13);
    List<Integer> paused = comingLeaders(rig, 4);
    paused.forEach(it -> rig.member(it).loop().pause());
    int[] doors = rig.members().filter(it -> !paused.contains(it)).toArray();
    rig.cluster
        .conditions()
        .add(
            (_, _, frame) ->
                read(frame) instanceof Message.Proposal ? FakeLinks.LinkConditions.LOST : 0);
    assertThat(new Payers(rig, IntStream.of(doors)).payFor(4).waitsMs()).isEmpty();
    assertThat(IntStream.of(doors).mapToLong(it -> rig.count(it, Count.NOT_ADMITTED)))
        .containsOnly(0L);
  }

  @Test
  void anEvenSplitHealsWithinTwoSeconds() {
    Rig rig = Rig.worldwide(1, 16);
    Runnable heal = cutOff(rig, rig.members().limit(8).boxed().toList());
    rig.payFor(15);
    heal.run();
    Payers payers = new Payers(rig, rig.members()).payFor(8);
    assertThat(payers.silenceMs()).isLessThan(2_000);
  }

  @Test
  void aLeaderCannotLeaveOutOneLaneForItsTerm() {
    Rig rig = Rig.worldwide(1, 7);
    int leader = rig.leader();
    int victim = (leader + 1) % 7;
    rig.cluster
        .conditions()
        .add(
            (from, to, frame) ->
                from == victim && to == leader && read(frame) instanceof Message.Blocks
                    ? FakeLinks.LinkConditions.LOST
                    : 0);
    assertThat(new Payers(rig, IntStream.of(victim)).payFor(10).silenceMs()).isLessThan(5_000);
  }

  /** It takes only every eighth block, and so passes over the others, again and again. */
  @Test
  void norCanItPassOverMostOfALane() {
    Rig rig = Rig.worldwide(1, 7);
    int leader = rig.leader();
    int victim = (leader + 1) % 7;
    rig.cluster
        .conditions()
        .add(
            (from, to, frame) ->
                from == victim
                        && to == leader
                        && read(frame) instanceof Message.Blocks it
                        && it.blocks().getFirst().id().sequence() % 8 != 0
                    ? FakeLinks.LinkConditions.LOST
                    : 0);

    Payers payers = new Payers(rig, IntStream.of(victim)).payFor(10);
    rig.world.runFor(SECOND);

    assertThat(payers.waitsMs()).hasSize(100).allMatch(ms -> ms < 5_000);
  }

  /** It hears nothing from that region but an accomplice's word that no one else is there. */
  @Test
  void norCanItLeaveARegionBehind() {
    Rig rig = Rig.worldwide(2, 24);
    int leader = rig.leader();
    int region = (leader + 1) % 4;
    int accomplice = region + 12;
    Liar.turn(rig.cluster, rig.member(accomplice), Lie.SILENCE);
    rig.cluster
        .conditions()
        .add(
            (from, to, _) ->
                to == leader && from % 4 == region && from != accomplice
                    ? FakeLinks.LinkConditions.LOST
                    : 0);
    BitSet alone = new BitSet();
    alone.set(accomplice);
    reportPresent(rig, alone, leader);

    Payers payers = new Payers(rig, IntStream.of(region + 4)).payFor(8);
    rig.world.runFor(SECOND);

    assertThat(payers.waitsMs()).hasSize(80).allMatch(ms -> ms < 4_000);
  }

  @Test
  void liarsWhoReportThatOnlyTheyArePresentSlowNoPaymentPastTwoSeconds() {
    Rig rig = Rig.worldwide(1, 40);
    int leader = rig.leader();
    BitSet liars = new BitSet();
    rig.members().filter(it -> it != leader).skip(27).forEach(liars::set);
    liars.stream().forEach(it -> Liar.turn(rig.cluster, rig.member(it), Lie.SILENCE));
    reportPresent(rig, liars, leader);
    rig.payFor(5);
    Payers payers = new Payers(rig, rig.members().filter(it -> !liars.get(it))).payFor(8);
    rig.world.runFor(2 * SECOND);
    assertThat(payers.waitsMs()).hasSize(80).allMatch(ms -> ms < 2_000);
  }

  /** Seven of a region's ten say that only they are there, and then relay nothing. */
  @Test
  void norDoTheyIfTheyAreMostOfOneRegion() {
    Rig rig = Rig.worldwide(1, 40);
    int leader = rig.leader();
    int region = (leader + 1) % 4;
    BitSet liars = new BitSet();
    rig.members().filter(it -> it % 4 == region).skip(3).forEach(liars::set);
    liars.stream().forEach(it -> Liar.turn(rig.cluster, rig.member(it), Lie.SILENCE));
    reportPresent(rig, liars, leader);
    Payers payers = new Payers(rig, IntStream.of(region, region + 4, region + 8)).payFor(4);
    rig.world.runFor(2 * SECOND);

    assertThat(payers.waitsMs()).hasSize(40).allMatch(ms -> ms < 2_000);
  }

  /** The one that lacks the new rules is honest, so only one of the four is faulty. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/switch-leaves-no-spare.md",
      withExceptions = AssertionError.class)
  void aValidatorThatSupportsASwitchAndThenFallsSilentStopsNothing() {
    Settings old = Rig.SETTINGS.withRulebook(Rulebook.of(Rules3.STANDARD)).withSwitchWaitMs(1_000);
    Rulebook later = Rulebook.of(Rules3.STANDARD, GatedRules.standard(Edition.RULES_4));
    Rig rig = new Rig(1, 4, old);
    for (int member = 0; member < 3; member++) {
      rig.member(member).restartWith(old.withRulebook(later));
      rig.awaitReady(member);
    }
    rig.payFor(10);
    rig.kill(0);
    assertThat(new Payers(rig, IntStream.of(1, 2)).payFor(10).silenceMs()).isLessThan(5_000);
  }

  private static void reportPresent(Rig rig, BitSet liars, int leader) {
    byte[] report = new Message.Presence(liars).toFrame();
    for (long micros = 0; micros < 15 * SECOND; micros += 20_000) {
      rig.world.after(
          micros,
          () ->
              liars.stream().forEach(it -> rig.cluster.links().networkOf(it).send(leader, report)));
    }
  }

  private static List<Integer> comingLeaders(Rig rig, int count) {
    Terms terms = new Terms(rig.committee, Tuning.STANDARD);
    long view = Objects.requireNonNull(rig.at(0).status().consensus()).view();
    return IntStream.range(0, count)
        .mapToObj(i -> terms.leaderOf(view + (long) i * Tuning.STANDARD.termViews()))
        .toList();
  }

  private static void censorAllBlocks(Rig rig, List<Integer> liars) {
    rig.cluster
        .conditions()
        .add(
            (_, to, frame) ->
                liars.contains(to) && read(frame) instanceof Message.Blocks
                    ? FakeLinks.LinkConditions.LOST
                    : 0);
  }

  private static Runnable cutOff(Rig rig, List<Integer> side) {
    return rig.cluster
        .conditions()
        .add(
            (from, to, _) ->
                side.contains(from) == side.contains(to) ? 0 : FakeLinks.LinkConditions.LOST);
  }

  private static Object read(byte[] frame) {
    return frame[0] < Message.TAG_END ? Message.fromFrame(frame) : frame;
  }
}
