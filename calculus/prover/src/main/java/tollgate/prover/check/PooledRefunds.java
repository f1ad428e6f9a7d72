package tollgate.prover.check;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Value;

/**
 * Shows that no piece of a pool ever goes home. Only the program's books know whose share a split
 * gave away, so the machine might pay one party in another's tokens, and then refund it too.
 *
 * <p>On every path a piece is paid out, given an owner, or passed on within the program: to a wait
 * with a deadline, or in a message for one of the {@link Keepers}. If it can rest there beyond the
 * run, then whatever ends its keeping, as {@code retire()} does, must have the {@link Baton}.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class PooledRefunds {
  private static final String ADVICE =
      "Pay each piece out with `deposit` on every path, also in a split's `else`, or say whose it is with `rehome(piece, address)`, as it must be on a return channel. A piece may wait only in one message of state that a published contract takes, and only code that has taken it may retire. With a map of balances, let each entry be the tokens that its party has paid in and not taken out, pay interest from a stack of its own, and look up no other map before the split. Or keep a stack for each party: `shares!(who, rehome(join(share, money), who))`, and take from that with `for (@=who, @share <- shares)`.";

  private final Flow flow;
  private final Publishers publishers;
  private final Routes routes;
  private final Keepers keepers;

  /** The routes on which pieces wait. */
  private final Map<Route, Homes.Piece> vaults = new LinkedHashMap<>();

  /** The timers, and the waits with a deadline, that hold pieces. */
  private final Set<Proc> delays = Collections.newSetFromMap(new IdentityHashMap<>());

  private Homes.@Nullable Piece delayed;

  private PooledRefunds(Flow flow, Routes routes, Publishers publishers) {
    this.publishers = publishers;
    this.flow = flow;
    this.routes = routes;
    this.keepers = new Keepers(flow, routes);
  }

  static void check(Flow flow, Routes routes, Publishers publishers) {
    boolean isTeller =
        flow.sends().stream()
                .filter(it -> goesToAPool(it, flow, publishers))
                .map(routes::of)
                .distinct()
                .count()
            > 1;
    if (!isTeller
        && !flow.uses(Op.STACK_JOIN)
        && flow.successions().upgraded.isEmpty()
        && flow.procs.stream().noneMatch(Proc.Split.class::isInstance)) {
      return;
    }
    Homes homes = new Homes(flow, routes, publishers);
    if (homes.dropped != null) {
      throw objection(homes.dropped, "is dropped");
    }
    PooledRefunds refunds = new PooledRefunds(flow, routes, publishers);
    homes.holders.forEach(it -> refunds.checkMoved(it, it.scope()));
    homes.carriers.forEach(refunds::checkKept);
    refunds.checkEnds();
    homes.passings.forEach(refunds::checkPassing);
    if (isTeller) {
      homes.forwardings.forEach(refunds::checkForwarding);
    }
  }

  private static boolean goesToAPool(Proc.Send send, Flow flow, Publishers publishers) {
    return flow.values(send.channel()).stream()
        .anyMatch(
            it ->
                it instanceof Value.Name(int name)
                    && flow.isImport(name)
                    && publishers.is(name, Publisher::hasPools));
  }

  /** For a program that both pays into another's pool and has other dealings with it. */
  private void checkForwarding(Proc.Send send) {
    if (goesToAPool(send, flow, publishers)) {
      throw new Objection(
          "pool-refund",
          send.at(),
          "`%s` pools all that this program sends as one party's, so it may pay one of these parties in another's tokens"
              .formatted(routes.of(send).name()),
          "Give every stack one owner first, with `rehome(stack, deployer())`. Or let each party call it directly.");
    }
  }

  private void checkMoved(Homes.Holder holder, Proc proc) {
    if (Terms.isUnreachable(proc) || Terms.moves(Proc.operandsOf(proc), holder.variable())) {
      return;
    }
    String name = flow.draft().variables().name(holder.variable());
    if (!Terms.mayMove(proc, holder.variable())) {
      throw objection(holder.piece(), "is dropped as `" + name + "`");
    }
    if (proc instanceof Proc.Receive wait) {
      if (wait.deadline() == null) {
        throw objection(holder.piece(), "waits as `" + name + "` in a `for` with no deadline");
      }
      delay(wait, holder.piece());
    }
    Terms.pathsOf(proc, holder.variable()).forEach(it -> checkMoved(holder, it));
  }

  private void checkKept(Homes.Carrier carrier) {
    Route route = routes.of(carrier.send());
    if (!routes.isClosed(route)) {
      throw objection(
          carrier.piece(),
          "is sent on `" + route.name() + "`, where another deployment may drop or return it");
    }
    if (!keepers.isTakenAtOnce(carrier.send())) {
      vaults.putIfAbsent(route, carrier.piece());
    } else if (carrier.send().timeMs() != null) {
      delay(carrier.send(), carrier.piece());
    }
  }

  private void delay(Proc proc, Homes.Piece piece) {
    delays.add(proc);
    delayed = piece;
  }

  private void checkEnds() {
    boolean retires = flow.procs.stream().anyMatch(Proc.Retire.class::isInstance);
    Set<Proc> ends = Collections.newSetFromMap(new IdentityHashMap<>());
    flow.procs.stream().filter(Proc.Retire.class::isInstance).forEach(it -> addEnds(it, ends));
    Predicate<Proc> holdsIt = it -> ends.contains(it) || delays.contains(it);
    vaults.forEach(
        (route, piece) -> {
          if (retires && !Baton.suffices(flow, routes, route, holdsIt)) {
            throw objection(piece, "is on `" + route.name() + "` when the program retires");
          }
          if (!keepers.isKept(route)
              && keepers.lastTakers(route).stream()
                  .noneMatch(it -> Baton.endsWith(flow, routes, route, it))) {
            throw objection(piece, "is left on `" + route.name() + "` when nothing can take it");
          }
        });
    if (retires
        && delayed != null
        && vaults.isEmpty()
        && !Baton.suffices(flow, routes, null, holdsIt)) {
      throw objection(delayed, "waits for a time when the program retires");
    }
  }

  /** The machine also retires a program if a bad value faults the last receive that could. */
  private void addEnds(Proc retire, Set<Proc> ends) {
    ends.add(retire);
    for (Proc.Receive exit :
        keepers.isInAStandingContract(retire)
            ? List.<Proc.Receive>of()
            : flow.nesting().takers(retire)) {
      if (!exit.persistent()
          && exit.binds().stream()
              .anyMatch(it -> !it.patterns().isEmpty() && !routes.isClosed(routes.of(it)))) {
        ends.add(exit.body().proc());
      }
    }
  }

  /** To another program a pool is one party's payment, and it cannot tell the shares apart. */
  private void checkPassing(Homes.Passing pool) {
    Proc.Send passing = pool.send();
    Route route = routes.of(passing);
    if (Homes.mayKeep(flow, false, route, pool.field(), publishers)
        || flow.values(passing.channel()).stream().anyMatch(this::mayDivide)) {
      throw new Objection(
          "pool-refund",
          passing.at(),
          "this sends what several parties paid in to `%s`, which may split it and send a piece home: nothing there says whose tokens are in it"
              .formatted(route.name()),
          "Give it one owner first, with `rehome(pool, address)`. An upgrade does so for a party's own top-up too: `rehome(join(share, money), who)`. Or let each party send its own stack there.");
    }
  }

  /** A caller who asks for a pool on its return channel gets it as it is. */
  private boolean mayDivide(Value channel) {
    if (channel instanceof Value.Name(int variable)) {
      return flow.isImport(variable) && publishers.mayBe(variable, it -> it.divides);
    }
    Flow.Listener source = flow.listenerOf(channel);
    return Store.mayBeAnyName(channel)
        && flow.successions().keeperOf(channel) == null
        && !Flow.isFromCaller(channel)
        && (source == null || flow.successions().callerOf(source.receive()) == null);
  }

  private static Objection objection(Homes.Piece piece, String how) {
    return new Objection(
        "pool-refund",
        piece.splitAt(),
        "this splits what several parties paid in, and a piece goes home if it %s: nothing says whose tokens are in it"
            .formatted(how),
        ADVICE);
  }
}
