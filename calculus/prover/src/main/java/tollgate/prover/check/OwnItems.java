package tollgate.prover.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Lookups;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/**
 * Finds the channels that are a map's entry under a key where only the program's names are ever
 * put. The prover keeps a stack in a map so, and the flow does not tell a map's entries apart.
 */
final class OwnItems {
  private final Flow flow;
  private final Routes routes;
  private @Nullable Origins origins;

  OwnItems(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
  }

  boolean isOne(Expr channel, Proc user) {
    if (!(flow.nesting().resolve(channel) instanceof Expr.Apply get) || get.op() != Op.GET) {
      return false;
    }
    if (origins == null) {
      origins = new Origins(flow, routes);
    }
    Lookups.Found found = Lookups.of(flow, origins, new Origins.Site(get, user));
    List<Value> names =
        found.values().stream().flatMap(it -> flow.values(it.expr()).stream()).toList();
    return found.isAllSeen()
        && !found.mayBeMissing()
        && !names.isEmpty()
        && names.stream()
            .allMatch(it -> it instanceof Value.Name(int name) && !flow.isImport(name));
  }
}
