package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;

/**
 * The receives that are sure to be there for a private message, so that the machine never finds it
 * out of reach. Each is parked whenever its name is made, with no test on the way.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Keepers {
  private final Flow flow;
  private final Routes routes;
  private final Map<Value, Proc> makers = new HashMap<>();

  /** The root's contracts that anyone can call, and those that they call in turn. */
  private final Set<Proc.Receive> standing = Collections.newSetFromMap(new IdentityHashMap<>());

  public Keepers(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.New fresh) {
        makers.put(new Value.Name(fresh.slot()), fresh);
      }
    }
    for (int before = -1; before < standing.size(); ) {
      before = standing.size();
      for (Flow.Listener each : flow.listeners) {
        Proc.Receive it = each.receive();
        if (!standing.contains(it)
            && isContract(it)
            && isAlwaysIn(null, it)
            && canAlwaysCome(each.bind())) {
          standing.add(it);
        }
      }
    }
  }

  public static boolean isContract(Proc.Receive receive) {
    return receive.persistent() && receive.binds().size() == 1 && receive.deadline() == null;
  }

  /** Whether a contract takes a message as soon as it arrives. */
  public boolean isTakenAtOnce(Proc.Send send) {
    Route route = routes.of(send);
    return flow.values(send.channel()).stream()
        .allMatch(
            name ->
                makers.containsKey(name)
                    && route.listeners.stream()
                        .anyMatch(
                            it ->
                                isContract(it.receive())
                                    && name.equals(nameIn(it.bind().channel()))
                                    && isAlwaysIn(makers.get(name), it.receive())
                                    && matches(it.bind(), send)));
  }

  /** Whether a contract could take a route's messages for as long as the program runs. */
  public boolean isKept(Route route) {
    return route.listeners.stream()
        .filter(it -> isOnItsOneName(it.bind().channel(), route))
        .map(Flow.Listener::receive)
        .anyMatch(it -> isInAStandingContract(it) || (it.persistent() && waitsOnlyFor(route, it)));
  }

  /** The receives that could take any of a route's messages, until they have fired once. */
  public List<Proc.Receive> lastTakers(Route route) {
    return route.listeners.stream()
        .filter(it -> isOnItsOneName(it.bind().channel(), route) && takesAny(it.bind()))
        .map(Flow.Listener::receive)
        .filter(it -> waitsOnlyFor(route, it))
        .toList();
  }

  public boolean isInAStandingContract(Proc proc) {
    return flow.nesting().around(proc).stream().allMatch(it -> it.quote() == null)
        && flow.nesting().takers(proc).stream().anyMatch(standing::contains);
  }

  /** Whether it is sure to be parked, now or later, and all else that it needs can still come. */
  private boolean waitsOnlyFor(@Nullable Route route, Proc.Receive receive) {
    Proc.Receive outer = flow.nesting().takers(receive).stream().findFirst().orElse(null);
    return receive.deadline() == null
        && isAlwaysIn(outer, receive)
        && (outer == null || waitsOnlyFor(null, outer))
        && receive.binds().stream()
            .allMatch(it -> routes.of(it) == route || canAlwaysCome(it) || isSureToCome(it));
  }

  private boolean canAlwaysCome(Proc.Bind bind) {
    return flow.isPublishedName(bind.channel())
        || (isOnlyTaker(bind) && isSentBy(this::isInAStandingContract, bind));
  }

  private boolean isSureToCome(Proc.Bind bind) {
    return isOnlyTaker(bind) && takesAny(bind) && isSentBy(it -> isAlwaysIn(null, it), bind);
  }

  private boolean isOnlyTaker(Proc.Bind bind) {
    return routes.of(bind).listeners.size() == 1 && routes.isClosed(routes.of(bind));
  }

  private boolean isSentBy(Predicate<Proc> sender, Proc.Bind bind) {
    Route route = routes.of(bind);
    return isOnItsOneName(bind.channel(), route)
        && route.sends.stream()
            .anyMatch(it -> isOnItsOneName(it.channel(), route) && sender.test(it));
  }

  /** Whether a route has one name, which the root makes, and a channel is that name itself. */
  private boolean isOnItsOneName(Expr channel, Route route) {
    Proc maker = makers.get(nameIn(channel));
    return route.channels.size() == 1 && maker != null && isAlwaysIn(null, maker);
  }

  private @Nullable Value nameIn(Expr channel) {
    return flow.nesting().resolve(channel) instanceof Expr.Var(int variable)
        ? new Value.Name(variable)
        : null;
  }

  /** Whether a process runs whenever the body of another does, or with none, the root. */
  private boolean isAlwaysIn(@Nullable Proc scope, Proc proc) {
    for (Nesting.Step step : flow.nesting().around(proc)) {
      if (step.quote() != null || step.around() == scope) {
        return step.branch() == 0;
      }
      boolean isLet =
          step.around() instanceof Proc.Match match
              && step.branch() == 0
              && Terms.matchesAll(match.cases().getFirst().pattern());
      if (!(isLet || step.around() instanceof Proc.Par || step.around() instanceof Proc.New)) {
        return false;
      }
    }
    return scope == null;
  }

  private boolean matches(Proc.Bind bind, Proc.Send send) {
    return IntStream.range(0, bind.patterns().size())
        .allMatch(
            i ->
                bind.patterns().get(i) instanceof Pattern.Literal literal
                    ? flow.nesting()
                        .isSame(new Expr.Const(literal.value()), send.arguments().get(i))
                    : Terms.matchesAll(bind.patterns().get(i)));
  }

  private static boolean takesAny(Proc.Bind bind) {
    return bind.patterns().stream().allMatch(Terms::matchesAll);
  }
}
