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
 * @param work the ticks that it declares, likewise
 */
public record Entry(
    Authorized authorized, @Nullable VerifiedProgram attached, int bytes, long bound, long work) {

  public Entry(Authorized authorized, @Nullable VerifiedProgram attached, int bytes) {
    this(authorized, attached, bytes, 0, 0);
  }

  /**
   * The same, with its call's bound. The call can take a hundred times its bytes, and is let go.
   */
  public Entry with(Admitted call) {
    return new Entry(authorized, attached, bytes, call.bound(), call.call().work());
  }

  public Hash id() {
    return authorized.id();
  }
}
