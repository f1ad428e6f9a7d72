package tollgate.prover.check;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/**
 * Shows that of some processes and the messages on a route, at most one is ever about. The root
 * starts with one baton. A send on the route parks it there, a receive picks it up, and a call to a
 * private contract takes it along. So code that has the baton knows that the route is empty.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Baton {
  private static final int TOO_MANY = 2;

  private final Routes routes;
  private final @Nullable Route route;
  private final Predicate<Proc> holdsIt;
  private final @Nullable Proc spender;

  /** The batons that a call must bring. */
  private final Map<Route, Integer> brought = new HashMap<>();

  private boolean hasGrown = true;
  private boolean isCopied;

  private Baton(
      Routes routes, @Nullable Route route, Predicate<Proc> holdsIt, @Nullable Proc spender) {
    this.routes = routes;
    this.route = route;
    this.holdsIt = holdsIt;
    this.spender = spender;
  }

  /** Whether one is enough, if some processes need it too. They may pass it to code inside them. */
  static boolean suffices(
      Flow flow, Routes routes, @Nullable Route route, Predicate<Proc> holdsIt) {
    return new Baton(routes, route, holdsIt, null).suffices(flow);
  }

  /** Whether nothing is on a route, or ever will be, once a receive has taken from it. */
  static boolean endsWith(Flow flow, Routes routes, Route route, Proc.Receive taker) {
    return new Baton(routes, route, _ -> false, taker).suffices(flow);
  }

  private boolean suffices(Flow flow) {
    while (hasGrown && !isCopied) {
      hasGrown = false;
      int atTheStart = needs(flow.draft().body());
      isCopied |= atTheStart >= TOO_MANY;
    }
    return !isCopied;
  }

  private int needs(Proc proc) {
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Quote quote && needs(quote.body().proc()) > 0) {
        isCopied = true;
      }
    }
    int inside =
        switch (proc) {
          case Proc.Par par -> par.parts().stream().mapToInt(this::needs).sum();
          case Proc.Send send -> needs(send);
          case Proc.Receive receive -> needs(receive);
          default -> Terms.children(proc).stream().mapToInt(this::needs).max().orElse(0);
        };
    return Math.clamp(inside, holdsIt.test(proc) ? 1 : 0, TOO_MANY);
  }

  private int needs(Proc.Send send) {
    int each = routes.of(send) == route ? 1 : brought.getOrDefault(routes.of(send), 0);
    return send.persistent() ? each * TOO_MANY : each;
  }

  private int needs(Proc.Receive receive) {
    int body = needs(receive.body().proc()) + (receive == spender ? 1 : 0);
    if (body >= TOO_MANY) {
      isCopied = true;
    } else if (receive.binds().stream().anyMatch(it -> routes.of(it) == route && !it.peek())) {
      body = 0;
    } else if (receive.persistent() && body > 0) {
      Route call = routes.of(receive.binds().getFirst());
      if (!Keepers.isContract(receive) || !routes.isClosed(call)) {
        isCopied = true;
      }
      hasGrown |= brought.put(call, body) == null;
      body = 0;
    }
    return receive.deadline() == null
        ? body
        : Math.max(body, needs(receive.deadline().otherwise()));
  }
}
