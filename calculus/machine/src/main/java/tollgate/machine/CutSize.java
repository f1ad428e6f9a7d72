package tollgate.machine;

import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;

/**
 * What one cut may take in and do. Each core past the first adds half as much again: contracts run
 * on one thread, which more cores only relieve of other work.
 *
 * @param cores those that the network has promised of every validator
 */
public record CutSize(int cores) {
  public static final CutSize ONE_CORE = new CutSize(1);

  private static final Gate FOLLOWS_CORES = Gate.since(6);
  private static final int DEPLOYMENTS_MAX = 2048;

  /** A full cut, on a state that fits a validator's caches and on one that does not. */
  private static final long FULL_WARM_TICKS = 8_000_000;

  private static final long FULL_COLD_TICKS = 5_000_000;

  public static CutSize of(Edition edition, Tariff tariff) {
    return edition.has(FOLLOWS_CORES) ? new CutSize(tariff.cutCores()) : ONE_CORE;
  }

  /** How many deployments a cut accepts, less those of earlier cuts that are still prompt. */
  public int deploymentsMax() {
    return (int) scaled(DEPLOYMENTS_MAX);
  }

  /** A cut that has done so much starts no more deployments. */
  public long fullTicks(boolean isCold) {
    return scaled(isCold ? FULL_COLD_TICKS : FULL_WARM_TICKS);
  }

  private long scaled(long forOneCore) {
    return forOneCore * (1 + cores) / 2;
  }
}
