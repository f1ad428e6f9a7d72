package tollgate.validator;

import java.util.function.Supplier;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;

/**
 * A genesis that is read only if the ledger must be built from it, since its list may be gigabytes.
 *
 * @param purses how many it funds, development purses included
 * @param reader runs on a worker
 */
public record GenesisSource(int purses, Supplier<Genesis> reader) {
  public static GenesisSource of(Genesis genesis) {
    DevelopmentPurses development = genesis.development();
    return new GenesisSource(
        genesis.balances().size() + (development == null ? 0 : development.size()), () -> genesis);
  }
}
