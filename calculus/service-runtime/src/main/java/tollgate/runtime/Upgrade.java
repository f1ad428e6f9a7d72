package tollgate.runtime;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;

/**
 * New code for a service: in its state while the notice runs, and then in its charter.
 *
 * @param deployment the call that posted it
 * @param payer whose deposit it has, and until it is due, whose {@link Prices#UPGRADE_ENTRY}
 * @param methods the names of all methods so far. A timer keeps its method's place in this list
 */
public record Upgrade(
    Hash deployment, Hash program, long dueMs, Hash payer, long units, List<String> methods) {
  static Upgrade decode(Decoder in) {
    return new Upgrade(
        in.hash(),
        in.hash(),
        in.nat(),
        in.hash(),
        in.nat(),
        in.list(ServiceLimits.MEMBERS_MAX, next -> next.text(Limits.LABEL_BYTES_MAX)));
  }

  Encoder encode(Encoder out) {
    out.hash(deployment).hash(program).nat(dueMs).hash(payer).nat(units);
    return out.list(methods, (name, next) -> next.text(name));
  }

  long roomWhilePosted() {
    return units + Prices.UPGRADE_ENTRY.room();
  }
}
