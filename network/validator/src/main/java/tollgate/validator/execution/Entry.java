package tollgate.validator.execution;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Authorized;

/**
 * A deployment whose signatures hold.
 *
 * @param attached its checked program, exactly when it carries the bytes
 * @param bytes the size of its encoding
 */
public record Entry(Authorized authorized, @Nullable VerifiedProgram attached, int bytes) {
  public Hash id() {
    return authorized.id();
  }
}
