package tollgate.prover.flow;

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
  private final Meetings meetings;

  private PooledRefunds(Flow flow, Routes routes, Publishers publishers) {
    this.publishers = publishers;
    this.flow = flow;
    this.routes = routes;
    this.meetings = new Meetings(flow, routes);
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
    Predicate<Proc> moves = it -> Terms.moves(Terms.operands(it), holder.variable());
    if (!Meetings.always(holder.scope(), moves)) {
      throw objection(holder.piece(), "is dropped as `" + name + "`");
    }
    checkWaits(holder.scope(), moves, holder.piece(), name);
  }

  private void checkWaits(Proc proc, Predicate<Proc> moves, Homes.Piece piece, String name) {
    if (proc instanceof Proc.Receive wait && Meetings.always(wait, moves)) {
      if (wait.deadline() == null && meetings.mayBeForgotten(wait)) {
        throw objection(piece, "waits as `" + name + "` for a message that may never come");
      }
      if (meetings.mayTakeLong(wait)
          && Retirements.mayComeFirst(flow, routes, it -> it == wait, null)) {
        throw objection(piece, "waits as `" + name + "` when the program retires");
      }
    }
    Terms.children(proc).forEach(it -> checkWaits(it, moves, piece, name));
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
    if (meetings.mayWait(route)
        && Retirements.mayComeFirst(flow, routes, it -> meetings.empties(it, route), route)) {
      throw objection(piece, "is on `" + route.name() + "` when the program retires");
    }
    if (meetings.mayBeForgotten(route)) {
      throw objection(piece, "is left on `" + route.name() + "` when nothing can take it");
    }
  }

  private static boolean isOn(Route route, int name) {
    return route.channels.contains(new Value.Name(name));
  }

  private static Objection objection(Homes.Piece piece, String how) {
    return new Objection(
        "pool-refund",
        piece.splitAt(),
        "this splits what several parties paid in, and a piece goes home if it %s: nothing says whose tokens are in it"
            .formatted(how),
        "Pay each piece out with `deposit` on every path, also in a split's `else`, or name its owner with `rehome(rest, address)`. With a map of balances, let each entry be the tokens that its party has paid in and not taken out, pay interest from a stack of its own, and look up no other map before the split. Or keep a stack for each party: `shares!(who, rehome(join(share, money), who))`, and take from that with `for (@=who, @share <- shares)`.");
  }
}
