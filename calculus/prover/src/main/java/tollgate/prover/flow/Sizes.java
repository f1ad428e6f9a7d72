package tollgate.prover.flow;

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
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Hazards.Hazard;
import tollgate.prover.flow.Origins.Site;

/** Where a process makes a value that others can take past the limit on size. */
final class Sizes {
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
  private static final Set<Kind> SMALL =
      EnumSet.of(Kind.NIL, Kind.BOOL, Kind.NAT, Kind.INT, Kind.ADDRESS);

  /** A text or byte array that a test keeps this short leaves room for the rest of a value. */
  private static final int SHORT_LENGTH_MAX = 1024;

  private final Flow flow;
  private final Entries entries;
  private final Hazards hazards;
  private final Origins origins;
  private final Numbers numbers;

  /** The collections that calls can add to without end. */
  private final Set<Value> grown = new HashSet<>();

  Sizes(Flow flow, Routes routes, Entries entries, Hazards hazards, Predicate<Site> addsWithCalls) {
    this.flow = flow;
    this.entries = entries;
    this.hazards = hazards;
    this.origins = new Origins(flow, routes);
    this.numbers = new Numbers(flow, origins);
    for (Proc proc : flow.procs) {
      for (Expr part : Terms.parts(proc)) {
        if (part instanceof Expr.Apply it
            && feedsItself(it)
            && addsWithCalls.test(new Site(it, proc))) {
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
      if (part instanceof Expr.Apply apply && mayGrow(flow, apply)) {
        addFor(
            apply.at(),
            new Site(apply, proc),
            apply.operands(),
            countsAll && feedsItself(apply),
            found);
      } else if (part instanceof Expr.Quote quote) {
        addFor(quote.at(), new Site(quote, proc), capturesOf(quote), false, found);
      }
    }
    return found;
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

  /** Whether another deployment's text or collection may be in it, with no test of its length. */
  private boolean mayBeLarge(Site whole) {
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(List.of(whole)); !due.isEmpty(); ) {
      for (Site origin : origins.of(due.remove(), this::isBounded)) {
        if (!(origin.expr() instanceof Expr.Apply apply && WRAPPING.contains(flow.op(apply)))) {
          return true;
        }
        for (int i = seen.add(apply) ? apply.operands().size() : 0; i > 0; i--) {
          due.add(origin.operand(i - 1));
        }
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
    return others.isEmpty()
        || (flow.values(site.expr()).stream()
                .map(entries::kindOf)
                .allMatch(it -> it == Kind.TEXT || it.isWithin(Kind.BYTES))
            && numbers.isAtMost(
                new Site(
                    new Expr.Apply(Position.NONE, Op.LENGTH, List.of(site.expr())), site.proc()),
                SHORT_LENGTH_MAX));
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
