package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects where a piece of a pool can go home. Only the program's books know whose share a split
 * gave away, so the machine might pay one party in another's tokens, and then refund it too.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class PooledRefunds {
  /** What is known of the programs that one imports from. */
  public interface Publishers {
    /** Whether the publisher of an import's variable may pass a test. */
    boolean mayBe(int imported, Predicate<Handouts> test);
  }

  private final Flow flow;
  private final Publishers publishers;
  private final Routes routes;

  private PooledRefunds(Flow flow, Routes routes, Publishers publishers) {
    this.publishers = publishers;
    this.flow = flow;
    this.routes = routes;
  }

  public static void check(Flow flow, Routes routes, Publishers publishers) {
    if (!flow.uses(Op.STACK_JOIN) && flow.procs.stream().noneMatch(Proc.Split.class::isInstance)) {
      return;
    }
    Homes homes = new Homes(flow, routes, publishers);
    if (homes.dropped != null) {
      throw objection(homes.dropped, "is dropped");
    }
    PooledRefunds refunds = new PooledRefunds(flow, routes, publishers);
    homes.holders.forEach(refunds::check);
    homes.carriers.forEach(refunds::check);
    homes.passings.forEach(refunds::check);
  }

  /** To another program a pool is one party's payment, and it cannot tell the shares apart. */
  private void check(Proc.Send passing) {
    for (Draft.Import each : flow.draft.imports()) {
      if (isOn(routes.of(passing), each.variable())
          && publishers.mayBe(each.variable(), it -> it.divides)) {
        throw new Objection(
            "pool-refund",
            passing.at(),
            "this sends what several parties paid in to `%s`, which may split it and send a piece home: nothing there says whose tokens are in it"
                .formatted(routes.of(passing).name()),
            "Give it one owner first, with `rehome(pool, address)`. Or send each party's stack by itself.");
      }
    }
  }

  private void check(Homes.Holder holder) {
    String name = flow.draft.variables().name(holder.variable());
    if (!moves(holder.scope(), holder.variable())) {
      throw objection(holder.piece(), "is dropped as `" + name + "`");
    }
    Terms.forEachInActivation(
        holder.scope(),
        proc -> {
          if (proc instanceof Proc.Receive wait
              && moves(wait, holder.variable())
              && wait.binds().stream().map(routes::of).anyMatch(this::mayTakeLong)
              && new Search(it -> it == wait, _ -> false).retires()) {
            throw objection(holder.piece(), "waits as `" + name + "` when the program retires");
          }
        });
  }

  private void check(Route route, Homes.Piece piece) {
    Integer keeper = flow.successions().keeperOf(route);
    if (keeper != null && publishers.mayBe(keeper, it -> it.retires)) {
      throw objection(piece, "is on `" + route.name() + "` when the first version retires");
    }
    boolean isOwn = route.channels.stream().allMatch(Value.Name.class::isInstance);
    if (!isOwn || flow.draft.imports().stream().anyMatch(it -> isOn(route, it.variable()))) {
      return;
    }
    Predicate<Proc> putsBack = it -> it instanceof Proc.Send send && routes.of(send).equals(route);
    if (routes.isClosed(route)
        && route.receives().stream().allMatch(it -> passesOnOnce(it, route))) {
      throw objection(piece, "is left on `" + route.name() + "` when nothing can take it");
    }
    if (waitsOn(route) && new Search(it -> takesAny(it, route), putsBack).retires()) {
      throw objection(piece, "is on `" + route.name() + "` when the program retires");
    }
  }

  private boolean mayTakeLong(Route route) {
    return !routes.isClosed(route) || route.sends.stream().anyMatch(it -> it.timeMs() != null);
  }

  private boolean takesAny(Proc.Receive receive, Route route) {
    return receive.binds().stream()
        .anyMatch(
            it ->
                routes.of(it).equals(route) && it.patterns().stream().allMatch(Terms::matchesAll));
  }

  /** Whether a receive stands in no contract, and sends on the route again. */
  private boolean passesOnOnce(Proc.Receive receive, Route route) {
    return flow.listeners.stream()
            .map(Flow.Listener::receive)
            .noneMatch(it -> it.persistent() && contains(it, receive))
        && route.sends.stream().anyMatch(it -> contains(receive, it));
  }

  private static boolean contains(Proc outer, Proc inner) {
    return outer == inner || Terms.children(outer).stream().anyMatch(it -> contains(it, inner));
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
    if (Terms.isUnreachable(proc) || Terms.moves(Terms.operands(proc), stack)) {
      return true;
    }
    List<Proc> children = Terms.children(proc);
    return proc instanceof Proc.Par
        ? children.stream().anyMatch(it -> moves(it, stack))
        : !children.isEmpty() && children.stream().allMatch(it -> moves(it, stack));
  }

  /** Looks for a way to {@code retire()} that has not first taken a waiting piece. */
  private final class Search {
    private final Predicate<Proc.Receive> takes;
    private final Predicate<Proc> putsBack;
    private final Set<Route> sent = new HashSet<>();
    private final Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    Search(Predicate<Proc.Receive> takes, Predicate<Proc> putsBack) {
      this.takes = takes;
      this.putsBack = putsBack;
    }

    boolean retires() {
      return retires(flow.draft.body(), false);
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
      return retires(receive.body().proc(), holdsIt || takes.test(receive));
    }

    private boolean isPrivateContract(Proc.Receive receive) {
      return receive.persistent()
          && receive.binds().size() == 1
          && routes.isClosed(routes.of(receive.binds().getFirst()));
    }

    private boolean putsBack(Proc proc) {
      return putsBack.test(proc)
          || ((proc instanceof Proc.Par || proc instanceof Proc.New)
              && Terms.children(proc).stream().anyMatch(this::putsBack));
    }
  }

  private static Objection objection(Homes.Piece piece, String how) {
    return new Objection(
        "pool-refund",
        piece.splitAt(),
        "this splits what several parties paid in, and a piece goes home if it %s: nothing says whose tokens are in it"
            .formatted(how),
        "Pay each piece out with `deposit`, or name its owner with `rehome(rest, address)`. With a map of balances, let each entry be the tokens that its party has paid in and not taken out, pay interest from a stack of its own, and look up no other map before the split. Or keep a stack for each party: `shares!(who, rehome(join(share, money), who))`, and take from that with `for (@=who, @share <- shares)`.");
  }
}
