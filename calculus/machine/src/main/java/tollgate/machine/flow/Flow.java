package tollgate.machine.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Node;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;

/** What one pass over a checked program finds, by the identity of its terms. */
public final class Flow {
  final IdentityHashMap<Node, Site> sites = new IdentityHashMap<>();
  final IdentityHashMap<Proc.Send, Variable> channels = new IdentityHashMap<>();
  final Set<Proc> boundToRetire = Collections.newSetFromMap(new IdentityHashMap<>());
  final Set<Proc.Split> givingRest = Collections.newSetFromMap(new IdentityHashMap<>());
  boolean quotesRetirement;

  private Flow() {}

  public static Flow of(Program program) {
    Flow flow = new Flow();
    Tracer.trace(program, flow);
    return flow;
  }

  public Site site(Proc.Receive receive) {
    return Objects.requireNonNull(sites.get(receive), "not a receive of this program");
  }

  /** Who chose the name that a send goes to. */
  public Origin originOfName(Proc.Send send) {
    return Objects.requireNonNull(channels.get(send), "not a send of this program").origin();
  }

  /** Whether an activation that has come to this term retires on every path that has no fault. */
  public boolean isBoundToRetire(Proc proc) {
    return boundToRetire.contains(proc);
  }

  /** Whether a quote can retire the program, so that a way to do so may lie in any value. */
  public boolean quotesRetirement() {
    return quotesRetirement;
  }

  /** Whether a split keeps its part and gives away the rest. Most do the opposite. */
  public boolean givesRest(Proc.Split split) {
    return givingRest.contains(split);
  }
}
