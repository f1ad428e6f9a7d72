package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.lower.Allowances;

/**
 * Checks what happens when a direct debit's allowance is used up, and its block does not run: all
 * the state in hand must go back, and exactly once.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Declines {
  private static final String ADVICE =
      "Take the state, draw, answer, emit and put the state back in one block. Or put the state back in a block of its own, which does not depend on the draw. Or keep the allowance yourself: `pot!(draw(payer, total))`, and `split` it for each charge.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Set<Route> allowances = new HashSet<>();

  private Declines(Flow flow, Routes routes, List<Proc.Split> draws) {
    this.flow = flow;
    this.routes = routes;
    this.custody = new Custody(flow, routes);
    this.triggers = new Triggers(flow, routes, _ -> false);
    draws.forEach(it -> allowances.add(routes.of(Allowances.refillOf(it).orElseThrow())));
  }

  /** Where a draw's block only passes on state that it was handed, which it can do unpaid too. */
  public static List<Integer> handingsBack(Flow flow) {
    List<Integer> found = new ArrayList<>();
    List<Proc.Split> draws = drawsIn(flow);
    Declines declines = draws.isEmpty() ? null : new Declines(flow, Routes.of(flow, false), draws);
    for (Proc.Split draw : draws) {
      Objects.requireNonNull(declines).addHandingsBack(draw.enough(), draw, found);
    }
    return found;
  }

  private void addHandingsBack(Proc proc, Proc.Split draw, List<Integer> found) {
    if (proc instanceof Proc.Par par) {
      par.parts().forEach(part -> addHandingsBack(part, draw, found));
    } else if (proc instanceof Proc.Send send && send.timeMs() == null && !send.persistent()) {
      Route route = routes.of(send);
      if (custody.isState(route)
          && !allowances.contains(route)
          && custody.at(draw).stillHeld().contains(route)
          && !isTakenAround(draw, route)
          && standsUnpaid(send, draw)) {
        found.add(send.at());
      }
    }
  }

  /**
   * Whether a message is made of a private contract's fields, and every call hands those over as
   * they were taken, or with a new payment and its payer. Any other change may mean "paid".
   */
  private boolean standsUnpaid(Proc.Send send, Proc.Split draw) {
    Proc.Receive contract =
        flow.nesting().takers(draw).stream()
            .filter(Proc.Receive::persistent)
            .findFirst()
            .orElse(null);
    if (contract == null || contract.binds().size() > 1) {
      return false;
    }
    List<Integer> fields =
        send.arguments().stream()
            .map(it -> Terms.fieldOf(it, contract.binds().getFirst()))
            .toList();
    for (Proc.Send call :
        fields.contains(-1) ? List.<Proc.Send>of() : routes.of(contract.binds().getFirst()).sends) {
      List<Expr> handed =
          fields.stream().map(it -> flow.nesting().resolve(call.arguments().get(it))).toList();
      boolean paysIn = handed.stream().anyMatch(this::holdsPayment);
      Predicate<Expr> isNew = it -> paysIn && (holdsPayment(it) || flow.trust.isCaller(it));
      if (routes.of(send).binds().stream()
          .noneMatch(
              taken ->
                  IntStream.range(0, handed.size())
                      .allMatch(
                          i ->
                              Terms.fieldOf(handed.get(i), taken) == i
                                  || isNew.test(handed.get(i))))) {
        return false;
      }
    }
    return !fields.contains(-1);
  }

  /** Whether it is a stack that another deployment has sent, or is joined from one. */
  private boolean holdsPayment(Expr expr) {
    if (flow.nesting().resolve(expr) instanceof Expr.Apply join) {
      return join.op() == Op.STACK_JOIN && join.operands().stream().anyMatch(this::holdsPayment);
    }
    return expr instanceof Expr.Var(int variable)
        && flow.draft.variables().declared(variable) == Sort.Basic.STACK
        && flow.listeners.stream()
            .anyMatch(
                it ->
                    !routes.isClosed(routes.of(it.bind())) && Terms.fieldOf(expr, it.bind()) >= 0);
  }

  /** A stack that the block would have moved, and that goes home without it. */
  private Optional<Integer> dropped(Proc.Split draw) {
    Set<Integer> stacks = new LinkedHashSet<>();
    Terms.forEachUse(draw.enough(), stacks::add);
    Terms.forEachUse(draw.tooFew(), stacks::remove);
    Terms.forEachProc(draw, inner -> stacks.removeAll(Terms.bound(inner)));
    stacks.removeIf(
        it ->
            !routes.isStack(it)
                || isCallersOwn(new Expr.Var(it), draw)
                || allowances.stream()
                    .flatMap(pot -> pot.binds().stream())
                    .anyMatch(pot -> Terms.fieldOf(new Expr.Var(it), pot) == 0));
    return stacks.stream().findFirst();
  }

  /** Whether a stack came with the very call that is declined. */
  private boolean isCallersOwn(Expr stack, Proc.Split draw) {
    return flow.nesting().takers(draw).stream()
        .filter(triggers::takesOthersMessages)
        .limit(1)
        .flatMap(it -> triggers.outsideCalls(it).stream())
        .anyMatch(it -> Terms.fieldOf(stack, it) >= 0);
  }

  private static List<Proc.Split> drawsIn(Flow flow) {
    return flow.procs.stream().filter(Allowances::isDraw).map(Proc.Split.class::cast).toList();
  }

  /** Objects if state could go back twice, and unless faults are allowed, if it could be lost. */
  public static void check(Flow flow, Routes routes, boolean allowsFaults) {
    List<Proc.Split> draws = drawsIn(flow);
    if (!draws.isEmpty()) {
      Declines declines = new Declines(flow, routes, draws);
      draws.forEach(it -> declines.check(it, allowsFaults));
    }
  }

  private void check(Proc.Split draw, boolean allowsFaults) {
    Set<Route> putBack = new LinkedHashSet<>();
    custody.sentBy(draw.tooFew()).forEach(it -> putBack.add(routes.of(it)));
    for (Route route : putBack) {
      if (!allowances.contains(route)
          && isTakenAround(draw, route)
          && (maySend(beside(draw, route), route, draw)
              || beside(draw, route).stream().anyMatch(this::acts))) {
        throw new Objection(
            "unsupported",
            draw.at(),
            "if this allowance is used up, the message on `%s` goes back, and code beside the draw may send it a second time, or has already acted on it"
                .formatted(route.name()),
            ADVICE);
      }
    }
    for (Route route : allowsFaults ? Set.<Route>of() : custody.at(draw).stillHeld()) {
      if (!putBack.contains(route) && !allowances.contains(route) && isLost(route, draw)) {
        throw new Objection(
            "caller-can-fault",
            draw.at(),
            "a caller can use this allowance up, and what was taken from `%s` would then be lost"
                .formatted(route.name()),
            ADVICE);
      }
    }
    for (Route route : allowsFaults ? Set.<Route>of() : putBack) {
      if (flow.nesting().takers(draw).stream()
          .anyMatch(it -> takes(it, route) && custody.hasAStandIn(it, route))) {
        throw new Objection(
            "caller-can-fault",
            draw.at(),
            "a caller can use this allowance up, and a spare message would then be left on `%s`"
                .formatted(route.name()),
            "Put the entry back first, and draw in a private contract that takes no state. Or keep the allowance yourself: `pot!(draw(payer, total))`, and `split` it for each charge.");
      }
    }
    Optional<Integer> stack = allowsFaults ? Optional.empty() : dropped(draw);
    if (stack.isPresent()) {
      throw new Objection(
          "caller-can-fault",
          draw.at(),
          "a caller can use this allowance up, and `%s` would then go home"
              .formatted(flow.draft.variables().name(stack.get())),
          "Write draws that belong together in one block, with no `let` for the first. " + ADVICE);
    }
  }

  /** Whether code may do more than print. Others may pay on an answer or an event. */
  private boolean acts(Proc code) {
    List<Proc> inside = new ArrayList<>();
    Terms.forEachProc(code, inside::add);
    return inside.stream()
        .anyMatch(
            proc ->
                switch (proc) {
                  case Proc.Send send ->
                      !allowances.contains(routes.of(send))
                          && !flow.values(send.channel()).equals(Set.of(Value.Given.PRINTER));
                  case Proc.Emit emit -> !Allowances.saysUsedUp(emit);
                  case Proc.Deposit _, Proc.Eval _, Proc.Fund _ -> true;
                  default -> false;
                });
  }

  private boolean isTakenAround(Proc.Split draw, Route route) {
    return flow.nesting().takers(draw).stream().anyMatch(it -> takes(it, route));
  }

  private boolean isLost(Route route, Proc.Split draw) {
    if (!custody.isState(route)) {
      return false; // A stack that came in a call goes home, as it does whenever a block is left.
    }
    boolean isTakenHere =
        flow.nesting().takers(draw).stream().anyMatch(it -> !it.persistent() && takes(it, route));
    return maySend(List.of(draw.enough()), route, draw)
        || (isTakenHere && !maySend(beside(draw, route), route, draw))
        || (!isTakenAround(draw, route)
            && route.receives().stream().anyMatch(it -> usesUpFor(it, route, draw)));
  }

  /** Whether a receive takes a message for good, and leaves it to the draw to pay for it. */
  private boolean usesUpFor(Proc.Receive receive, Route route, Proc.Split draw) {
    List<Proc> body = List.of(receive.body().proc());
    return !receive.persistent()
        && takes(receive, route)
        && !maySend(body, route, draw)
        && flow.nesting().takers(draw).stream()
            .flatMap(it -> it.binds().stream())
            .map(routes::of)
            .anyMatch(call -> !allowances.contains(call) && maySend(body, call, draw));
  }

  /** What has run beside the draw since it took the first of a route's messages that go back. */
  private List<Proc> beside(Proc.Split draw, Route taken) {
    List<Proc> undoing = new ArrayList<>();
    Terms.forEachInActivation(draw.tooFew(), undoing::add);
    long inHand =
        undoing.stream()
            .filter(it -> it instanceof Proc.Send send && routes.of(send) == taken)
            .count();
    List<Proc> others = new ArrayList<>();
    for (Nesting.Step step : flow.nesting().around(draw)) {
      Proc.Receive taker = step.taker();
      if (taker != null && takes(taker, taken)) {
        inHand -= taker.binds().stream().filter(it -> routes.of(it) == taken).count();
        if (inHand <= 0) {
          break;
        }
      }
      if (step.around() instanceof Proc.Par par) {
        IntStream.range(0, par.parts().size())
            .filter(i -> i != step.branch())
            .forEach(i -> others.add(par.parts().get(i)));
      }
    }
    return others;
  }

  /** Whether some code, or any that it sets off, sends on a route without first taking from it. */
  private boolean maySend(List<Proc> code, Route route, Proc.Split draw) {
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    seen.addAll(flow.nesting().takers(draw));
    for (Deque<Proc> due = new ArrayDeque<>(code); !due.isEmpty(); ) {
      Proc proc = due.remove();
      if (!seen.add(proc) || (proc instanceof Proc.Receive it && takes(it, route))) {
        continue;
      }
      due.addAll(Terms.children(proc));
      if (proc instanceof Proc.Eval eval) {
        flow.quotes(eval.code()).forEach(it -> due.add(it.body().proc()));
      } else if (proc instanceof Proc.Send send) {
        Route sent = routes.of(send);
        if (sent == route) {
          return true;
        }
        // A receive that has taken the route's message itself is not woken on our account.
        sent.receives().stream()
            .filter(
                it ->
                    flow.nesting().takers(it).stream()
                        .noneMatch(outer -> takes(outer, route) && !seen.contains(outer)))
            .filter(_ -> !allowances.contains(sent))
            .forEach(due::add);
      }
    }
    return false;
  }

  private boolean takes(Proc.Receive receive, Route route) {
    return receive.binds().stream().anyMatch(it -> !it.peek() && routes.of(it) == route);
  }
}
