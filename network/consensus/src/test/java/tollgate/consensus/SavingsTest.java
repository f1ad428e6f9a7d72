package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;
import tollgate.consensus.Message.Vote;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;

/** The frames, signatures and pairings that are left out, and that liars gain nothing by that. */
final class SavingsTest {
  private static Cluster busy(int size, long seed) {
    Cluster cluster = new Cluster(seed, size, Tuning.STANDARD);
    cluster.members.forEach(member -> member.seemingBusyShare = 0.3);
    cluster.awaitReady();
    return cluster;
  }

  private static long count(Cluster.Member member, String event) {
    return member.consensus.status().counters().getOrDefault(event, 0L);
  }

  @Test
  void aBusyLaneMakesOneBlockForEachCutAndWaitsNoLonger() {
    Cluster cluster = busy(4, 1);
    cluster.doorAmong = cluster.world.random()::nextInt;
    cluster.load(1_000, 6);
    long blocks = count(cluster.get(2), "block_to_final_count");
    long height = cluster.height();
    cluster.measureFromNow();
    cluster.load(1_000, 2);
    assertThat(count(cluster.get(2), "block_to_final_count") - blocks)
        .isLessThan((cluster.height() - height) * 11 / 10);
    cluster.assertAllServed();
    long onBeatMs = cluster.waitMs(0.5);

    cluster.members.forEach(member -> member.seemingBusyShare = 0.15);
    cluster.load(1_000, 1);
    cluster.measureFromNow();
    cluster.load(1_000, 2);
    cluster.assertAllServed();
    assertThat(onBeatMs).isLessThan(cluster.waitMs(0.5) + 10);
  }

  @Test
  void mostFinalizationsRideAndEveryOneThatIsShownIsTrue() {
    Cluster cluster = busy(4, 1);
    Cluster.Member victim = cluster.get(1);
    int liar = 0;
    cluster.load(200, 2);
    assertThat(count(victim, "finalizations_put_off")).isGreaterThan(25);

    List<Votes> shown = new ArrayList<>();
    cluster.loss =
        (from, to, message) -> {
          if (from == victim.index && message instanceof Message.Answer answer) {
            shown.addAll(answer.certificates());
          }
          if (from == liar
              && to == victim.index
              && message instanceof Vote(Votes vote)
              && vote.ballot().kind() == Ballot.Kind.FINALIZE) {
            Votes spoilt = Votes.single(vote.ballot(), liar, Bytes.wrap(new byte[Long.BYTES]));
            victim.core.after(0, () -> victim.consensus.onFrame(liar, new Vote(spoilt).toFrame()));
            return true;
          }
          return false;
        };
    for (int i = 0; i < 100; i++) {
      cluster.load(200, 0.02);
      victim.consensus.onFrame(2, Message.Ask.NEWS.toFrame());
    }
    cluster.assertAllServed();

    assertThat(count(victim, "peers_ignored")).isOne();
    assertThat(shown).isNotEmpty().allMatch(cluster.committee::verifies);
  }

  @Test
  void aForksEvidenceHoldsTheFinalizationThatWasRiding() {
    Cluster cluster = busy(4, 1);
    cluster.load(200, 1);
    Cluster.Member victim = cluster.get(1);
    long rides = count(victim, "finalizations_put_off");
    long height = victim.consensus.status().finalHeight();
    cluster.world.runUntil(() -> count(victim, "finalizations_put_off") > rides, SECOND);
    long view = cluster.at(victim.consensus.status().finalHeight()).view();
    assertThat(victim.consensus.status().finalHeight()).isGreaterThan(height);
    Ballot rival = new Ballot(Ballot.Kind.FINALIZE, view, Hash.ZERO);
    Hash statement = rival.statement(cluster.committee.domain());
    List<Bytes> all =
        IntStream.range(0, 4).mapToObj(it -> FakeSignatures.signer(it).vote(statement)).toList();
    Bytes sum = cluster.committee.scheme().add(all).orElseThrow();

    victim.consensus.onFrame(
        0, new Vote(new Votes(rival, BitSet.valueOf(new long[] {0b1111}), sum)).toFrame());

    assertThat(victim.forks.getFirst().certificates())
        .filteredOn(it -> it.ballot().number() == view)
        .hasSize(2)
        .allMatch(cluster.committee::verifies);
  }

  @Test
  void aLiarsWordForAnotherMakesNothingFinal() {
    Cluster cluster = busy(7, 1);
    cluster.load(200, 1);
    Cluster.Member victim = cluster.get(1);
    int liar = 2;
    int neighbour = 6;
    // The victim hears one vote fewer than a quorum, and the others hear none.
    cluster.loss =
        (from, to, message) -> {
          if (message instanceof Vote(Votes vote) && vote.ballot().kind() == Ballot.Kind.FINALIZE) {
            if (from == liar && to == victim.index) {
              Vote claim = new Vote(Votes.single(vote.ballot(), neighbour, vote.signature()));
              victim.core.after(0, () -> victim.consensus.onFrame(liar, claim.toFrame()));
            }
            return to != victim.index || from > 3;
          }
          return message instanceof Message.Appeal || message instanceof Message.Answer;
        };
    long height = cluster.height();
    cluster.load(200, 0.8);

    assertThat(cluster.height()).isLessThan(height + 3);
    assertThat(count(victim, "false_sums")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPowerCutEverywhereWhileFinalizationsRideLosesNothing(int seed) {
    Cluster cluster = busy(4, seed);
    for (int round = 0; round < 3; round++) {
      cluster.load(200, 1 + 0.017 * round * seed);
      long height = cluster.height();
      cluster.members.forEach(Cluster.Member::losePower);
      cluster.members.forEach(Cluster.Member::start);
      cluster.awaitReady();
      assertThat(cluster.members).allMatch(member -> member.executedHeight > height);
    }
    assertThat(cluster.members).allMatch(member -> count(member, "peers_ignored") == 0);
  }

  @Test
  void aLargeCutsShortSumsGoOnlyToThoseWhoAskAndToThoseWhoCannot() {
    Cluster cluster = new Cluster(1, 24, Tuning.STANDARD);
    int older = 4;
    Cluster.Member asker = cluster.get(9);
    cluster.understands = (peer, kind) -> peer != older || kind != Message.WantShort.TAG;
    cluster.awaitReady();
    Set<Integer> sentTo = new HashSet<>();
    Set<Ballot> proved = new HashSet<>();
    Consumer<Ballot> ask =
        ballot -> asker.consensus.shortCertificate(ballot).ifPresent(_ -> proved.add(ballot));
    Cluster.Loss watch =
        (from, to, message) -> {
          if (message instanceof Vote(Votes votes)
              && votes.ballot().kind() == Ballot.Kind.CHECKPOINT) {
            if (from == asker.index && votes.count() == 1) {
              asker.core.after(0, () -> ask.accept(votes.ballot()));
            } else if (ShortSums.isShort(votes, cluster.committee)
                && votes.count() < cluster.committee.quorum()) {
              sentTo.add(to);
              asker.core.after(5_000, () -> ask.accept(votes.ballot()));
            }
          }
          return false;
        };
    for (int step = 0; step < 150; step++) {
      cluster.loss = step < 75 ? null : watch;
      cluster.leader().submit(40_000);
      cluster.world.runFor(20_000);
    }

    assertThat(sentTo).containsExactlyInAnyOrder(older, asker.index);
    assertThat(proved).hasSizeGreaterThan(20);
  }

  @Test
  void aCrewsLaterMemberPassesOnNoForgeryAndBlamesItsSender() {
    Cluster cluster = new Cluster(1, 24, Tuning.STANDARD);
    cluster.awaitReady();
    int[] others = IntStream.range(0, 3).map(i -> (cluster.leader().index + 1 + i) % 24).toArray();
    Cluster.Member member = cluster.get(others[0]);
    var domain = cluster.committee.domain();
    Block sound = Block.sign(others[1], 1, new byte[1], domain, FakeSignatures.signer(others[1]));
    Block forged = Block.sign(others[2], 1, new byte[1], domain, FakeSignatures.signer(others[1]));
    Set<Block.Id> passedOn = new HashSet<>();
    cluster.isDropped =
        (from, message) -> {
          if (from == member.index && message instanceof Blocks blocks) {
            blocks.blocks().forEach(block -> passedOn.add(block.id()));
          }
          return false;
        };
    for (Block block : List.of(sound, forged)) {
      member.consensus.onFrame(block.lane(), new Blocks(Hop.TO_CREW, 2, List.of(block)).toFrame());
    }
    assertThat(count(member, "peers_ignored")).isZero();
    cluster.world.runFor(SECOND / 10);

    assertThat(passedOn).containsExactly(sound.id());
    assertThat(count(member, "peers_ignored")).isOne();
  }

  @Test
  void norDoesANeighboursForgedCopyMakeItDropTheSoundOne() {
    Cluster cluster = new Cluster(1, 24, Tuning.STANDARD);
    cluster.awaitReady();
    Cluster.Member member = cluster.get((cluster.leader().index + 1) % 24);
    int lane = (member.index + 1) % 24;
    int liar = (member.index + 4) % 24;
    var domain = cluster.committee.domain();
    Block sound = Block.sign(lane, 1, new byte[1], domain, FakeSignatures.signer(lane));
    Block forged = Block.sign(lane, 1, new byte[1], domain, FakeSignatures.signer(liar));

    member.consensus.onFrame(lane, new Blocks(Hop.TO_CREW, 2, List.of(sound)).toFrame());
    member.consensus.onFrame(liar, new Blocks(Hop.LAST, List.of(forged)).toFrame());
    cluster.world.runFor(SECOND / 10);

    assertThat(count(member, "bundles_stood_in_for")).isOne();
  }
}
