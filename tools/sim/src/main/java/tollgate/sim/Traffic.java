package tollgate.sim;

import java.util.List;
import tollgate.load.plan.Contracts;

/** The forms of the freight workload that a run sends. */
public enum Traffic {
  PLAIN,
  SERVICES,
  /** Both at once, each with a plan of its own. */
  BOTH,
  /** Both, to a network of rules 5 that is upgraded meanwhile. Services wait for the switch. */
  UPGRADE,
  /** Plain, with half of it through followers, which are harmed and lied to. */
  FOLLOWERS,
  /** Services, and beside them a {@link tollgate.sim.club.Club}. */
  CLUB;

  List<Contracts> contracts() {
    return switch (this) {
      case PLAIN, FOLLOWERS -> List.of(Contracts.PLAIN);
      case SERVICES, CLUB -> List.of(Contracts.SERVICES);
      case BOTH, UPGRADE -> List.of(Contracts.values());
    };
  }
}
