package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.check.Hazards.Hazard;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/** Where a process makes a value that others can take past the limit on size. */
final class Sizes {
  static final String ADVICE =
      "Limit it where callers add to it, with a test such as `note.length() <= 1000` or `if (list.length() < 100)`. The limit is a literal, so beside a parameter write `list.length() < seats and list.length() < 100`. Or send or emit a long value by itself, not inside another. Or put that one send under `try { ... } else { ... }`, after taking any stack out of the collection with `let`. Or keep what callers add in one message for each entry, or in events.";

  private static final Set<Op> ADDING = EnumSet.of(Op.PUT, Op.INSERT, Op.CONCAT, Op.UNION);
  private static final Set<Op> WRAPPING =
      EnumSet.of(
          Op.LIST,
          Op.TUPLE,
          Op.SET,
          Op.MAP,
          Op.INTERPOLATE,
          Op.TO_TEXT,
          Op.TO_BYTE_ARRAY,
          Op.BYTES_TO_HEX,
          Op.BUNDLE,
          Op.BUNDLE_SEND,
          Op.BUNDLE_RECEIVE,
          Op.BUNDLE_NONE);
  static final Set<Kind> SMALL = EnumSet.of(Kind.NIL, Kind.BOOL, Kind.NAT, Kind.INT, Kind.ADDRESS);

  private final Flow flow;
  private final Entries entries;
  private final Hazards hazards;
  private final Origins origins;
  private final Numbers numbers;
  private final Weights weights;
  private final Triggers triggers;
  private final IdentityHashMap<Expr, List<Site>> built = new IdentityHashMap<>();

  /** The collections that calls can add to without end. */
  private final Set<Value> grown = new HashSet<>();

  Sizes(Flow flow, Entries entries, Hazards hazards, Origins origins, Triggers triggers) {
    this.triggers = triggers;
    this.flow = flow;
    this.entries = entries;
    this.hazards = hazards;
    this.origins = origins;
    this.numbers = new Numbers(flow, origins);
    this.weights = new Weights(flow, entries, origins, numbers);
    for (Proc proc : flow.procs) {
      for (Expr part : Terms.parts(proc)) {
        if (part instanceof Expr.Apply it && feedsItself(it) && addsWithCalls(new Site(it, proc))) {
          grown.addAll(flow.values(it));
        }
      }
    }
  }

  /** Whether the result may weigh more than any operand. A map's entries become pairs. */
  static boolean mayGrow(Flow flow, Expr.Apply apply) {
    Op op = flow.op(apply);
    return ADDING.contains(op)
        || WRAPPING.contains(op)
        || ((op == Op.TO_LIST || op == Op.TO_SET)
            && flow.mayBe(apply.operands().getFirst(), Kind.MAP));
  }

  /** Whether a term adds to a value, so that both operands decide if the sum fits. */
  static boolean adds(Flow flow, Expr term) {
    return term instanceof Expr.Apply apply && ADDING.contains(flow.op(apply));
  }

  /** With {@code countsAll}, any collection that feeds itself counts, whoever sets that off. */
  List<Hazard> of(Proc proc, boolean countsAll) {
    List<Hazard> found = new ArrayList<>();
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Apply apply
          && mayGrow(flow, apply)
          && !swapsAStack(new Site(apply, proc))) {
        addFor(
            apply.at(),
            new Site(apply, proc),
            apply.operands(),
            countsAll && feedsItself(apply) && !isLimited(new Site(apply, proc)),
            found);
        if (growsWithCalls(new Site(apply, proc))) {
          String how =
              "a value depends on the calls, and may grow until it is too large or too deep";
          found.add(new Hazard(apply.at(), apply, how));
        }
      } else if (part instanceof Expr.Quote quote) {
        addFor(quote.at(), new Site(quote, proc), capturesOf(quote), false, found);
      }
    }
    tooHeavy(proc).forEach(found::add);
    return found;
  }

  /** A map of nothing but stacks weighs the same with another under a key that it has. */
  private boolean swapsAStack(Site site) {
    return ((Expr.Apply) site.expr()).op() == Op.PUT
        && numbers.isTestedAgainst(site.operand(0), Op.CONTAINS, site.operand(1).expr())
        && flow.values(site.expr()).stream()
            .flatMap(it -> Store.items(it).stream())
            .allMatch(Value.Name.class::isInstance)
        // In a built program a stack's box is a name like any other, but a bundle weighs more.
        && Stream.of(Op.BUNDLE, Op.BUNDLE_SEND, Op.BUNDLE_RECEIVE, Op.BUNDLE_NONE)
            .noneMatch(flow::uses);
  }

  Stream<Hazard> tooHeavy(Proc proc) {
    return Terms.parts(proc).stream()
        .flatMap(
            it ->
                it instanceof Expr.Apply apply
                        && mayGrow(flow, apply)
                        && weights.mayBeTooHeavy(new Site(apply, proc))
                    ? Stream.of(
                        new Hazard(
                            apply.at(),
                            apply,
                            "the parts that calls bring may together be too large"))
                    : Stream.empty());
  }

  private void addFor(
      int at, Site term, List<Expr> operands, boolean isEndless, List<Hazard> found) {
    UnaryOperator<Expr> cause = operand -> adds(flow, term.expr()) ? term.expr() : operand;
    for (Expr operand : operands) {
      if (mayBeLarge(new Site(operand, term.proc()))) {
        String how = " comes from the caller, and may make this too large";
        found.add(new Hazard(at, cause.apply(operand), hazards.name(operand) + how));
      }
    }
    for (Expr operand : operands) {
      if (isEndless || !Collections.disjoint(contentsOf(operand), grown)) {
        String how = "calls can add to " + hazards.name(operand) + " until it is too large";
        found.add(new Hazard(at, cause.apply(operand), how));
      }
    }
  }

  /** Whether it builds on a value that each call can make from the last one, by any steps. */
  private boolean growsWithCalls(Site site) {
    return Stream.concat(Stream.of(site), parts(site).stream())
        .filter(it -> it.expr() instanceof Expr.Apply apply && mayGrow(flow, apply))
        .anyMatch(it -> parts(it).stream().anyMatch(it::isSameTerm) && addsWithCalls(it));
  }

  /** Whether others can set a term off, unless a test limits what it adds to a collection. */
  private boolean addsWithCalls(Site site) {
    return triggers.isForOthers(site.proc()) && !isLimited(site) && !isUndone(site);
  }

  /** Whether it sets a key that is deleted at once. */
  private boolean isUndone(Site site) {
    return site.expr() instanceof Expr.Apply put
        && put.op() == Op.PUT
        && Terms.parts(site.proc()).stream()
            .anyMatch(
                it ->
                    it instanceof Expr.Apply delete
                        && delete.op() == Op.DELETE
                        && site.isSameTerm(new Site(delete.operands().getFirst(), site.proc()))
                        && flow.nesting().isSame(delete.operands().get(1), put.operands().get(1)));
  }

  private boolean isLimited(Site site) {
    return adds(flow, site.expr()) && numbers.mostAdditions(site) >= 0;
  }

  /** The terms that a value's operands were made by, and theirs in turn, but for small ones. */
  private List<Site> parts(Site whole) {
    return built.computeIfAbsent(
        whole.expr(),
        _ ->
            origins.beneath(
                whole.operands(),
                it ->
                    !flow.values(it.expr()).stream()
                        .map(entries::kindOf)
                        .allMatch(SMALL::contains)));
  }

  /** Whether another deployment's text or collection may be in it, with no test of its length. */
  private boolean mayBeLarge(Site whole) {
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(List.of(whole)); !due.isEmpty(); ) {
      for (Site origin : origins.of(due.remove(), this::isBounded)) {
        if (!(origin.expr() instanceof Expr.Apply apply
            && (WRAPPING.contains(flow.op(apply))
                || apply.op() == Op.DELETE
                || isLimited(origin)))) {
          return true;
        }
        due.addAll(seen.add(apply) ? origins.contentsOf(origin) : List.of());
      }
    }
    return false;
  }

  private boolean isBounded(Site site) {
    List<Kind> others =
        contentsOf(site.expr()).stream()
            .filter(entries::isOthers)
            .map(entries::kindOf)
            .filter(it -> !SMALL.contains(it))
            .toList();
    return others.isEmpty() || weights.shortLength(site) >= 0;
  }

  /** Its values, and all that their collections and quotes hold. */
  private Set<Value> contentsOf(Expr expr) {
    List<Value> outer = new ArrayList<>(flow.within(List.of(expr)));
    for (Value value : List.copyOf(outer)) {
      outer.addAll(value instanceof Value.Code code ? code.contents : Set.of());
    }
    return Flow.closure(outer);
  }

  private static List<Expr> capturesOf(Expr.Quote quote) {
    Set<Integer> captures = new LinkedHashSet<>();
    Terms.forEachUse(quote.body().proc(), captures::add);
    Terms.forEachProc(
        quote.body().proc(),
        inner -> Terms.patterns(inner).forEach(it -> Terms.binders(it).forEach(captures::remove)));
    return captures.stream().<Expr>map(Expr.Var::new).toList();
  }

  /** Whether it adds to a collection that it may have made itself. */
  private boolean feedsItself(Expr.Apply apply) {
    Set<Value> made = flow.values(apply);
    return adds(flow, apply)
        && apply.operands().stream()
            .flatMap(it -> flow.values(it).stream())
            .anyMatch(it -> it instanceof Value.Collection && made.contains(it));
  }
}
