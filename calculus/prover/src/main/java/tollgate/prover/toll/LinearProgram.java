package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Inequalities over unknowns that are natural numbers. */
final class LinearProgram {
  /** How much more a token for each unit of a size counts than a token paid once. */
  static final long WEIGHT_OF_A_COEFFICIENT = 64;

  /** Rounding one unknown up may make another fractional, so it could go on for ever. */
  private static final int ROUNDINGS_MAX = 200;

  private static final double TOLERANCE = 1e-5;

  private record Inequality(Cost notNegative, @Nullable Reason reason) {}

  private final List<Inequality> inequalities = new ArrayList<>();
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
      inequalities.add(new Inequality(greater.minus(lesser), reason));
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

  /** A small solution in whole numbers. Each fractional unknown in turn is rounded up. */
  Optional<long[]> solve() {
    List<Cost> rows = new ArrayList<>(rows(Set.of()));
    for (int round = 0; round < ROUNDINGS_MAX; round++) {
      double[] point = relaxed(rows, objective).orElse(null);
      if (point == null) {
        break;
      }
      long[] whole = new long[unknowns];
      int fractional = -1;
      for (int i = unknowns - 1; i >= 0; i--) {
        whole[i] = (long) Math.ceil(point[i] - TOLERANCE);
        boolean isHeavier = fractional < 0 || weight(i) >= weight(fractional);
        fractional = whole[i] - point[i] > TOLERANCE && isHeavier ? i : fractional;
      }
      if (fractional < 0) {
        return Optional.of(whole);
      }
      rows.add(Cost.unknown(fractional).minus(Cost.of(whole[fractional])));
    }
    return Optional.empty();
  }

  private long weight(int unknown) {
    return objective.unknowns().getOrDefault(unknown, 0L);
  }

  /**
   * Reasons whose inequalities cannot all hold, and of which none can be spared. Where there is a
   * choice it keeps the bodies, since a cycle that never ends is the deeper cause.
   */
  List<Reason> conflict() {
    Set<Reason> all = new LinkedHashSet<>();
    inequalities.stream().filter(it -> it.reason() != null).forEach(it -> all.add(it.reason()));
    List<Reason> candidates = new ArrayList<>(all).reversed();
    candidates.sort(Comparator.comparing(reason -> reason instanceof Reason.Body));
    Set<Reason> spared = new LinkedHashSet<>();
    spare(candidates, spared);
    all.removeAll(spared);
    return List.copyOf(all);
  }

  /** Tries to do without all of the candidates, then without each half. */
  private void spare(List<Reason> candidates, Set<Reason> spared) {
    spared.addAll(candidates);
    if (relaxed(rows(spared), Cost.ZERO).isPresent()) {
      candidates.forEach(spared::remove);
      if (candidates.size() > 1) {
        spare(candidates.subList(0, candidates.size() / 2), spared);
        spare(candidates.subList(candidates.size() / 2, candidates.size()), spared);
      }
    }
  }

  private List<Cost> rows(Set<Reason> spared) {
    return inequalities.stream()
        .filter(it -> it.reason() == null || !spared.contains(it.reason()))
        .map(Inequality::notNegative)
        .toList();
  }

  private Optional<double[]> relaxed(List<Cost> rows, Cost goal) {
    if (rows.stream().anyMatch(row -> row.unknowns().isEmpty() && row.constant() < 0)) {
      return Optional.empty();
    }
    return rows.isEmpty()
        ? Optional.of(new double[unknowns])
        : Simplex.minimize(goal, rows, unknowns);
  }
}
