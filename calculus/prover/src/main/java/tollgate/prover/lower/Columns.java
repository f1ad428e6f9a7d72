package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Pattern.Form;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/**
 * Rewrites {@code match (a, b) { (P, Q) => ... }} so that each pattern meets its own variable. The
 * checker knows nothing of the sizes inside a tuple, so a loop written that way would have no
 * bound.
 */
final class Columns {
  private Columns() {}

  /** A match with the same meaning. It is the same one unless the target is a row of variables. */
  static Proc.Match separate(Proc.Match match) {
    if (!(match.target() instanceof Expr.Apply row)
        || (row.op() != Op.TUPLE && row.op() != Op.LIST)
        || !row.operands().stream().allMatch(Expr.Var.class::isInstance)
        || !match.cases().stream().allMatch(each -> isRow(each.pattern(), row))) {
      return match;
    }
    List<Integer> tested = new ArrayList<>();
    for (int i = 0; i < row.operands().size(); i++) {
      int column = i;
      if (match.cases().stream().anyMatch(each -> !Terms.matchesAll(cell(each, column)))) {
        tested.add(column);
      }
    }
    // With one column to test, later cases also learn that it is not what earlier ones were.
    int only = tested.size() == 1 ? tested.getFirst() : -1;
    List<Proc.Case> cases = new ArrayList<>();
    for (Proc.Case each : match.cases()) {
      Pattern test = only < 0 ? withoutBinders(each.pattern()) : cell(each, only);
      cases.add(new Proc.Case(test, bindCells(match.at(), row.operands(), each, only)));
    }
    return new Proc.Match(match.at(), only < 0 ? row : row.operands().get(only), cases);
  }

  private static Proc bindCells(int at, List<Expr> columns, Proc.Case each, int bound) {
    Proc body = each.body();
    for (int i = 0; i < columns.size(); i++) {
      if (i != bound && binds(cell(each, i))) {
        body = new Proc.Match(at, columns.get(i), List.of(new Proc.Case(cell(each, i), body)));
      }
    }
    return body;
  }

  private static boolean isRow(Pattern pattern, Expr.Apply row) {
    return pattern instanceof Pattern.Wildcard
        || (pattern instanceof Pattern.Compound cells
            && cells.form() == (row.op() == Op.TUPLE ? Form.TUPLE : Form.LIST)
            && cells.rest() == null
            && cells.items().size() == row.operands().size());
  }

  private static Pattern cell(Proc.Case each, int column) {
    return each.pattern() instanceof Pattern.Compound cells
        ? cells.items().get(column)
        : Pattern.WILDCARD;
  }

  private static boolean binds(Pattern pattern) {
    return !Terms.binders(pattern).isEmpty();
  }

  private static Pattern withoutBinders(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Bind _ -> Pattern.WILDCARD;
      case Pattern.And both ->
          new Pattern.And(withoutBinders(both.left()), withoutBinders(both.right()));
      case Pattern.Compound it ->
          new Pattern.Compound(
              it.form(),
              it.items().stream().map(Columns::withoutBinders).toList(),
              it.rest() == null ? null : withoutBinders(it.rest()));
      default -> pattern;
    };
  }
}
