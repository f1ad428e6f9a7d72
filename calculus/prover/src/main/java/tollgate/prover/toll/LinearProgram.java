package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.prover.draft.Partition;

/** Inequalities over unknowns that are natural numbers. */
final class LinearProgram {
  /** How much more a token for each unit of a size counts than a token paid once. */
  static final long WEIGHT_OF_A_COEFFICIENT = 64;

  private final List<Block.Inequality> inequalities = new ArrayList<>();
  private int unknowns;
  private Cost objective = Cost.ZERO;

  Cost unknown(long weight) {
    Cost unknown = Cost.unknown(unknowns++);
    minimize(weight, unknown);
    return unknown;
  }

  void minimize(long weight, Cost cost) {
    objective = objective.plus(weight, new Cost(0, cost.unknowns()));
  }

  void require(Cost greater, Cost lesser, @Nullable Reason reason) {
    if (!greater.covers(lesser)) {
      inequalities.add(new Block.Inequality(greater.minus(lesser), reason));
    }
  }

  /** At least each of these, and at least 0. It is a new unknown only if none covers the others. */
  Cost max(List<Cost> costs) {
    List<Cost> highest = new ArrayList<>();
    for (Cost cost : costs) {
      if (!Cost.ZERO.covers(cost) && highest.stream().noneMatch(other -> other.covers(cost))) {
        highest.removeIf(cost::covers);
        highest.add(cost);
      }
    }
    if (highest.isEmpty() || (highest.size() == 1 && highest.getFirst().covers(Cost.ZERO))) {
      return highest.isEmpty() ? Cost.ZERO : highest.getFirst();
    }
    Cost max = unknown(1);
    highest.forEach(cost -> require(max, cost, null));
    return max;
  }

  /**
   * A small solution, unless there are conflicts.
   *
   * @param conflicts for each block with no solution, reasons that cannot all hold
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Outcome(long[] values, List<List<Reason>> conflicts) {}

  /** Loops that do not call each other share no unknown, and are solved apart. */
  Outcome solve() {
    Partition partition = new Partition();
    Map<Integer, Block.Inequality> firstUses = new HashMap<>();
    for (Block.Inequality each : inequalities) {
      for (int unknown : each.notNegative().unknowns().keySet()) {
        partition.unite(firstUses.computeIfAbsent(unknown, _ -> each), each);
      }
    }
    List<Block> blocks = new ArrayList<>();
    partition.groups(inequalities).forEach(group -> blocks.add(new Block(group, objective)));
    Outcome outcome = new Outcome(new long[unknowns], new ArrayList<>());
    for (Block block : blocks) {
      if (!block.solve(outcome.values())) {
        outcome.conflicts().add(block.conflict());
      }
    }
    return outcome;
  }
}
