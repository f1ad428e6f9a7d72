package tollgate.validator;

import java.util.function.Supplier;
import tollgate.protocol.Genesis;

/**
 * A genesis that is read only if the ledger must be built from it, since its list may be gigabytes.
 *
 * @param listedBalances how many it lists
 * @param reader runs on a worker
 */
public record GenesisSource(int listedBalances, Supplier<Genesis> reader) {
  public static GenesisSource of(Genesis genesis) {
    return new GenesisSource(genesis.balances().size(), () -> genesis);
  }
}
