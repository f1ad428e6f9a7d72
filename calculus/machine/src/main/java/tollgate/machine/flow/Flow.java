package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Node;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;

/** What one pass over a checked program finds, by the identity of its terms. */
public final class Flow {
  final IdentityHashMap<Node, Site> sites = new IdentityHashMap<>();
  final IdentityHashMap<Proc.Send, Variable> channels = new IdentityHashMap<>();
  final Set<Proc> boundToRetire = Collections.newSetFromMap(new IdentityHashMap<>());
  final Set<Proc.Split> givingRest = Collections.newSetFromMap(new IdentityHashMap<>());
  final Set<Expr> outerCallers = Collections.newSetFromMap(new IdentityHashMap<>(0));
  final IdentityHashMap<Proc.Send, Site> recursions = new IdentityHashMap<>(0);
  final List<Site> askingPrivately = new ArrayList<>(0);
  final IdentityHashMap<Node, Site> starts = new IdentityHashMap<>(0);
  final Set<Integer> supplyingAt = new HashSet<>(0);
  final Set<Integer> timersAt = new HashSet<>(0);
  final LateJoins lateJoins;
  final Set<Node> rootLoops;
  private final boolean isUpgradable;
  private final boolean importsUpgradable;
  Outlets outlets = new Outlets(Outlets.Reach.NONE, Outlets.Reach.NONE);
  int callerReads;
  boolean hasWidestSend;
  boolean quotesRetirement;
  boolean joinsStacks;
  boolean splitsStacks;

  private Flow(Program program, Set<Node> rootLoops) {
    this.lateJoins = new LateJoins(program.source());
    this.rootLoops = rootLoops;
    Header header = program.header();
    this.isUpgradable = header.publications().stream().anyMatch(it -> it.type().isUpgradable());
    this.importsUpgradable = header.imports().stream().anyMatch(it -> it.type().isUpgradable());
  }

  public static Flow of(Program program) {
    Flow flow = trace(program, Collections.emptySet());
    Set<Node> rootLoops = flow.askingPrivately.isEmpty() ? Set.of() : RootLoops.in(flow);
    return rootLoops.isEmpty() ? flow : trace(program, rootLoops);
  }

  private static Flow trace(Program program, Set<Node> rootLoops) {
    Flow flow = new Flow(program, rootLoops);
    Tracer.trace(program, flow);
    flow.recursions.values().removeIf(site -> !site.asksCaller);
    flow.markEntries();
    return flow;
  }

  /** A call from no one must be turned away where it comes in, before it has taken any state. */
  private void markEntries() {
    Set<Lock> seen = new HashSet<>();
    for (Deque<Site> due = new ArrayDeque<>(askingPrivately); !due.isEmpty(); ) {
      for (Variable channel : due.remove().channels) {
        Lock lock = channel.lock;
        if (lock != null && seen.add(lock)) {
          lock.callers().stream()
              .map(Site::entry)
              .filter(Objects::nonNull)
              .forEach(
                  entry -> {
                    entry.passesCaller = true;
                    due.add(entry);
                  });
        }
      }
    }
  }

  public Site site(Proc.Receive receive) {
    return Objects.requireNonNull(sites.get(receive), "not a receive of this program");
  }

  /** Whether a quote or a funding slot is one of the {@link Suppliers}. */
  public boolean maySupply(Node start) {
    Site site = starts.get(start);
    return site != null && site.maySupply;
  }

  /** The same for the send at a place in the source. */
  public boolean maySupplyAt(int position) {
    return supplyingAt.contains(position);
  }

  /** Whether the send at a place in the source is a timer. */
  public boolean isTimerAt(int position) {
    return timersAt.contains(position);
  }

  /** Whether it publishes a name that a later version can take over. */
  public boolean isUpgradable() {
    return isUpgradable;
  }

  /** Whether it may be a version: an upgrade imports the name that it takes over. */
  public boolean mayBeAVersion() {
    return isUpgradable || importsUpgradable;
  }

  /** Whether it also sends a message as wide as the one that names a successor. */
  public boolean isUpgrade() {
    return importsUpgradable && hasWidestSend;
  }

  /** Whether it is a first version or an upgrade. */
  public boolean sharesNames() {
    return isUpgradable || isUpgrade();
  }

  public Outlets outlets() {
    return outlets;
  }

  /** Who chose the name that a send goes to. */
  public Origin originOfName(Proc.Send send) {
    return Objects.requireNonNull(channels.get(send), "not a send of this program").origin();
  }

  /** Whether a send goes to a name that the program made with {@code new}. */
  public boolean isOnNewName(Proc.Send send) {
    return Objects.requireNonNull(channels.get(send), "not a send of this program").lock != null;
  }

  /** Whether a send puts the program's state in place, and so is no call. */
  public boolean sendsState(Proc.Send send) {
    Lock lock = Objects.requireNonNull(channels.get(send), "not a send of this program").lock;
    return lock != null && lock.holdsState();
  }

  /** Whether a receive on a published name, which asks for its caller, sends on that name. */
  public boolean isRecursion(Proc.Send send) {
    return recursions.containsKey(send);
  }

  /** Whether any body needs a caller that its own messages would not show. */
  public boolean followsCallers() {
    return !askingPrivately.isEmpty() || !outerCallers.isEmpty() || !recursions.isEmpty();
  }

  /**
   * Whether a term was written as {@code caller()} inside a published receive, and release 0.3.0
   * gave it another receive's.
   */
  public boolean standsForOuterCaller(Expr expr) {
    return !outerCallers.isEmpty() && outerCallers.contains(expr);
  }

  /** Whether the program would mean something else without the source text that it carries. */
  public boolean restsOnSource() {
    return lateJoins.restsOnSource;
  }

  /** Whether an activation that has come to this term retires on every path that has no fault. */
  public boolean isBoundToRetire(Proc proc) {
    return boundToRetire.contains(proc);
  }

  /** Whether a quote can retire the program, so that a way to do so may lie in any value. */
  public boolean quotesRetirement() {
    return quotesRetirement;
  }

  /** Whether it could join several parties' tokens, and split them again. */
  public boolean hasPools() {
    return joinsStacks && splitsStacks;
  }

  /** Whether a split keeps its part and gives away the rest. Most do the opposite. */
  public boolean givesRest(Proc.Split split) {
    return givingRest.contains(split);
  }
}
