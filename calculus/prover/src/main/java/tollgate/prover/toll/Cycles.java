package tollgate.prover.toll;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tollgate.prover.flow.Route;

/**
 * The graph of who pays for whom. Its nodes are routes, contracts and quotes: a route's toll pays
 * for its contracts, and they and quotes pay tolls and run quotes. A funding slot starts afresh.
 */
final class Cycles {
  /** One way in which a node pays for another. */
  record Edge(Object to, int at) {}

  private final Map<Object, List<Edge>> edges = new LinkedHashMap<>();

  private final boolean countsAnswers;
  private final Set<Object> cyclic = new HashSet<>();

  /** Tarjan's numbering, and for each node the number of its component's root. */
  private final Map<Object, Integer> order = new HashMap<>();

  private final Map<Object, Integer> component = new HashMap<>();
  private final Deque<Object> open = new ArrayDeque<>();

  Cycles(Billing billing, boolean countsAnswers) {
    this.countsAnswers = countsAnswers;
    billing.activations.forEach(this::addEdges);
    for (Object node : edges.keySet()) {
      if (!order.containsKey(node)) {
        visit(node);
      }
    }
  }

  private void addEdges(Activation activation) {
    if (activation.kind == Activation.Kind.CONTRACT || countsAnswers) {
      activation.messages.forEach(
          it -> edges(it.route()).add(new Edge(activation.funder(), activation.at)));
    }
    List<Edge> out = edges(activation.funder());
    for (Charge.Payment payment : activation.payments) {
      if (payment instanceof Charge.Toll toll) {
        out.add(new Edge(toll.route(), toll.at()));
      }
    }
    for (Charge.Run run : activation.runs) {
      run.quotes().forEach(quote -> out.add(new Edge(quote, run.eval().at())));
    }
  }

  private List<Edge> edges(Object node) {
    return edges.computeIfAbsent(node, _ -> new ArrayList<>());
  }

  List<Edge> from(Object node) {
    return edges.getOrDefault(node, List.of());
  }

  private int visit(Object node) {
    int number = order.size();
    int lowest = number;
    order.put(node, number);
    open.push(node);
    for (Edge edge : from(node)) {
      Integer seen = order.get(edge.to());
      if (seen == null) {
        lowest = Math.min(lowest, visit(edge.to()));
      } else if (!component.containsKey(edge.to())) {
        lowest = Math.min(lowest, seen);
        cyclic.add(edge.to());
      }
    }
    if (lowest < number) {
      cyclic.add(node);
      return lowest;
    }
    while (!component.containsKey(node)) {
      component.put(open.pop(), number);
    }
    return lowest;
  }

  boolean isCyclic(Object node) {
    return cyclic.contains(node);
  }

  boolean shareCycle(Object one, Object other) {
    return isCyclic(one) && Objects.equals(component.get(one), component.get(other));
  }

  /** Whether a payment can lead to the same payment again. */
  boolean repeats(Activation payer, Charge.Payment payment) {
    return switch (payment) {
      case Charge.Toll toll -> shareCycle(payer.funder(), toll.route());
      case Charge.Reserve reserve -> repeats(reserve.continuation());
    };
  }

  boolean repeats(Activation activation) {
    return isCyclic(activation.funder())
        && (activation.payments.stream().anyMatch(payment -> repeats(activation, payment))
            || activation.runs.stream()
                .flatMap(run -> run.quotes().stream())
                .anyMatch(quote -> shareCycle(activation.funder(), quote)));
  }

  /** The shortest way from a contract or quote back to itself, through only some of the others. */
  List<Edge> shortest(Activation start, Set<Activation> allowed) {
    Map<Object, List<Edge>> paths = new HashMap<>();
    Deque<Object> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty() && !paths.containsKey(start)) {
      Object node = queue.remove();
      for (Edge edge : from(node)) {
        boolean isAllowed = edge.to() instanceof Route || allowed.contains(edge.to());
        if (isAllowed && !paths.containsKey(edge.to())) {
          List<Edge> path = new ArrayList<>(node == start ? List.of() : paths.get(node));
          path.add(edge);
          paths.put(edge.to(), path);
          queue.add(edge.to());
        }
      }
    }
    return paths.getOrDefault(start, List.of());
  }
}
