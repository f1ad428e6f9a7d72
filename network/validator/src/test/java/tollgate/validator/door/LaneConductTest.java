package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.protocol.Authorized;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Packed;
import tollgate.protocol.Purse;
import tollgate.protocol.Supply;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.state.Applied;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;
import tollgate.validator.metrics.Metrics;

class LaneConductTest {
  private final World world = new World(1);
  private final Host host = new Host(new FakeLoop(world), null, null, world.random());
  private final Lane lane =
      new Lane(
          host,
          new Lane.Place(0, 16, 1),
          new Executor(host.loop(), null, null, null),
          new Metrics(),
          null);

  @ParameterizedTest
  @EnumSource(Dropped.Reason.class)
  void nothingThatAClientCanSendGetsALaneHeldBack(Dropped.Reason reason) {
    Authorized entry = signed();
    Packed.Builder largest = new Packed.Builder(new byte[Deployment.BYTES_MAX], 50_000);
    Collections.nCopies(50_000, entry).forEach(it -> largest.add(it, 0, Deployment.BYTES_MAX, 0));
    CheckedBlock block = new CheckedBlock(9, largest.build(), 0);
    List<Dropped> dropped = Collections.nCopies(50_000, new Dropped(9, entry, reason));
    Hash none = Hash.ZERO;
    Checkpoint after =
        new Checkpoint(1, none, none, 0, none, none, 0, none, new Supply(0, 0, 0, 0));
    Applied applied = new Applied(after, List.of(), null, dropped, false);

    lane.onExecuted(
        new Executed(null, List.of(block), null, applied, null, null, new Executed.Times(0, 0, 0)));
    assertThat(lane.conduct().heldBack()).isEmpty();
  }

  @Test
  void oneInvalidEntryGetsALaneHeldBackForAWhile() {
    lane.onChecked(new CheckedBlock(1, Packed.NONE, 1));
    lane.onChecked(new CheckedBlock(2, Packed.NONE, 0));

    world.runFor(LaneConduct.HOLD_MICROS - 1);
    assertThat(lane.conduct().heldBack()).containsExactly(1);
    world.runFor(1);
    assertThat(lane.conduct().heldBack()).isEmpty();
  }

  private static Authorized signed() {
    Domain domain = new Domain(Hash.ZERO, 0);
    SigningKey key = new SigningKey(new byte[32]);
    Intent intent =
        Intent.builder(domain, Hash.ZERO, new Window(0, 1000), 0)
            .signer(key.publicKey())
            .purse(Purse.of(key.publicKey()))
            .build();
    Verdict<Authorized> verdict =
        Authorized.check(Deployment.unsigned(intent).signedBy(key), domain);
    return ((Verdict.Valid<Authorized>) verdict).value();
  }
}
