package tollgate.validator.execution;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;

/**
 * A deployment whose signatures hold.
 *
 * @param attached its checked program, exactly when it carries the bytes
 * @param bytes the size of its encoding
 * @param bound the fuel that it reserves, or 0 if its program was unknown or does not fit it
 * @param admitted its call, which spares the ledger making it. No result depends on whether it is
 *     here
 */
public record Entry(
    Authorized authorized,
    @Nullable VerifiedProgram attached,
    int bytes,
    long bound,
    @Nullable Admitted admitted) {
  /** Decoded arguments can take twenty times their bytes, so longer ones do not wait decoded. */
  private static final int KEPT_ARGUMENT_BYTES_MAX = 512;

  public Entry(Authorized authorized, @Nullable VerifiedProgram attached, int bytes) {
    this(authorized, attached, bytes, 0, null);
  }

  /** The same, once its call has been made. */
  public Entry with(Admitted call) {
    int argumentBytes = authorized.deployment().intent().arguments().length();
    Admitted kept = argumentBytes <= KEPT_ARGUMENT_BYTES_MAX ? call : null;
    return new Entry(authorized, attached, bytes, call.bound(), kept);
  }

  public Hash id() {
    return authorized.id();
  }
}
