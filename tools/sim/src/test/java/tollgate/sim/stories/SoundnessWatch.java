package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.BitSet;
import java.util.List;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.Phase;
import tollgate.validator.Validator;
import tollgate.validator.metrics.Count;

/**
 * No honest validator may halt, or ignore or accuse an honest peer. One that is <i>sound</i>,
 * having been ready since its last harm was over, must also keep its ledger and the trust in its
 * disk.
 */
final class SoundnessWatch {
  /** Longer than any harm lasts. */
  private static final long HARM_MICROS = 10 * SECOND;

  private final EpochRig rig;
  private final BitSet liars;
  private final BitSet sound = new BitSet();
  private final long[] harmedUntilMicros;
  private int checks;

  SoundnessWatch(EpochRig rig, BitSet liars) {
    this.rig = rig;
    this.liars = liars;
    harmedUntilMicros = new long[rig.machines.size()];
  }

  /** How often a sound validator was looked at. */
  int checks() {
    return checks;
  }

  void onHarmed(Machine victim) {
    sound.clear(victim.key);
    harmedUntilMicros[victim.key] = rig.world.nowMicros() + HARM_MICROS;
  }

  void check() {
    rig.members().stream().filter(it -> it.isUp() && !liars.get(it.key)).forEach(this::check);
  }

  private void check(Machine machine) {
    Validator validator = machine.validator();
    String name = "machine " + machine.key + " in epoch " + machine.epoch();
    Status status = validator.status().consensus();
    assertThat(validator.phase()).as(name).isNotIn(Phase.FORKED, Phase.DRIFTED);
    assertThat(status == null ? List.<Integer>of() : status.ignored())
        .as("the seats that " + name + " ignores")
        .allMatch(seat -> liars.get(rig.keyOf(validator.committee(), seat)));
    if (liars.isEmpty()) {
      assertThat(validator.metrics().of(Count.BAD_SERVERS)).as(name).isZero();
    }
    if (sound.get(machine.key)) {
      checks++;
      assertThat(validator.phase()).as(name).isNotIn(Phase.RESTORING, Phase.STARTING);
      assertThat(status.standing()).as(name).isNotEqualTo(Standing.LOST);
    } else if (validator.isReady() && rig.world.nowMicros() > harmedUntilMicros[machine.key]) {
      sound.set(machine.key);
    }
  }
}
