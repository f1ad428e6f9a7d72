package tollgate.machine;

import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;

/** What a deployment may be charged beyond its proved demand, which at present is nothing. */
public record Need(long feeMax, long depositMax) {
  public static Need of(Instance instance, Hash signer) {
    return new Need(0, 0);
  }
}
