package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/**
 * Looks for a way to {@code retire()} that does not have in hand something which may be waiting.
 */
final class Retirements {
  private final Flow flow;
  private final Routes routes;
  private final Predicate<Proc.Receive> takes;
  private final @Nullable Route waitsOn;
  private final Set<Route> sent = new HashSet<>();
  private final Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private Retirements(
      Flow flow, Routes routes, Predicate<Proc.Receive> takes, @Nullable Route waitsOn) {
    this.flow = flow;
    this.routes = routes;
    this.takes = takes;
    this.waitsOn = waitsOn;
  }

  /**
   * Whether there is one.
   *
   * @param takes whether a receive's body has it in hand
   * @param waitsOn where it can be put back, if anywhere
   */
  static boolean mayComeFirst(
      Flow flow, Routes routes, Predicate<Proc.Receive> takes, @Nullable Route waitsOn) {
    return new Retirements(flow, routes, takes, waitsOn).retires(flow.draft.body(), false);
  }

  private boolean retires(Proc proc, boolean holdsIt) {
    if (!holdsIt && !seen.add(proc)) {
      return false;
    }
    return switch (proc) {
      case Proc.Retire _ -> !holdsIt;
      case Proc.Send send -> !holdsIt && wakes(routes.of(send));
      case Proc.Eval eval ->
          flow.quotes(eval.code()).stream()
              .anyMatch(quote -> !holdsIt && retires(quote.body().proc(), false));
      case Proc.Receive receive ->
          (receive.deadline() != null && retires(receive.deadline().otherwise(), holdsIt))
              || fires(receive, holdsIt && !receive.persistent());
      case Proc.Par(List<Proc> parts) when holdsIt -> {
        List<Proc> putting = parts.stream().filter(it -> mayPutBack(it, new HashSet<>())).toList();
        yield parts.stream()
            .anyMatch(it -> retires(it, putting.isEmpty() || putting.equals(List.of(it))));
      }
      default -> Terms.children(proc).stream().anyMatch(it -> retires(it, holdsIt));
    };
  }

  private boolean wakes(Route route) {
    return sent.add(route)
        && route.receives().stream().anyMatch(it -> isPrivateContract(it) && fires(it, false));
  }

  /** A private contract that only holders call runs with the pool in hand. */
  private boolean fires(Proc.Receive receive, boolean holdsIt) {
    if (isPrivateContract(receive) && !sent.contains(routes.of(receive.binds().getFirst()))) {
      return retires(receive.body().proc(), true);
    }
    return retires(receive.body().proc(), holdsIt || takes.test(receive));
  }

  private boolean isPrivateContract(Proc.Receive receive) {
    return receive.persistent()
        && receive.binds().size() == 1
        && routes.isClosed(routes.of(receive.binds().getFirst()));
  }

  /** Itself, or through what it sets off. Code that first takes one puts back only that. */
  private boolean mayPutBack(Proc proc, Set<Route> followed) {
    return switch (proc) {
      case Proc.Send send ->
          routes.of(send).equals(waitsOn)
              || (followed.add(routes.of(send))
                  && routes.of(send).receives().stream()
                      .filter(it -> flow.nesting().takers(it).stream().noneMatch(takes))
                      .anyMatch(it -> mayPutBack(it, followed)));
      case Proc.Receive receive when takes.test(receive) -> false;
      default -> Terms.children(proc).stream().anyMatch(it -> mayPutBack(it, followed));
    };
  }
}
