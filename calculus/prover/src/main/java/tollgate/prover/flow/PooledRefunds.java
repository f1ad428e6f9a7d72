package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects where a piece of a pool can go home. Only the program's books know whose share a split
 * gave away, so the machine might pay one party in another's tokens, and then refund it too.
 */
public final class PooledRefunds {
  private final Flow flow;
  private final Routes routes;

  private PooledRefunds(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
  }

  public static void check(Flow flow, Routes routes) {
    if (flow.procs.stream().noneMatch(Proc.Split.class::isInstance)) {
      return;
    }
    Homes homes = new Homes(flow, routes);
    if (homes.dropped != null) {
      throw objection(homes.dropped, "is dropped");
    }
    for (Homes.Holder holder : homes.holders) {
      if (!moves(holder.scope(), holder.variable())) {
        String name = flow.draft.variables().name(holder.variable());
        throw objection(holder.piece(), "is dropped as `" + name + "`");
      }
    }
    PooledRefunds refunds = new PooledRefunds(flow, routes);
    homes.carriers.forEach(refunds::check);
  }

  private void check(Route route, Homes.Piece piece) {
    boolean isOwn = route.channels.stream().allMatch(Value.Name.class::isInstance);
    if (!isOwn || flow.draft.imports().stream().anyMatch(it -> isOn(route, it.variable()))) {
      return;
    }
    if (route.listeners.isEmpty() && routes.isClosed(route)) {
      throw objection(piece, "is left on `" + route.name() + "`, where nothing takes it");
    }
    if (waitsOn(route) && new Search(route).retires(flow.draft.body(), false)) {
      throw objection(piece, "is on `" + route.name() + "` when the program retires");
    }
  }

  private static boolean isOn(Route route, int name) {
    return route.channels.contains(new Value.Name(name));
  }

  private static boolean waitsOn(Route route) {
    return route.sends.stream().anyMatch(it -> it.timeMs() != null)
        || route.receives().stream().noneMatch(it -> it.persistent() && it.binds().size() == 1);
  }

  /** Whether every path moves a stack. */
  private static boolean moves(Proc proc, int stack) {
    if (Terms.isUnreachable(proc)
        || Terms.operands(proc).stream().anyMatch(it -> moves(it, stack))) {
      return true;
    }
    List<Proc> children = Terms.children(proc);
    return proc instanceof Proc.Par
        ? children.stream().anyMatch(it -> moves(it, stack))
        : !children.isEmpty() && children.stream().allMatch(it -> moves(it, stack));
  }

  private static boolean moves(Expr expr, int stack) {
    return expr instanceof Expr.Apply apply
        ? apply.op() != Op.STACK_COUNT && apply.operands().stream().anyMatch(it -> moves(it, stack))
        : expr instanceof Expr.Var(int slot) && slot == stack;
  }

  /** Looks for a way to {@code retire()} that has not first taken the message on a route. */
  private final class Search {
    private final Route pool;
    private final Set<Route> sent = new HashSet<>();
    private final Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    Search(Route pool) {
      this.pool = pool;
    }

    boolean retires(Proc proc, boolean holdsIt) {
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
        default -> {
          boolean keepsIt = holdsIt && !putsBack(proc);
          yield Terms.children(proc).stream().anyMatch(it -> retires(it, keepsIt));
        }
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
      boolean takesIt =
          receive.binds().stream()
              .anyMatch(
                  bind ->
                      routes.of(bind).equals(pool)
                          && bind.patterns().stream().allMatch(Terms::matchesAll));
      return retires(receive.body().proc(), holdsIt || takesIt);
    }

    private boolean isPrivateContract(Proc.Receive receive) {
      return receive.persistent()
          && receive.binds().size() == 1
          && routes.isClosed(routes.of(receive.binds().getFirst()));
    }

    private boolean putsBack(Proc proc) {
      return proc instanceof Proc.Send send
          ? routes.of(send).equals(pool)
          : (proc instanceof Proc.Par || proc instanceof Proc.New)
              && Terms.children(proc).stream().anyMatch(this::putsBack);
    }
  }

  private static Objection objection(Homes.Piece piece, String how) {
    return new Objection(
        "pool-refund",
        piece.splitAt(),
        "this splits what several parties paid in, and a piece goes home if it %s: nothing says whose tokens are in it"
            .formatted(how),
        "Pay each piece out with `deposit`, or name its owner with `rehome(rest, address)`. Or keep a stack for each party: `shares!(who, rehome(join(share, money), who))`, and take from that with `for (@=who, @share <- shares)`.");
  }
}
