package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;

/** Validator 0 leads and lies, at sizes that the simulator's liars do not reach. */
@Isolated("it measures the heap")
final class HostileTest {
  private final Cluster cluster = new Cluster(1, 16, Tuning.STANDARD);
  private final Signer liar = FakeSignatures.signer(0);
  private final Domain domain = cluster.committee.domain();
  private final Cluster.Member victim = cluster.get(4);

  @Test
  void aRequestAtTheLastHeightHaltsNoEmptyArchive() {
    tell(new Message.WantBlocks(List.of(new Message.Wanted(Long.MAX_VALUE, List.of()))));
    cluster.awaitReady();
  }

  @Test
  void aForwardedProposalCarriesOnlyItsOwnBlocks() {
    List<Block> blocks =
        IntStream.rangeClosed(1, 18)
            .mapToObj(i -> Block.sign(0, i, new byte[250_000], domain, liar))
            .toList();
    cluster.get(0).loop.kill();
    for (int view = 1; view <= 3; view++) {
      List<Block> part = blocks.subList(6 * view - 6, 6 * view);
      tell(proposal(view, part.stream().map(Block::id).toList(), List.of()));
      cluster.world.runFor(30_000);
      tell(new Message.Blocks(Message.Hop.LAST, part));
    }
    long before = cluster.bytesSent;
    tell(proposal(4, List.of(blocks.getFirst().id()), blocks).carrying(List.of(), blocks, true));
    assertThat(cluster.bytesSent - before).isBetween(2 * 250_000L, 2 * 251_000L);
  }

  /** Its owner sent it to the leader alone, and shares it once that leader has failed. */
  @Test
  void aSponsorPassesOnABlockThatItHadToFetchAndOnlyOnce() {
    Block block = Block.sign(8, 1, new byte[10], domain, FakeSignatures.signer(8));
    cluster.get(0).loop.kill();
    tell(proposal(1, List.of(block.id()), List.of()));
    cluster.world.runFor(30_000);
    tell(new Message.Blocks(Message.Hop.LAST, List.of(block)));
    List<Integer> handed = new ArrayList<>();
    cluster.loss =
        (from, to, message) ->
            from == victim.index
                && message instanceof Message.Blocks it
                && it.hop() == Message.Hop.TO_CREW
                && !handed.add(to);
    for (int i = 0; i < 2; i++) {
      byte[] frame = new Message.Blocks(Message.Hop.TO_SPONSOR, List.of(block)).toFrame();
      victim.consensus.onFrame(8, frame);
      cluster.world.runFor(50_000);
    }

    assertThat(handed).doesNotHaveDuplicates();
    assertThat(handed.stream().map(to -> to % 4)).contains(1, 2, 3);
  }

  @Test
  void aSkippedLeaderCannotFillMemoryWithCutsOrVotes() {
    cluster.awaitReady();
    cluster.get(0).loop.kill();
    cluster.world.runUntil(() -> victim.consensus.status().leader() != 0, 5 * SECOND);
    long before = heapBytes();
    for (int view = 1; view < 1024; view++) {
      Hash hash = Hash.ofText("" + view);
      tell(
          proposal(
              view,
              Collections.nCopies(Cut.BLOCKS_MAX, new Block.Id(0, view, 0, hash)),
              List.of()));
      for (int i = 0; i < 100; i++) {
        Ballot ballot = new Ballot(Ballot.Kind.FINALIZE, view, Hash.ofText("" + i));
        tell(new Message.Vote(Votes.single(ballot, 0, liar.vote(ballot.statement(domain)))));
      }
    }
    assertThat(heapBytes() - before).isLessThan(20 << 20);
    cluster.load(10, 1);
    cluster.assertAllServed();
  }

  @Test
  void smallRequestsEarnOnlyAShareOfLargeReplies() {
    Block block = Block.sign(0, 1, new byte[250_000], domain, liar);
    tell(new Message.Blocks(Message.Hop.LAST, List.of(block)));
    long before = cluster.bytesSent;
    for (int i = 0; i < 1_000; i++) {
      tell(new Message.WantBlocks(List.of(new Message.Wanted(1, List.of(block.id())))));
    }
    assertThat(cluster.bytesSent - before).isBetween(1L << 20, 33L << 20);
  }

  /** Liars in three groups make up ballots, and may take their sums back before any is checked. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void falseSumsThatARelayPassesOnCostItNoPeer(boolean areTakenBack) {
    cluster.get(0).loop.kill();
    tell(proposal(1, List.of(), List.of()));
    for (int i = 0; i < 20; i++) {
      Ballot ballot = new Ballot(Ballot.Kind.NOTARIZE, 1, Hash.ofText("" + i));
      List.of(0, 1, 2).forEach(it -> victim.consensus.onFrame(it, falseSum(it, ballot, 4)));
      if (areTakenBack) {
        victim.consensus.onFrame(0, falseSum(0, ballot, 2));
        cluster.world.runFor(10_000);
      }
    }
    cluster.world.runFor(SECOND);

    assertThat(cluster.get(8).consensus.status().counters())
        .containsKey("false_sums")
        .doesNotContainKey("peers_ignored");
  }

  @Test
  void norDoFalseVotesThatItSharesWithOtherRelays() {
    cluster.get(0).loop.kill();
    BitSet present = new BitSet();
    present.set(4, 6);
    tell(proposal(1, List.of(), List.of(), present));
    Cluster.Member other = cluster.get(5);
    List<Ballot> ballots =
        IntStream.range(0, 10)
            .mapToObj(i -> new Ballot(Ballot.Kind.NOTARIZE, 1, Hash.ofText("" + i)))
            .toList();
    Bytes forged = liar.vote(Ballot.checkpoint(1, Hash.ZERO).statement(domain));
    ballots.forEach(it -> tell(new Message.Vote(Votes.single(it, 0, forged))));
    cluster.world.runFor(SECOND / 3);
    for (Ballot ballot : ballots) {
      List.of(1, 2, 3).forEach(it -> other.consensus.onFrame(it, falseSum(it, ballot, 4)));
    }

    assertThat(other.consensus.status().counters()).containsEntry("peers_ignored", 3L);
  }

  private byte[] falseSum(int sender, Ballot ballot, int count) {
    BitSet voters = new BitSet();
    IntStream.range(0, count).forEach(i -> voters.set(sender + 4 * i));
    Votes sum = new Votes(ballot, voters, liar.vote(ballot.statement(domain)));
    return new Message.Vote(sum).toFrame();
  }

  @Test
  void aFalseSightingFrightensNoOne() {
    Ballot ballot = new Ballot(Ballot.Kind.NOTARIZE, 99, Hash.ZERO);
    Bytes forged = liar.vote(ballot.statement(domain));
    tell(new Message.Sighting(Votes.single(ballot, victim.index, forged)));
    assertThat(victim.consensus.status().standing()).isEqualTo(Standing.INTACT);
  }

  @Test
  void aTwinIsBelievedFromMorePeersThanCanLie() {
    cluster.awaitReady();
    for (int peer = 5; peer <= 10; peer++) {
      assertThat(victim.consensus.status().warnings().twins()).isEmpty();
      cluster.get(peer).consensus.onTwin(victim.index);
      cluster.world.runFor(SECOND / 2);
      assertThat(cluster.get(peer).consensus.status().warnings().twins()).containsExactly(4);
    }
    assertThat(victim.consensus.status().warnings().twins()).containsExactly(4);
    cluster.world.runFor(61 * SECOND);
    assertThat(victim.consensus.status().warnings().twins()).isEmpty();
  }

  @Test
  void aTwinIsKnownByItsVoteInACertificate() {
    cluster.awaitReady();
    Ballot ballot = new Ballot(Ballot.Kind.SKIP, victim.consensus.status().view() + 1, Hash.ZERO);
    BitSet voters = new BitSet();
    voters.set(0, cluster.committee.quorum());
    List<Bytes> votes =
        voters.stream()
            .mapToObj(i -> FakeSignatures.signer(i).vote(ballot.statement(domain)))
            .toList();
    tell(
        new Message.Vote(
            new Votes(ballot, voters, cluster.committee.scheme().add(votes).orElseThrow())));
    assertThat(victim.consensus.status().warnings().twins()).containsExactly(4);
    assertThat(victim.consensus.status().standing()).isEqualTo(Standing.LOST);
  }

  private Message.Proposal proposal(long view, List<Block.Id> named, List<Block> attached) {
    BitSet present = new BitSet();
    present.set(victim.index);
    return proposal(view, named, attached, present);
  }

  private Message.Proposal proposal(
      long view, List<Block.Id> named, List<Block> attached, BitSet present) {
    Cut.Link parent = Anchor.genesis(cluster.committee).cut().link();
    Cut cut = new Cut(new Cut.Content(view, parent, 1, 1, named, Hash.ZERO, present));
    return new Message.Proposal(
        cut, liar.sign(Message.Proposal.statement(cut, domain)), List.of(), attached, false);
  }

  private void tell(Message message) {
    victim.consensus.onFrame(0, message.toFrame());
  }

  private static long heapBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
