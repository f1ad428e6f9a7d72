package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Import;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.QueueLoad;

class QueueRoomTest {
  private static final Hash BUSY = Hash.ofText("a busy service");
  private static final Hash QUIET = Hash.ofText("a quiet service");
  private static final long LIGHT = 5_000;
  private static final long HEAVY = 1_800_000;
  private static final long LONG = 100 * QueueLoad.LONG_LINE_TICKS;
  private static final long MIB = 1 << 20;

  private final VerifiedProgram call =
      Prover.prove(
              "purse w\nimport service s from \"s.rho\"\natomic as w { s.m() }",
              Options.DEFAULT.withImports(
                  Imports.fromSources(_ -> "service \"s\" ends never { method m() { } }")))
          .orThrow()
          .program();

  private final World world = new World(1);
  private final QueueRoom room = new QueueRoom(new Clock(new FakeLoop(world)), 0, 4);

  @Test
  void longBeforeLanesAreHeldBackCallsToTheBusyServiceStopAndNoOthers() {
    queue(Map.of(0, MIB, 1, MIB, 2, MIB, 3, MIB));

    assertThat(denialOf(BUSY, LIGHT)).contains(Denial.LINE);
    assertThat(denialOf(QUIET, LIGHT)).isEmpty();
    assertThat(room.denialOf(List.of(), call, LIGHT, 1)).isEmpty();
  }

  @Test
  void paymentsInAnAssetStopBeforeTheyCanHoldUpTheLane() {
    String source = "param usd: Asset\npurse w\natomic as w { deposit(draw<usd>(w, 1), w) }";
    VerifiedProgram payment = Prover.prove(source, Options.DEFAULT).orThrow().program();
    queue(Map.of(0, MIB, 1, MIB, 2, MIB, 3, MIB));
    assertThat(room.denialOf(List.of(), payment, LIGHT, 1)).isEmpty();

    queue(Map.of(0, 2 * MIB, 1, 2 * MIB, 2, 2 * MIB, 3, MIB));
    assertThat(room.denialOf(List.of(), payment, LIGHT, 1)).contains(Denial.LINE);
    assertThat(room.denialOf(List.of(), call, LIGHT, 1)).isEmpty();
  }

  @Test
  void aLiarThatFillsALineShutsOutNoLightCallAndNotAllHeavyOnes() {
    queue(Map.of(3, 8 * MIB));
    room.onEntered(HEAVY, /* isOurs= */ true);
    assertThat(denialOf(BUSY, LIGHT)).isEmpty();
    assertThat(denialOf(BUSY, HEAVY)).contains(Denial.WORK);
    assertThat(denialOf(QUIET, HEAVY)).isEmpty();

    world.runFor(SECOND);
    assertThat(denialOf(BUSY, HEAVY)).isEmpty();
  }

  @Test
  void declaredWorkCountsOnlyWhereCutsHaveLatelyBeenFull() {
    room.onEntered(LONG, /* isOurs= */ true);
    assertThat(denialOf(QUIET, HEAVY)).isEmpty();
    queue(Map.of(1, 1L));
    assertThat(denialOf(QUIET, HEAVY)).contains(Denial.WORK);
  }

  private void queue(Map<Integer, Long> bytesByLane) {
    room.onCut(LONG, new QueueLoad(bytesByLane, Set.of(), LONG, Map.of(BUSY, LONG)));
  }

  private Optional<Denial> denialOf(Hash service, long ticks) {
    return room.denialOf(List.of(new Import(Hash.ZERO, "s", service)), call, ticks, 1);
  }
}
