package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Inequalities that are tied together by their unknowns. */
final class Block {
  /** Rounding one unknown up may make another fractional, so it could go on for ever. */
  private static final int ROUNDINGS_MAX = 200;

  private static final double TOLERANCE = 1e-5;

  record Inequality(Cost notNegative, @Nullable Reason reason) {}

  private final List<Inequality> inequalities;
  private final Cost objective;

  /** The heaviest in the objective first, since those are the coefficients that others follow. */
  private final List<Integer> unknowns;

  Block(List<Inequality> inequalities, Cost objective) {
    this.inequalities = inequalities;
    this.objective = objective;
    Set<Integer> all = new TreeSet<>();
    inequalities.forEach(each -> all.addAll(each.notNegative().unknowns().keySet()));
    unknowns = new ArrayList<>(all);
    unknowns.sort(Comparator.comparingLong(it -> -objective.coefficient(it)));
  }

  /** Writes a small solution in whole numbers, by rounding up each fractional unknown in turn. */
  boolean solve(long[] values) {
    List<Cost> rows = new ArrayList<>(rows(Set.of()));
    for (int round = 0; round < ROUNDINGS_MAX; round++) {
      double[] point = relaxed(rows, objective).orElse(null);
      if (point == null) {
        return false;
      }
      int fractional = -1;
      for (int i = point.length - 1; i >= 0; i--) {
        long whole = (long) Math.ceil(point[i] - TOLERANCE);
        values[unknowns.get(i)] = whole;
        fractional = whole - point[i] > TOLERANCE ? unknowns.get(i) : fractional;
      }
      if (fractional < 0) {
        return true;
      }
      rows.add(Cost.unknown(fractional).minus(Cost.of(values[fractional])));
    }
    return false;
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
        ? Optional.of(new double[unknowns.size()])
        : Simplex.minimize(goal, rows, unknowns);
  }
}
