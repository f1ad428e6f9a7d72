package tollgate.load.workload;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Planned;

/**
 * A planned deployment with all that it needs from earlier ones, ready for {@link Workload#sign}.
 *
 * @param atMs when it is to be sent, in milliseconds since 1970
 * @param callee the auction or lane that it calls, if any
 */
public record Order(Planned planned, long atMs, @Nullable Callee callee) {
  public record Callee(Hash publisher, Hash deployment) {}
}
