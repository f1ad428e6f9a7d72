package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.LyingLeaderTest.read;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.consensus.Message;
import tollgate.consensus.Message.Nomination;
import tollgate.consensus.Message.Proposal;
import tollgate.consensus.Status;
import tollgate.consensus.Terms;
import tollgate.consensus.Tuning;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;

/** Only a mandate changes who leads a term, and whoever comes late learns of it. */
class StandInTest {
  private static final int TERM_VIEWS = Tuning.STANDARD.termViews();

  private final Rig rig = Rig.worldwide(1, 13);
  private final Terms terms = new Terms(rig.committee, Tuning.STANDARD);

  @Test
  void aLiarCannotAppointItself() {
    rig.payFor(8);
    int leader = rig.leader();
    int liar = leader == 1 ? 2 : 1;
    long view = statusAt(0).view();
    BitSet everyone = new BitSet();
    everyone.set(0, rig.committee.size());
    Nomination alone = nominationOf(liar, view - view % TERM_VIEWS);
    for (Nomination claim :
        List.of(
            alone,
            nominationOf(liar, view + 1),
            new Nomination(alone.view(), liar, everyone, alone.signature()))) {
      tellAll(liar, claim);
      rig.payFor(1);
      assertThat(rig.members().map(it -> statusAt(it).leader())).containsOnly(leader);
    }
  }

  @Test
  void oneThatRestartsFollowsAStandInAndBlamesNoOne() {
    rig.payFor(8);
    long view = statusAt(0).view();
    List<Integer> out = List.of(terms.leaderOf(view), terms.leaderOf(view + TERM_VIEWS));
    int[] rest = rig.members().filter(it -> !out.contains(it)).toArray();
    out.forEach(rig::kill);
    new Payers(rig, IntStream.of(rest)).payFor(2);
    Status during = statusAt(rest[0]);
    assertThat(terms.termOf(during.view())).isEqualTo(terms.termOf(view) + 1);

    out.forEach(rig::start);
    new Payers(rig, IntStream.of(rest)).payFor(4);
    assertThat(rig.members().mapToObj(this::statusAt))
        .allMatch(it -> it.leader() == during.leader())
        .noneMatch(it -> it.counters().containsKey("peers_ignored"));
  }

  /** Those who hold a term's mandate verify no other, so they must pass no other on. */
  @Test
  void aLeaderCannotHaveHonestRelaysBlamedForAMandate() {
    rig.payFor(8);
    int liar = rig.leader();
    Nomination sound = nominationOf(liar, statusAt(0).view());
    Nomination forged =
        new Nomination(sound.view(), liar, sound.voters(), nominationOf(liar, 1).signature());
    rig.member(liar)
        .corrupt(
            (peer, frame) ->
                peer / 4 % 2 == 0 && read(frame) instanceof Proposal it
                    ? List.of(sound.toFrame(), it.under(forged).toFrame())
                    : List.of(frame));

    int[] honest = rig.members().filter(it -> it != liar).toArray();
    new Payers(rig, IntStream.of(honest)).payFor(2);
    assertThat(IntStream.of(honest).mapToObj(this::statusAt))
        .noneMatch(it -> it.counters().containsKey("peers_ignored"));
  }

  @Test
  void aLeaderThatMakesNoCutsGainsNoTimeByHandingItsTermToItself() {
    long usualMs = new StandInTest().lengthMsOfAnIdleLeadersTerm(false);
    assertThat(lengthMsOfAnIdleLeadersTerm(true)).isLessThan(usualMs + 100);
  }

  private long lengthMsOfAnIdleLeadersTerm(boolean handsOver) {
    rig.payFor(8);
    long next = terms.termOf(statusAt(0).view()) + 1;
    int liar = terms.leaderOf(next * TERM_VIEWS);
    int leader = rig.leader();
    int judge = rig.members().filter(it -> it != liar && it != leader).findFirst().orElseThrow();
    rig.member(liar)
        .corrupt((_, frame) -> read(frame) instanceof Proposal ? List.of() : List.of(frame));
    rig.kill(leader);
    rig.cluster.await("its term began", () -> terms.termOf(statusAt(judge).view()) == next);
    long beganMs = rig.cluster.nowMs();
    rig.world.runFor(300_000);
    if (handsOver) {
      tellAll(liar, nominationOf(liar, next * TERM_VIEWS + 1));
    }
    rig.cluster.await("its term ended", () -> terms.termOf(statusAt(judge).view()) > next);
    return rig.cluster.nowMs() - beganMs;
  }

  private void tellAll(int liar, Message message) {
    rig.members()
        .filter(peer -> peer != liar)
        .forEach(peer -> rig.cluster.links().networkOf(liar).send(peer, message.toFrame()));
  }

  private Nomination nominationOf(int member, long view) {
    Ballot ballot = Nomination.ballot(view, member);
    var signature = FakeSignatures.signer(member).vote(ballot.statement(rig.committee.domain()));
    return Nomination.of(view, member, Votes.single(ballot, member, signature));
  }

  private Status statusAt(int member) {
    return Objects.requireNonNull(rig.at(member).status().consensus());
  }
}
