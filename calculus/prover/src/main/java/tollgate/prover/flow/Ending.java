package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/**
 * Whether a program comes to an end by itself, whatever others do, and so sends its tokens home.
 */
final class Ending {
  /** A longer chain of messages to a {@code retire()} is not followed. */
  private static final int LINKS_MAX = 12;

  private final Flow flow;
  private final Routes routes;

  /** The sends and receives that the root is sure to make. */
  private final Set<Proc> certain = identitySet();

  /** The receives that are known to lead to a {@code retire()} once they fire. */
  private final Set<Proc> retiring = identitySet();

  Ending(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    addCertain(flow.draft.body());
  }

  boolean isSure() {
    return isOverInOneRun()
        || (flow.procs.stream().anyMatch(Proc.Retire.class::isInstance) && retires());
  }

  /** What is left on names that never escaped a run goes home when the run ends. */
  private boolean isOverInOneRun() {
    return routes.all().stream().allMatch(routes::isClosed) && !flow.hasTimers();
  }

  /**
   * Every loop of contracts ends, so one retires unless some way out of it does not. A single
   * {@code for} is used up, and counts only once its own body is known to retire.
   */
  private boolean retires() {
    List<Proc.Receive> contracts = receives(true);
    for (int link = 0; link < LINKS_MAX; link++) {
      retiring.addAll(contracts);
      boolean isSettled = false;
      for (int round = 0; round < LINKS_MAX && !isSettled; round++) {
        isSettled = dropFailing(contracts) == 0;
      }
      if (!isSettled || retires(flow.draft.body())) {
        return isSettled;
      }
      receives(false).stream()
          .filter(it -> retires(it.body().proc()))
          .toList()
          .forEach(retiring::add);
    }
    return false;
  }

  private int dropFailing(List<Proc.Receive> contracts) {
    List<Proc.Receive> failing =
        contracts.stream()
            .filter(it -> retiring.contains(it) && !retires(it.body().proc()))
            .toList();
    failing.forEach(retiring::remove);
    return failing.size();
  }

  private List<Proc.Receive> receives(boolean persistent) {
    return flow.listeners.stream()
        .map(Flow.Listener::receive)
        .filter(it -> it.persistent() == persistent)
        .toList();
  }

  private boolean retires(Proc proc) {
    List<Proc> children = Terms.children(proc);
    return switch (proc) {
      case Proc.Retire _ -> true;
      case Proc.Par _, Proc.New _ -> children.stream().anyMatch(this::retires);
      case Proc.Match match ->
          Terms.isUnreachable(match)
              || (match.cases().stream().anyMatch(it -> Terms.matchesAll(it.pattern()))
                  && children.stream().allMatch(this::retires));
      case Proc.If _, Proc.Split _, Proc.Try _, Proc.Fund _ ->
          children.stream().allMatch(this::retires);
      case Proc.Send send -> leadsToRetiring(routes.of(send));
      case Proc.Receive receive ->
          !receive.persistent()
              && (receive.deadline() != null || receive.binds().stream().allMatch(this::isState))
              && children.stream().allMatch(this::retires);
      case Proc.Eval _, Proc.Deposit _, Proc.Emit _ -> false;
    };
  }

  /** Something is sure to take a message there, and whatever takes it retires. */
  private boolean leadsToRetiring(Route route) {
    return route.channels.stream().allMatch(it -> it instanceof Value.Name && !flow.isShared(it))
        && route.receives().stream().allMatch(retiring::contains)
        && route.receives().stream()
            .anyMatch(
                it ->
                    certain.contains(it)
                        && it.binds().stream()
                            .allMatch(
                                bind ->
                                    routes.of(bind).equals(route)
                                        ? takesAll(bind)
                                        : isState(bind)));
  }

  /** A message that the root always sends, and that whoever takes it is trusted to put back. */
  private boolean isState(Proc.Bind bind) {
    Route route = routes.of(bind);
    return routes.isClosed(route)
        && takesAll(bind)
        && route.sends.stream().anyMatch(certain::contains);
  }

  private static boolean takesAll(Proc.Bind bind) {
    return bind.patterns().stream().allMatch(Terms::matchesAll);
  }

  private void addCertain(Proc proc) {
    certain.add(proc);
    boolean isLet =
        proc instanceof Proc.Match match
            && match.cases().size() == 1
            && Terms.matchesAll(match.cases().getFirst().pattern());
    if (isLet || proc instanceof Proc.Par || proc instanceof Proc.New) {
      Terms.children(proc).forEach(this::addCertain);
    }
  }

  private static Set<Proc> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
