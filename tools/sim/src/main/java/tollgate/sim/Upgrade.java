package tollgate.sim;

import java.util.function.Consumer;
import tollgate.kernel.Tariff;
import tollgate.protocol.Checkpoint;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Member;
import tollgate.state.Rulebook;
import tollgate.validator.Settings;

/** Takes a network from the last rules without services to this release's. */
final class Upgrade {
  private static final Rulebook RULES = Rulebook.from(5, Tariff.DEVELOPMENT);

  /** So short that the switch often leaves some behind. */
  private static final long SWITCH_WAIT_MS = 2_000;

  private Upgrade() {}

  static Settings before(Settings settings) {
    return settings.withRulebook(Rulebook.of(RULES.first())).withSwitchWaitMs(SWITCH_WAIT_MS);
  }

  /** Gives each validator the release at a random moment, whatever has befallen it. */
  static void schedule(Cluster cluster, long withinMicros, Consumer<String> story) {
    for (Member member : cluster.members()) {
      cluster
          .world()
          .after(
              cluster.world().random().nextLong(withinMicros),
              () -> {
                story.accept("validator " + member.index() + " is upgraded");
                member.install(cluster.settings().withRulebook(RULES));
              });
    }
  }

  static boolean hasSwitched(Member member) {
    Checkpoint latest = member.validator().status().checkpoint();
    return latest != null && latest.rules() == RULES.newestVersion();
  }
}
