package tollgate.machine;

import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;

/**
 * What one cut may take in and do. Each core past the first adds half as much again: contracts run
 * on one thread, which more cores only relieve of other work.
 *
 * @param cores those that the network has promised of every validator
 */
public record CutSize(int cores, CutLimits.Size ofOneCore) {
  public static final CutSize ONE_CORE = new CutSize(1, CutLimits.STANDARD.size());

  private static final Gate FOLLOWS_CORES = Gate.since(6);

  public static CutSize of(Edition edition, Tariff tariff, CutLimits limits) {
    return new CutSize(edition.has(FOLLOWS_CORES) ? tariff.cutCores() : 1, limits.size());
  }

  /** How many deployments a cut accepts, less those of earlier cuts that are still prompt. */
  public int deploymentsMax() {
    return (int) scaled(ofOneCore.deployments());
  }

  /** A cut that has done so much starts no more deployments. */
  public long fullTicks(boolean isCold) {
    return scaled(isCold ? ofOneCore.coldTicks() : ofOneCore.warmTicks());
  }

  private long scaled(long forOneCore) {
    return forOneCore * (1 + cores) / 2;
  }
}
