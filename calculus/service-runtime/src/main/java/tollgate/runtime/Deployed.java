package tollgate.runtime;

import java.util.Objects;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.runtime.storage.OrderedMap;

/** A service in the ledger. */
public final class Deployed {
  private final Charter charter;
  private final VerifiedProgram program;
  private final OrderedMap state;

  Deployed(Charter charter, VerifiedProgram program, OrderedMap state) {
    this.charter = charter;
    this.program = program;
    this.state = state;
  }

  /** That of the deployment that made it, which an import pins. */
  public Hash id() {
    return charter.bindings().id();
  }

  /** Its {@code self()}. */
  public Hash address() {
    return charter.address();
  }

  public VerifiedProgram program() {
    return program;
  }

  /** What its signers signed. */
  public Bytes intent() {
    return charter.intent();
  }

  public Service service() {
    return Objects.requireNonNull(program.program().service());
  }

  /** From this time on it takes no call. */
  public long endMs() {
    byte[] moved = service().ending() == null ? null : state.get(Layout.END_KEY);
    return moved == null ? charter.latestMs() : new Decoder(moved).nat();
  }

  Charter charter() {
    return charter;
  }

  /** See {@link Layout}. */
  OrderedMap state() {
    return state;
  }
}
