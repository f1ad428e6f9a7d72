package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/**
 * Finds the splits for which the machine knows whose tokens to take. Their pool lies in one message
 * with a map of balances, whose entries change only as their own party pays in or is paid out. The
 * machine gives away the tokens of the party that the body has looked up.
 */
final class Balances {
  /** A variable that holds a field of a message. */
  private record Taken(Proc.Receive receive, Proc.Bind bind, int field) {}

  private final Routes routes;
  private final Map<Expr, Taken> taken = new HashMap<>();
  private final Map<Expr, Expr> definitions = new HashMap<>();
  private final Map<Expr, Proc.Split> rests = new HashMap<>();

  /** The look-ups that each split's activation has made by then. */
  private final IdentityHashMap<Proc.Split, List<Expr.Apply>> lookUps = new IdentityHashMap<>();

  Balances(Flow flow, Routes routes) {
    this.routes = routes;
    note(flow.draft.body(), List.of());
  }

  /** The variable that holds a receive's caller, if it asks for that. */
  static @Nullable Expr callerOf(Proc.Receive receive) {
    List<Expr> found = new ArrayList<>();
    Terms.forEachInActivation(
        receive.body().proc(),
        proc -> {
          if (proc instanceof Proc.Match match && isCaller(match.target())) {
            Terms.bound(match).forEach(variable -> found.add(new Expr.Var(variable)));
          }
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  boolean tellWhose(Proc.Split split) {
    Taken pool = taken.get(variableOf(split.stack()));
    Expr.Apply lookUp = onlyParty(split);
    Taken books = lookUp == null ? null : taken.get(lookUp.operands().getFirst());
    if (pool == null || books == null || !routes.of(books.bind()).equals(routes.of(pool.bind()))) {
      return false;
    }
    Route route = routes.of(pool.bind());
    return routes.isClosed(route)
        && route.sends.stream()
            .allMatch(
                send ->
                    keepsThemInStep(
                        resolve(send.arguments().get(books.field())),
                        resolve(send.arguments().get(pool.field())),
                        route));
  }

  private boolean keepsThemInStep(Expr books, Expr pool, Route route) {
    if (!(books instanceof Expr.Apply write && (write.op() == Op.PUT || write.op() == Op.DELETE))) {
      boolean isNew = books instanceof Expr.Const(Data.MapOf map) && map.entries().isEmpty();
      // Tokens may come in that are owed to no one, such as a reserve for interest.
      return isNew || (isFrom(route, books) && (isFrom(route, pool) || isWholeOrJoin(pool)));
    }
    Expr party = write.operands().get(1);
    if (!isFrom(route, resolve(write.operands().getFirst()))) {
      return false;
    }
    Proc.Split split = rests.get(pool);
    if (split != null) {
      Expr.Apply lookUp = onlyParty(split);
      return lookUp != null && lookUp.operands().get(1).equals(party);
    }
    return pool instanceof Expr.Apply join
        && join.op() == Op.STACK_JOIN
        && join.operands().stream()
            .map(it -> taken.get(variableOf(it)))
            .anyMatch(it -> it != null && party.equals(callerOf(it.receive())));
  }

  private boolean isFrom(Route route, Expr variable) {
    Taken field = taken.get(variable);
    return field != null && routes.of(field.bind()).equals(route);
  }

  private boolean isWholeOrJoin(Expr pool) {
    return pool instanceof Expr.Var(int slot)
        ? rests.containsKey(new Expr.Var(slot + 1))
        : pool instanceof Expr.Apply join && join.op() == Op.STACK_JOIN;
  }

  /** The first look-up before a split, if all of them are for one party. */
  private Expr.@Nullable Apply onlyParty(Proc.Split split) {
    List<Expr.Apply> made = lookUps.getOrDefault(split, List.of());
    Set<Expr> keys = new HashSet<>();
    made.forEach(lookUp -> keys.add(lookUp.operands().get(1)));
    return keys.size() == 1 && keys.iterator().next() instanceof Expr.Var ? made.getFirst() : null;
  }

  private Expr resolve(Expr expr) {
    return expr instanceof Expr.Var && definitions.containsKey(expr)
        ? resolve(definitions.get(expr))
        : expr;
  }

  private @Nullable Expr variableOf(Expr expr) {
    return resolve(expr) instanceof Expr.Var variable ? variable : null;
  }

  private void note(Proc proc, List<Expr.Apply> before) {
    List<Expr.Apply> made = new ArrayList<>(before);
    for (Expr operand : Terms.operands(proc)) {
      Terms.forEachPart(
          operand,
          part -> {
            if (part instanceof Expr.Apply get
                && (get.op() == Op.GET || get.op() == Op.GET_OR_ELSE)
                && !(get.operands().get(1) instanceof Expr.Const(Data.Text _))) {
              made.add(get);
            }
          });
    }
    if (proc instanceof Proc.Split split) {
      lookUps.put(split, made);
      rests.put(new Expr.Var(split.slot() + 1), split);
    } else if (proc instanceof Proc.Match match) {
      Terms.bound(match).forEach(it -> definitions.put(new Expr.Var(it), match.target()));
    } else if (proc instanceof Proc.Receive receive) {
      receive.binds().forEach(bind -> noteFields(receive, bind));
    }
    boolean runsLater = proc instanceof Proc.Receive || proc instanceof Proc.Fund;
    Terms.children(proc).forEach(child -> note(child, runsLater ? List.of() : made));
  }

  private void noteFields(Proc.Receive receive, Proc.Bind bind) {
    List<Pattern> patterns = bind.patterns();
    for (int field = 0; field < patterns.size(); field++) {
      for (int variable : Terms.wholeBinders(patterns.get(field))) {
        taken.put(new Expr.Var(variable), new Taken(receive, bind, field));
      }
    }
  }

  private static boolean isCaller(Expr expr) {
    return expr instanceof Expr.Apply apply && apply.op() == Op.CALLER;
  }
}
