package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.syntax.Operator;
import tollgate.syntax.Proc.Binary;
import tollgate.syntax.Proc.Case;
import tollgate.syntax.Proc.Declaration;
import tollgate.syntax.Proc.If;
import tollgate.syntax.Proc.Let;
import tollgate.syntax.Proc.Match;
import tollgate.syntax.Proc.Var;

/**
 * Lowers {@code if}, {@code match} and {@code let}. In an unrolled contract, constants choose their
 * branch.
 */
final class Matches {
  /** Copies of branches inside copied branches multiply. */
  private static final int NESTED_MAX = 32;

  private final Lowering lowering;
  private int nested;

  Matches(Lowering lowering) {
    this.lowering = lowering;
  }

  Proc match(Match match, Scope scope) {
    return match(
        at(match), lowering.expressions.lower(match.target(), scope), match.cases(), scope);
  }

  Proc conditional(If branch, Scope scope) {
    if (lowering.rewrites.nestsTests()
        && nested < NESTED_MAX
        && branch.condition() instanceof Binary test
        && isConnective(test.operator())) {
      return nested(branch, test, scope);
    }
    Expr condition = lowering.expressions.lower(branch.condition(), scope);
    if (scope.isUnrolling() && condition instanceof Expr.Const(Data.Bool(boolean holds))) {
      return lowering.processes.lower(holds ? branch.then() : branch.otherwise(), scope);
    }
    return new Proc.If(
        at(branch),
        condition,
        lowering.processes.lower(branch.then(), scope),
        lowering.processes.lower(branch.otherwise(), scope));
  }

  private static boolean isConnective(Operator operator) {
    return Set.of(Operator.AND, Operator.SHORT_AND, Operator.OR, Operator.SHORT_OR)
        .contains(operator);
  }

  /** One {@code if} for each side of an {@code and} or an {@code or}, which copies a branch. */
  private Proc nested(If branch, Binary test, Scope scope) {
    nested++;
    If second = new If(branch.at(), test.right(), branch.then(), branch.otherwise());
    boolean isBoth = test.operator() == Operator.AND || test.operator() == Operator.SHORT_AND;
    return conditional(
        new If(
            branch.at(),
            test.left(),
            isBoth ? second : branch.then(),
            isBoth ? branch.otherwise() : second),
        scope);
  }

  private Proc match(int at, Expr target, List<Case> cases, Scope scope) {
    List<Proc.Case> lowered = new ArrayList<>();
    for (Case each : cases) {
      int first = lowering.variables.count();
      Patterns patterns = new Patterns(lowering, scope);
      Pattern pattern = patterns.lower(each.pattern());
      int end = lowering.variables.count();
      Map<Integer, Data> known = new HashMap<>();
      Constants.Outcome outcome =
          scope.isUnrolling() && target instanceof Expr.Const constant
              ? Constants.match(pattern, constant.value(), known)
              : Constants.Outcome.UNKNOWN;
      if (outcome != Constants.Outcome.FAILS) {
        Proc body = lowering.processes.lower(each.body(), patterns.extend(scope, known));
        lowered.add(new Proc.Case(pattern, lowering.withHoisted(first, end, body)));
      }
      if (outcome == Constants.Outcome.MATCHES) {
        break;
      }
    }
    return lowered.isEmpty() ? Proc.NIL : Columns.separate(new Proc.Match(at, target, lowered));
  }

  /** Each pattern is a match of one case, except that a variable may simply name a known value. */
  Proc let(Let let, Scope outer) {
    Scope scope = outer;
    List<UnaryOperator<Proc>> matches = new ArrayList<>();
    for (Declaration declaration : let.declarations()) {
      List<tollgate.syntax.Proc> formals = new ArrayList<>();
      declaration.formals().patterns().forEach(formal -> formals.add(formal.proc()));
      List<Expr> values = letValues(at(let), declaration, outer);
      if (declaration.formals().rest() != null) {
        formals.add(declaration.formals().rest());
      }
      for (int i = 0; i < formals.size(); i++) {
        scope = bind(formals.get(i), values.get(i), outer, scope, matches);
      }
    }
    Proc result = lowering.processes.lower(let.body(), scope);
    for (UnaryOperator<Proc> match : matches.reversed()) {
      result = match.apply(result);
    }
    return result;
  }

  private List<Expr> letValues(int at, Declaration declaration, Scope scope) {
    List<Expr> values = lowering.expressions.lowerAll(declaration.values(), scope);
    int count = declaration.formals().patterns().size();
    if (declaration.formals().rest() != null && values.size() >= count) {
      List<Expr> rest = values.subList(count, values.size());
      Expr list = Constants.fold(at, Op.LIST, List.copyOf(rest));
      rest.clear();
      values.add(list);
    } else if (values.size() != count) {
      throw invalid(
          at, "this `let` has " + count + " patterns for " + values.size() + " values", "");
    }
    return values;
  }

  private Scope bind(
      tollgate.syntax.Proc formal,
      Expr value,
      Scope outer,
      Scope scope,
      List<UnaryOperator<Proc>> matches) {
    if (formal instanceof Var name
        && (value instanceof Expr.Var || value instanceof Expr.Const(Data.Int _))) {
      return scope.with(name.name(), new Binding.Value(value), at(name));
    }
    int first = lowering.variables.count();
    Patterns patterns = new Patterns(lowering, outer);
    Pattern pattern = patterns.lower(formal);
    if (pattern instanceof Pattern.Bind whole) {
      lowering.amounts.define(whole.slot(), value);
    }
    int end = lowering.variables.count();
    matches.add(
        body -> {
          Proc.Case only = new Proc.Case(pattern, lowering.withHoisted(first, end, body));
          return new Proc.Match(at(formal), value, List.of(only));
        });
    return patterns.extend(scope, Map.of());
  }
}
