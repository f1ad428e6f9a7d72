package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Ballot;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Disk;

final class FormatsTest {
  private static final Path VECTORS = Path.of(System.getProperty("tollgate.root"), "vectors");
  private static final Block BLOCK = block(new byte[] {1, 2, 3});
  private static final Cut CUT = cut(List.of(BLOCK.id()));
  private static final List<Votes> VOTES =
      List.of(
          Votes.single(new Ballot(Ballot.Kind.FINALIZE, 9, CUT.hash()), 3, Bytes.ofText("sum")));
  private static final Message.Nomination NOMINATION =
      Message.Nomination.of(7, 2, VOTES.getFirst());
  private static final List<Message> MESSAGES =
      List.of(
          new Message.Blocks(Message.Hop.TO_SPONSOR, List.of(BLOCK)),
          new Message.Proposal(CUT, Bytes.ofText("signature"), VOTES, List.of(BLOCK), true),
          new Message.Vote(VOTES.getFirst()),
          new Message.Appeal(VOTES, VOTES, 1000),
          new Message.Presence(BitSet.valueOf(new long[] {5})),
          new Message.Decline(7),
          new Message.Ask(-1, true),
          new Message.Answer(-1, Standing.INTACT, VOTES, 1000),
          new Message.WantCuts(CUT.link(), 4),
          new Message.Cuts(List.of(CUT), 2),
          new Message.WantBlocks(List.of(new Message.Wanted(5, CUT.blocks()))),
          new Message.Sighting(VOTES.getFirst()),
          new Message.Twin(),
          new Message.Reach(5),
          new Message.Objection(3, 7, Bytes.ofText("signature")),
          NOMINATION,
          new Message.Proposal(CUT, Bytes.ofText("signature"), VOTES, List.of(), true, NOMINATION),
          new Message.Lag(5),
          new Message.Unwilling(),
          new Message.Blocks(Message.Hop.TO_CREW, 4, List.of(BLOCK)),
          new Message.WantShort(Ballot.checkpoint(5, Hash.ZERO)));

  private static Block block(byte[] payload) {
    return Block.sign(1, 2, payload, new Domain(Hash.ZERO, 0), FakeSignatures.signer(1));
  }

  private static Cut cut(List<Block.Id> blocks) {
    return new Cut(
        new Cut.Content(9, new Cut.Link(8, Hash.ZERO), 5, 1000, blocks, Hash.ZERO, new BitSet()));
  }

  @Test
  void messagesArePinned() throws IOException {
    Stream<Bytes> frames = MESSAGES.stream().map(message -> Bytes.wrap(message.toFrame()));
    List<String> hex = frames.map(Bytes::toString).toList();
    assertThat(Files.readAllLines(VECTORS.resolve("consensus-frames.txt"))).isEqualTo(hex);
    for (Message message : MESSAGES) {
      assertThat(Message.fromFrame(message.toFrame()).toFrame()).isEqualTo(message.toFrame());
    }
  }

  /** The vector is the disk of a committee of one, which had ordered two payloads by height 15. */
  @Test
  void aDiskOfTheFirstReleaseOpensWhole() throws IOException {
    Cluster cluster = new Cluster(1, 1, Tuning.STANDARD);
    Cluster.Member member = cluster.get(0);
    member.wipe();
    for (String line : Files.readAllLines(VECTORS.resolve("consensus-disk-v1.txt"))) {
      String[] fields = line.split(" ", -1);
      try (Disk.File file = member.disk.open(fields[0])) {
        file.append(Bytes.fromHex(fields[1]).array());
      }
    }
    member.start();
    cluster.world.runFor(Cluster.SECOND);
    assertThat(member.consensus.status().standing()).isEqualTo(Standing.INTACT);
    assertThat(member.executedHeight).isBetween(14L, 15L);
    cluster.awaitReady();
  }

  @Test
  void aCutOverItsLimitIsRefusedBeforeAnyBlockIsFetched() {
    Block.Id largest = block(new byte[Block.SURE_PAYLOAD_BYTES]).id();
    Message fits = new Message.Cuts(List.of(cut(Collections.nCopies(7, largest))), 0);
    Message tooLarge = new Message.Cuts(List.of(cut(Collections.nCopies(8, largest))), 0);
    assertThat(Message.fromFrame(fits.toFrame())).isInstanceOf(Message.Cuts.class);
    assertThatThrownBy(() -> Message.fromFrame(tooLarge.toFrame()))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void garbledFramesFromOneValidatorHaltNoOne() {
    Cluster cluster = new Cluster(1, 16, Tuning.STANDARD);
    cluster.awaitReady();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 30; round++) {
      for (Cluster.Member member : cluster.members.subList(0, 15)) {
        for (int i = 0; i < 50; i++) {
          byte[] frame = MESSAGES.get(random.nextInt(MESSAGES.size())).toFrame();
          frame[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(8));
          member.consensus.onFrame(15, frame);
        }
      }
      cluster.load(2, 2);
    }
    cluster.get(15).loop.kill();
    cluster.assertAllServed();
  }
}
