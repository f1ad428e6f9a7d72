package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hipparchus.exception.MathIllegalStateException;
import org.hipparchus.optim.MaxIter;
import org.hipparchus.optim.linear.LinearConstraint;
import org.hipparchus.optim.linear.LinearConstraintSet;
import org.hipparchus.optim.linear.LinearObjectiveFunction;
import org.hipparchus.optim.linear.NonNegativeConstraint;
import org.hipparchus.optim.linear.PivotSelectionRule;
import org.hipparchus.optim.linear.Relationship;
import org.hipparchus.optim.linear.SimplexSolver;

/**
 * The call to the solver. It is a class of its own so that a program with no cycle never loads it.
 */
final class Simplex {
  private static final int PIVOTS_MAX = 20_000;

  private Simplex() {}

  /** The point, with no negative coordinate, where no row is negative and the goal is least. */
  static Optional<double[]> minimize(Cost goal, List<Cost> rows, List<Integer> unknowns) {
    List<LinearConstraint> constraints = new ArrayList<>();
    for (Cost row : rows) {
      constraints.add(
          new LinearConstraint(dense(row, unknowns), Relationship.GEQ, (double) -row.constant()));
    }
    try {
      return Optional.of(
          new SimplexSolver()
              .optimize(
                  new LinearObjectiveFunction(dense(goal, unknowns), 0),
                  new LinearConstraintSet(constraints),
                  new NonNegativeConstraint(true),
                  PivotSelectionRule.BLAND,
                  new MaxIter(PIVOTS_MAX))
              .getPoint());
    } catch (MathIllegalStateException _) {
      return Optional.empty();
    }
  }

  private static double[] dense(Cost cost, List<Integer> unknowns) {
    return unknowns.stream().mapToDouble(it -> (double) cost.coefficient(it)).toArray();
  }
}
