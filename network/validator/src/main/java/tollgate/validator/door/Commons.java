package tollgate.validator.door;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tollgate.validator.pace.Allowance;

/**
 * The whole network's budget for dear deployments, as this door sees it. Every door charges it for
 * the dear entries in every lane's blocks, as they arrive, so all see nearly the same.
 *
 * <p>A block takes time to arrive, and meanwhile every other door may spend the same budget. So a
 * door first waits for a random time, drawn so that what all doors together have let in starts
 * small and grows no faster than the news of it travels. This is how multicast protocols keep
 * receivers from all answering at once (Nonnenmacher and Biersack, 1999). The overshoot does not
 * depend on the number of doors, and a lone sender's wait grows with its logarithm.
 *
 * <p>Each standing has its own view, charged for everything but refilled at its own rate. A flood
 * in poor standing thus stops long before it has spent what the better ones may.
 */
final class Commons {
  /** What all doors together may be expected to let in before any has waited. */
  static final long OPENING_COST = 15_000;

  /** That expectation grows e-fold in this time, which is a little more than a block's journey. */
  static final long GROWTH_MICROS = 250_000;

  static final long BURST_SECONDS = 2;

  /** Old blocks come all at once to a validator that catches up, and must not close it for long. */
  static final long DEBT_MAX = 400_000;

  private final int otherLanes;
  private final List<Allowance> views;

  Commons(int lanes, long nowMicros) {
    this.otherLanes = lanes - 1;
    this.views =
        Stream.of(Standing.values())
            .map(Commons::costPerSecond)
            .map(rate -> new Allowance(rate, BURST_SECONDS * rate, nowMicros))
            .toList();
  }

  /** Six, three and one hundredths of every validator's core. */
  static int costPerSecond(Standing standing) {
    return switch (standing) {
      case PROVEN -> 60_000;
      case NEW -> 30_000;
      case DOUBTED -> 10_000;
    };
  }

  boolean isOpenTo(Standing standing, long nowMicros) {
    return views.get(standing.ordinal()).left(nowMicros) > 0;
  }

  void spend(long cost, long nowMicros) {
    views.forEach(view -> view.spendDownTo(-DEBT_MAX, cost, nowMicros));
  }

  /** How long the budget must stay open before a door lets in so much. */
  long drawWaitMicros(long cost, RandomGenerator random) {
    double ifAllDid = (double) cost * otherLanes / OPENING_COST;
    return (long) (GROWTH_MICROS * Math.log(Math.max(1, ifAllDid * random.nextDouble())));
  }
}
