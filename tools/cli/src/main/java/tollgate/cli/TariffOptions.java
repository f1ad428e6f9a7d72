package tollgate.cli;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.kernel.Tariff;

/** The options that fix what a new ledger asks for the state that it keeps, and its limits. */
public final class TariffOptions {
  private static final int MIB = 1 << 20;

  @Option(
      names = "--deposit-price",
      paramLabel = "TOKENS",
      description = {
        "The deposit for each " + Tariff.UNIT_BYTES + " bytes kept. It can never change.",
        "Default: 1 with development purses, or else what makes a full ledger hold half the supply."
      })
  @Nullable Long price;

  @Option(
      names = "--capacity",
      paramLabel = "MIB",
      description = "The most state that the ledger keeps. Default: 262144, which is 256 GiB.")
  @Nullable Long capacityMib;

  @Option(
      names = "--cut-cores",
      paramLabel = "N",
      description = {
        "Size cuts for validators that each have N cores, from 1 to " + Tariff.CUT_CORES_MAX + ".",
        "It can never change. Default: 1."
      })
  @Nullable Integer cutCores;

  public Tariff orDevelopment() {
    return or(capacityBytes -> new Tariff(Tariff.DEVELOPMENT.tokensPerUnit(), capacityBytes));
  }

  /** The same for validators that have so many cores, unless cuts were sized by name. */
  public Tariff orDevelopment(int cores) {
    return cutCores != null
        ? orDevelopment()
        : orDevelopment().withCutCores(Math.clamp(cores, 1, Tariff.CUT_CORES_MAX));
  }

  /** The tariff asked for. {@code usual} gives the price for a capacity, if none was named. */
  public Tariff or(LongFunction<Tariff> usual) {
    if (cutCores == null) {
      return priced(usual);
    }
    Failure.checkRange("--cut-cores", cutCores, 1, Tariff.CUT_CORES_MAX);
    return priced(usual).withCutCores(cutCores);
  }

  private Tariff priced(LongFunction<Tariff> usual) {
    long capacityBytes = Tariff.CAPACITY_BYTES_DEFAULT;
    if (capacityMib != null) {
      Failure.checkRange("--capacity", capacityMib, 1, Tariff.CAPACITY_BYTES_MAX / MIB);
      capacityBytes = capacityMib * MIB;
    }
    if (price == null) {
      return usual.apply(capacityBytes);
    }
    Failure.checkRange("--deposit-price", price, 1, Tariff.TOKENS_PER_UNIT_MAX);
    return new Tariff(price, capacityBytes);
  }

  public boolean isGiven() {
    return price != null || capacityMib != null || cutCores != null;
  }
}
