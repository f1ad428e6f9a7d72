package tollgate.machine.flow;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;

/** What is known of one body: a receive's, a quote's, a funding slot's or the root's. */
public final class Site {
  final List<Variable> captures;
  final List<Variable> channels = new ArrayList<>(1);
  final List<Expr> expectedCallers = new ArrayList<>(0);
  final BitSet refilled = new BitSet(0);
  boolean asksCaller;
  boolean mayRetire;
  boolean isContract;
  boolean hasFields;
  private final @Nullable Site outer;

  Site(@Nullable Site outer, List<Variable> captures) {
    this.outer = outer;
    this.captures = captures;
  }

  /** Whether it uses {@code caller()}. */
  public boolean asksCaller() {
    return asksCaller;
  }

  /** What it compares its caller with: its captures, literals, and {@code deployer()}. */
  public List<Expr> expectedCallers() {
    return expectedCallers;
  }

  /** Whether {@code retire()} stands anywhere in it, in the bodies inside it too. */
  public boolean mayRetire() {
    return mayRetire;
  }

  /**
   * Whether a fault here may only mean that this call was wrong or early. That is so if it looks at
   * an earlier caller, or is in a contract that takes fields or serves anyone.
   */
  public boolean mayBeRetried() {
    boolean isInContract = false;
    boolean picksItsCaller = false;
    for (Site site = this; site != null; site = site.outer) {
      if (site.isContract && site.hasFields) {
        return true;
      }
      isInContract |= site.isContract;
      picksItsCaller |= !site.expectedCallers.isEmpty();
    }
    return (isInContract && !picksItsCaller)
        || captures.stream().anyMatch(captured -> captured.callerOf != null);
  }

  /** Whether one of its binds is on a {@link Lock}. */
  public boolean takesLock(int bind) {
    Lock lock = channels.get(bind).lock;
    return lock != null && lock.holds();
  }

  boolean isRoot() {
    return outer == null;
  }

  boolean isRootsContract() {
    return isContract && outer != null && outer.isRoot();
  }

  /** Whether it sends on the name of one of its own binds, as code does that puts state back. */
  public boolean refills(int bind) {
    return refilled.get(bind);
  }
}
