package tollgate.validator.door;

import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;

/**
 * A client's bytes, read and hashed by the thread that received them, so that the loop need not.
 *
 * @param payer so far only a claim, and zero if the bytes are no deployment
 * @param isRetry whether its sender says that it has been turned away for want of room before
 */
public record Arrival(Bytes bytes, Verdict<Deployment> read, Hash payer, boolean isRetry) {
  public static Arrival of(byte[] bytes, boolean isRetry) {
    Verdict<Deployment> read = Deployment.read(bytes);
    Hash payer = read instanceof Verdict.Valid<Deployment>(var it) ? it.payer() : Hash.ZERO;
    return new Arrival(Bytes.wrap(bytes), read, payer, isRetry);
  }

  /** Zero if the bytes are no deployment. */
  Hash id() {
    return read instanceof Verdict.Valid<Deployment>(var it) ? it.id() : Hash.ZERO;
  }
}
