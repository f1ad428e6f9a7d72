package tollgate.prover.turns;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Formula.Operator;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Formulas;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/** What each send of a draft carries, and when, as quantities; and what it stands under. */
final class Survey {
  /** An argument that passes through more contracts than this is not followed. */
  private static final int ROUNDS_MAX = 4;

  /** Longer formulas are left alone. A chain of {@code let}s could double one at each link. */
  private static final int NODES_MAX = Limits.FORMULA_NODES_MAX;

  /** A bind, as the code under it sees it. */
  static final class Taking {
    final Route route;
    final Proc.Receive receive;
    final Proc.Bind bind;
    final Atom.Clock clock;

    private Taking(Route route, Proc.Receive receive, Proc.Bind bind, Atom.Clock clock) {
      this.route = route;
      this.receive = receive;
      this.bind = bind;
      this.clock = clock;
    }

    /** Whether it runs when its one message arrives, so that its clock is that message's time. */
    boolean isCall() {
      return receive.persistent() && receive.binds().size() == 1;
    }
  }

  /** A branch of an {@code if} or a {@code split}, which is taken only if a margin is 1 or more. */
  static final class Guard {
    final Proc choice;
    final int branch;
    final int at;
    final Quantity margin;
    final Place place;

    private Guard(Proc choice, int branch, int at, Quantity margin, Place place) {
      this.choice = choice;
      this.branch = branch;
      this.at = at;
      this.margin = margin;
      this.place = place;
    }
  }

  /**
   * What encloses some code, the innermost last.
   *
   * @param takings since the nearest contract, that one included
   * @param guards likewise
   */
  record Place(List<Taking> takings, List<Guard> guards, Atom.Clock clock) {
    Place under(List<Guard> more) {
      return new Place(takings, Stream.concat(guards.stream(), more.stream()).toList(), clock);
    }

    @Nullable Taking nearest(Route route) {
      return takings.reversed().stream()
          .filter(it -> it.route.equals(route))
          .findFirst()
          .orElse(null);
    }

    boolean isUnderContract() {
      return !takings.isEmpty() && takings.getFirst().receive.persistent();
    }
  }

  /** A send, whose message arrives no earlier than {@code time}. */
  record Sending(
      Proc.Send send, Route route, List<@Nullable Quantity> fields, Quantity time, Place place) {}

  private record Cell(Route route, int field) {}

  final List<Sending> sendings = new ArrayList<>();
  final List<Taking> takings = new ArrayList<>();
  final List<Guard> guards = new ArrayList<>();
  private final Flow flow;
  private final Routes routes;
  private final Draft draft;
  private final Map<Integer, Quantity> values = new HashMap<>();

  /** The fields that hold one fixed value in every message. */
  private final Map<Cell, Quantity> invariants = new HashMap<>();

  /** Formulas are only described here, so that those which no countdown needs cost nothing. */
  Survey(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.draft = flow.draft();
    walk();
    for (int round = 1; round < ROUNDS_MAX && findInvariants(); round++) {
      walk();
    }
  }

  List<Sending> on(Route route) {
    return sendings.stream().filter(it -> it.route().equals(route)).toList();
  }

  /** Whether every use of a route is in sight: it is private, and no quote has one. */
  boolean seesAllOf(Route route) {
    return routes.isClosed(route)
        && !routes.mayPrint(route)
        && on(route).size() == route.sends().size()
        && takings.stream().filter(it -> it.route.equals(route)).count() == route.binds().size();
  }

  boolean isNatural(Quantity quantity) {
    return quantity.constant() >= 0
        && quantity.terms().entrySet().stream()
            .allMatch(
                term ->
                    term.getValue() > 0
                        && term.getKey() instanceof Atom.Fixed(Formula.Input input)
                        && draft.variables().declared(draft.inputs().get(input.index()))
                            == Sort.Basic.NAT);
  }

  private boolean findInvariants() {
    int before = invariants.size();
    for (Route route : routes.all()) {
      for (int field = 0; field < route.arity() && seesAllOf(route); field++) {
        Set<@Nullable Quantity> sent = new HashSet<>();
        for (Sending sending : on(route)) {
          Taking taking = sending.place().nearest(route);
          Quantity value = sending.fields().get(field);
          if (taking == null || !Quantity.of(new Atom.Field(taking, field)).equals(value)) {
            sent.add(value);
          }
        }
        Quantity only = sent.size() == 1 ? sent.iterator().next() : null;
        if (only != null && only.isFixed()) {
          invariants.put(new Cell(route, field), only);
        }
      }
    }
    return invariants.size() > before;
  }

  private void walk() {
    List.of(sendings, takings, guards).forEach(List::clear);
    values.clear();
    for (int index = 0; index < draft.inputs().size(); index++) {
      values.put(draft.inputs().get(index), Quantity.of(new Formula.Input(index)));
    }
    draft.draws().forEach(draw -> define(draw.variable(), drawn(draw.amount())));
    walk(draft.body(), new Place(List.of(), List.of(), new Atom.Clock(Quantity.START)));
  }

  private static @Nullable Quantity drawn(@Nullable Amount amount) {
    if (!(amount instanceof Amount.Money(Linear form))) {
      return amount instanceof Amount.Sum sum ? Quantity.of(sum) : null;
    }
    Quantity total = Quantity.of(form.constant());
    for (Linear.Term term : form.terms()) {
      total = total.plus(term.coefficient(), Quantity.of(new Formula.Input(term.measure().high())));
    }
    return total;
  }

  private void define(int variable, @Nullable Quantity value) {
    if (value != null) {
      values.put(variable, value);
    }
  }

  private void walk(Proc proc, Place place) {
    switch (proc) {
      case Proc.Send send -> {
        List<@Nullable Quantity> fields = new ArrayList<>();
        send.arguments().forEach(it -> fields.add(value(it, place)));
        sendings.add(
            new Sending(send, routes.of(send), fields, arrival(send.timeMs(), place), place));
      }
      case Proc.Receive receive -> receive(receive, place);
      case Proc.If choice -> {
        branch(choice, 0, choice.at(), margins(choice.condition(), true, place), place);
        branch(choice, 1, choice.at(), margins(choice.condition(), false, place), place);
      }
      case Proc.Match match -> {
        Quantity target = value(match.target(), place);
        for (Proc.Case each : match.cases()) {
          Terms.wholeBinders(each.pattern()).forEach(variable -> define(variable, target));
          walk(each.body(), place);
        }
      }
      case Proc.Split split -> {
        Quantity whole = value(split.stack(), place);
        Quantity part = value(split.amount(), place);
        Quantity rest = whole == null || part == null ? null : whole.minus(part);
        define(split.slot(), part);
        define(split.slot() + 1, rest);
        branch(split, 0, split.at(), rest == null ? List.of() : List.of(rest.plus(1)), place);
        values.remove(split.slot());
        define(split.slot(), whole);
        walk(split.tooFew(), place);
      }
      default -> Terms.children(proc).forEach(child -> walk(child, place));
    }
  }

  private void branch(Proc choice, int branch, int at, List<Quantity> margins, Place place) {
    List<Guard> shown =
        margins.stream().map(it -> new Guard(choice, branch, at, it, place)).toList();
    guards.addAll(shown);
    walk(Terms.children(choice).get(branch), place.under(shown));
  }

  private void receive(Proc.Receive receive, Place outer) {
    boolean repeats = receive.persistent();
    Atom.Clock clock = new Atom.Clock(repeats ? Quantity.START : Quantity.of(outer.clock()));
    List<Taking> taken = new ArrayList<>(repeats ? List.of() : outer.takings());
    for (Proc.Bind bind : receive.binds()) {
      Taking taking = new Taking(routes.of(bind), receive, bind, clock);
      takings.add(taking);
      taken.add(taking);
      for (int i = 0; i < bind.patterns().size(); i++) {
        Quantity field =
            invariants.getOrDefault(
                new Cell(taking.route, i), Quantity.of(new Atom.Field(taking, i)));
        Terms.wholeBinders(bind.patterns().get(i)).forEach(variable -> define(variable, field));
      }
    }
    walk(receive.body().proc(), new Place(taken, repeats ? List.of() : outer.guards(), clock));
    Proc.Deadline deadline = receive.deadline();
    if (deadline != null) {
      Atom.Clock late = new Atom.Clock(arrival(deadline.timeMs(), outer));
      walk(deadline.otherwise(), new Place(outer.takings(), outer.guards(), late));
    }
  }

  private Quantity arrival(@Nullable Expr timeMs, Place place) {
    Quantity time = timeMs == null ? null : value(timeMs, place);
    return time == null ? Quantity.of(place.clock()) : time;
  }

  /** The quantities that are 1 or more if a condition has this truth. */
  private List<Quantity> margins(Expr condition, boolean holds, Place place) {
    if (!(condition instanceof Expr.Apply(int _, Op op, List<Expr> operands))) {
      return List.of();
    }
    if (op == Op.NOT) {
      return margins(operands.getFirst(), !holds, place);
    }
    if (op == (holds ? Op.AND : Op.OR)) {
      return operands.stream().flatMap(it -> margins(it, holds, place).stream()).toList();
    }
    boolean isLess = op == Op.LESS || op == Op.LESS_OR_EQUAL;
    boolean isStrict = op == Op.LESS || op == Op.GREATER;
    if (!isLess && !isStrict && op != Op.GREATER_OR_EQUAL) {
      return List.of();
    }
    Quantity low = value(operands.get(isLess == holds ? 0 : 1), place);
    Quantity high = value(operands.get(isLess == holds ? 1 : 0), place);
    boolean areInts = operands.stream().anyMatch(flow::isInt);
    return low == null || high == null || !areInts
        ? List.of()
        : List.of(high.minus(low).plus(isStrict == holds ? 0 : 1));
  }

  /** An expression's size, should it not fault: an Int's value, a length or a stack's count. */
  private @Nullable Quantity value(Expr expr, Place place) {
    return switch (expr) {
      case Expr.Const(Data data) -> Quantity.of(data.size());
      case Expr.Var variable -> values.get(variable.slot());
      case Expr.Apply apply -> value(flow.op(apply), apply.operands(), place);
      case Expr.Matches _, Expr.Quote _ -> null;
    };
  }

  private @Nullable Quantity value(Op op, List<Expr> operands, Place place) {
    Operator operator = op == Op.STACK_JOIN ? Operator.ADD : Formulas.operator(op);
    if (operator != null) {
      Quantity left = value(operands.get(0), place);
      Quantity right = value(operands.get(1), place);
      return left == null || right == null ? null : combine(operator, left, right);
    }
    return switch (op) {
      case NOW -> Quantity.of(place.clock());
      case STACK_EMPTY -> Quantity.ZERO;
      case LENGTH, STACK_COUNT, STACK_REHOME -> value(operands.getFirst(), place);
      default -> null;
    };
  }

  static @Nullable Quantity combine(Operator operator, Quantity left, Quantity right) {
    if (operator == Operator.ADD || operator == Operator.SUBTRACT) {
      return left.plus(operator == Operator.ADD ? 1 : -1, right);
    }
    if (operator == Operator.MULTIPLY && (left.isConstant() || right.isConstant())) {
      return left.isConstant()
          ? Quantity.ZERO.plus(left.constant(), right)
          : Quantity.ZERO.plus(right.constant(), left);
    }
    if (!left.isFixed() || !right.isFixed()) {
      return null;
    }
    Formula formula = new Formula.Binary(operator, left.formula(), right.formula());
    return formula.nodes() > NODES_MAX ? null : Quantity.of(formula);
  }
}
