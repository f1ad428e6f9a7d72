package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.consensus.Block;
import tollgate.consensus.Message;
import tollgate.crypto.FakeSignatures;

/** A block that only looks like a change of committee would empty the cuts that follow it. */
class FalseChangesTest {
  private static final byte CHANGE_KIND = 3;

  private final Rig rig = Rig.worldwide(3, 7);
  private final int leader = rig.leader();
  private final int liar = (leader + 1) % 7;

  @Test
  void anHonestLeaderProposesNone() {
    List<Block.Id> proposed = new ArrayList<>();
    rig.cluster
        .conditions()
        .add(
            (_, _, frame) -> {
              if (LyingLeaderTest.read(frame) instanceof Message.Proposal it) {
                proposed.addAll(it.cut().blocks());
              }
              return 0;
            });
    rig.member(liar).corrupt((_, frame) -> List.of(withFalseChanges(frame)));

    // The lane is held back at its first, and that lapses.
    rig.payFor(40);

    assertThat(proposed).isNotEmpty().noneMatch(id -> id.lane() == liar);
  }

  private byte[] withFalseChanges(byte[] frame) {
    return LyingLeaderTest.read(frame) instanceof Message.Blocks it
        ? new Message.Blocks(it.hop(), it.place(), it.blocks().stream().map(this::falsify).toList())
            .toFrame()
        : frame;
  }

  private Block falsify(Block block) {
    return Block.sign(
        liar,
        block.id().sequence(),
        new byte[] {CHANGE_KIND},
        rig.committee.domain(),
        FakeSignatures.signer(liar));
  }
}
