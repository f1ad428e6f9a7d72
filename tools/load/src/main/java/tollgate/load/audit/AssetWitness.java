package tollgate.load.audit;

import java.io.IOException;
import tollgate.codec.Hash;
import tollgate.schema.Asset;

/**
 * A {@link Witness} that can be asked about assets. Each answer is of some height from the one
 * given.
 */
public interface AssetWitness {
  record Balance(long height, long amount) {}

  Balance balance(Hash asset, Hash purse, long minHeight) throws IOException;

  /** By its word. */
  Asset asset(Hash id, long minHeight) throws IOException;
}
