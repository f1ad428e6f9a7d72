package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.consensus.Status;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.sim.stories.EpochRig.Machine;

/**
 * A lying leader's one false vote makes an epoch's last cut, and several more, final at two of
 * four. They have no certificate to show the third, so they must go on ordering, though those cuts
 * will never run.
 */
final class RiderAtHandoverTest {
  private final EpochRig rig = new EpochRig(1, 4);

  @Test
  void theOthersHandOverWithoutTheLiar() {
    rig.members().forEach(it -> it.loop().setJobMicros(RiderAtHandoverTest::busyMicros));
    rig.world.runFor(3 * SECOND);
    Machine liar = rig.at(statusOf(rig.at(0)).leader());
    Machine third = rig.at((liar.key + 1) % 4);
    List<Machine> two = List.of(rig.at((liar.key + 2) % 4), rig.at((liar.key + 3) % 4));
    // An open checkpoint is what the finalization waits to ride with.
    liar.mouth = frame -> votesFor(Ballot.Kind.CHECKPOINT, frame) ? List.of() : List.of(frame);
    third.mouth = liar.mouth;
    rig.world.runFor(SECOND / 4);
    // It votes to skip a view above the last finalization, and so can finalize none in this term.
    rig.cutOff.set(third.key);
    third.mouth = List::of;
    long falseView = statusOf(liar).view() + 8;
    List<Votes> told = new ArrayList<>();
    liar.mouth =
        frame ->
            switch (LyingLeaderTest.read(frame)) {
              case Message.Vote(Votes vote) when vote.count() == 1 -> {
                Ballot ballot = vote.ballot();
                if (ballot.kind() == Ballot.Kind.FINALIZE && ballot.number() == falseView) {
                  told.add(falsified(ballot, liar));
                  yield List.of(new Message.Vote(told.getLast()).toFrame());
                }
                yield ballot.kind() == Ballot.Kind.NOTARIZE ? List.of(frame) : List.of();
              }
              case Message.Proposal _, Message.Blocks _ -> List.of(frame);
              default -> List.of();
            };

    rig.propose(two.getFirst().key, rig.change(List.of(3, 2, 1, 0)));
    rig.await("the false vote is cast", () -> !told.isEmpty());
    liar.loop().kill();
    rig.world.runFor(3 * SECOND);
    assertThat(two)
        .allMatch(it -> statusOf(it).finalHeight() >= it.validator().executedHeight() + 4)
        .noneMatch(Machine::hasSeenTheEnd);

    rig.cutOff.clear(third.key);
    rig.awaitEpoch(1);
    rig.audit();
  }

  private static boolean votesFor(Ballot.Kind kind, byte[] frame) {
    return LyingLeaderTest.read(frame) instanceof Message.Vote it
        && it.votes().ballot().kind() == kind;
  }

  private static long busyMicros(Loop.Worker by) {
    return by == Loop.Worker.EXECUTE ? 25_000 : 1_000;
  }

  private static Votes falsified(Ballot ballot, Machine voter) {
    return Votes.single(ballot, voter.key, FakeSignatures.signer(voter.key).vote(Hash.ZERO));
  }

  private static Status statusOf(Machine machine) {
    return Objects.requireNonNull(machine.validator().status().consensus());
  }
}
