package tollgate.machine.flow;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;

/** What is known of one body: a receive's, a quote's, a funding slot's or the root's. */
public final class Site {
  final List<Variable> captures;
  final List<Variable> channels = new ArrayList<>(1);
  final List<Expr> expectedCallers = new ArrayList<>(0);
  final BitSet refilled = new BitSet(0);

  /** Where it sends on the names of its own binds. */
  final List<Integer> refilledAt = new ArrayList<>(0);

  /**
   * The names that a body around it took a message from, and that it sends on, at once or later.
   */
  Set<Variable> owed = Set.of();

  boolean asksCaller;
  boolean passesCaller;
  boolean mayRetire;
  boolean isContract;
  boolean hasFields;
  boolean asksForNow;
  boolean fillsInElse;
  boolean holdsEntry;
  boolean maySupply;
  boolean isQuote;
  int at;

  /**
   * The nearest receive on a published name or in a {@link RootLoops root loop}, this one included,
   * with no quote in between.
   */
  @Nullable Site called;

  /** Whether 0.3.0 would have passed it over for {@code caller()}, and it reads none itself. */
  boolean isLateJoin;

  /** If it is the {@code else} of a receive, that receive. */
  @Nullable Site elseOf;

  private final @Nullable Site outer;

  Site(@Nullable Site outer, List<Variable> captures) {
    this.outer = outer;
    this.captures = captures;
    this.called = outer == null ? null : outer.called;
  }

  /** Whether it uses {@code caller()}. */
  public boolean asksCaller() {
    return asksCaller;
  }

  /** Whether it uses {@code caller()}, or calls a private name whose receiver needs that. */
  public boolean needsCaller() {
    return asksCaller || passesCaller;
  }

  /** Whether it is a receive on a published name. */
  public boolean isPublished() {
    return called == this;
  }

  /** Whether it is such a receive, or stands in one. */
  public boolean isInPublished() {
    return called != null;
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

  /** Whether its deadline is {@code now()}. */
  public boolean asksForNow() {
    return asksForNow;
  }

  /** Whether that is so, or it has one bind and its {@code else} at once sends on that name. */
  public boolean testsAbsence() {
    return asksForNow || fillsInElse;
  }

  /** Whether it waits until {@code now()} with a message in hand that such a receive tests for. */
  public boolean holdsEntry() {
    return holdsEntry;
  }

  /** Whether it or its {@code else} is one of the {@link Suppliers}. */
  public boolean maySupply() {
    return maySupply;
  }

  /** The slots of the captured names whose messages it has in hand, and may put back. */
  public IntStream owedSlots() {
    return IntStream.range(0, owed.isEmpty() ? 0 : captures.size())
        .filter(slot -> owed.contains(captures.get(slot)));
  }

  /** Returns whether that is new. */
  boolean owe(Variable name) {
    owed = owed.isEmpty() ? new HashSet<>() : owed;
    return owed.add(name);
  }

  /** Whether such a receive adds or puts back a bind's message at a place in the source. */
  public boolean isFilledByElseAt(int bind, int position) {
    return channels.get(bind).filledByElseAt.contains(position);
  }

  /** Whether one of its binds takes the program's state. */
  public boolean takesState(int bind) {
    Lock lock = channels.get(bind).lock;
    return lock != null && lock.holdsState();
  }

  /** The {@link Lock} that one of its binds is on, if it is on one. */
  public @Nullable Lock lockOf(int bind) {
    Lock lock = channels.get(bind).lock;
    return lock != null && lock.isInSight() ? lock : null;
  }

  /** Whether one of its binds is on a name that is only ever a channel, in a lock's scope. */
  public boolean isPrivateWithin(int bind, Lock lock, LongConsumer work) {
    Lock own = channels.get(bind).lock;
    return own != null && own.isPrivateWithin(lock, work);
  }

  /** The bodies that could send to such a bind without first taking that lock's message. */
  public Set<Site> sendersWithout(int bind, Lock lock, LongConsumer work) {
    return Objects.requireNonNull(channels.get(bind).lock).sendersWithout(lock, work);
  }

  /** Whether all of its binds are on names that the program made with {@code new}. */
  public boolean isOnNewNames() {
    return channels.stream().allMatch(channel -> channel.lock != null);
  }

  /** The receive whose call it serves, if it stands in a published one or a contract. */
  @Nullable Site entry() {
    Site site = called == null ? this : called;
    while (site != null && !site.isContract && !site.isPublished()) {
      site = site.outer;
    }
    return site;
  }

  boolean isRoot() {
    return outer == null;
  }

  Site outer() {
    return Objects.requireNonNull(outer, "the root is inside nothing");
  }

  /** The body around it, where an {@code else} counts as inside its receive. */
  Site enclosing() {
    return elseOf != null ? elseOf : outer();
  }

  /** Whether it sends on the name of one of its own binds, as code does that puts state back. */
  public boolean refills(int bind) {
    return refilled.get(bind);
  }
}
