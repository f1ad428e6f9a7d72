package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Follows the tokens that have left one of the {@link Boxes}, through joins, splits and private
 * calls. A path that passes over them, where another moves them, sends them home. It is refused if
 * the collection is kept meanwhile, since that then lists an item that is gone.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class TakenItems {
  /** A variable with such tokens, and whether code beside it keeps a collection of stacks. */
  private record Lead(int variable, boolean isListed) {}

  private final Flow flow;
  private final Routes routes;
  private final Triggers triggers;
  private final Books books;
  private final Set<Lead> followed = new HashSet<>();

  private TakenItems(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.triggers = new Triggers(flow, routes, _ -> false);
    this.books = new Books(flow, routes);
  }

  public static void check(Flow flow, Routes routes) {
    if (!flow.draft.variables().hasBoxes()) {
      return;
    }
    TakenItems items = new TakenItems(flow, routes);
    for (Proc proc : flow.procs) {
      for (int variable : Terms.bound(proc)) {
        if (flow.draft.variables().isTakenItem(variable)) {
          items.follow(variable, Terms.children(proc).getFirst(), false);
        }
      }
    }
  }

  private void follow(int variable, Proc scope, boolean isListed) {
    if (Terms.mayMove(scope, variable) && followed.add(new Lead(variable, isListed))) {
      walk(variable, scope, isListed);
    }
  }

  private void walk(int variable, Proc proc, boolean isListed) {
    if (Terms.moves(Proc.operandsOf(proc), variable)) {
      passOn(variable, proc, isListed);
      return;
    }
    for (Proc path : Terms.pathsOf(proc, variable)) {
      if (Terms.mayMove(path, variable)) {
        walk(variable, path, isListed);
      } else {
        checkDrop(flow.draft.variables().at(variable), proc, path, isListed);
      }
    }
  }

  private void passOn(int variable, Proc mover, boolean isListed) {
    boolean isStillListed = isListed || isKeptBeside(mover);
    switch (mover) {
      case Proc.Split split when carries(split.stack(), variable) -> {
        Terms.bound(split).forEach(it -> follow(it, split.enough(), isListed));
        if (Terms.bound(split).stream().anyMatch(it -> !Terms.mayMove(split.enough(), it))
            && !putsAPartBack(split)) {
          checkDrop(split.at(), split, split.enough(), isListed);
        }
        if (Terms.mayMove(split.tooFew(), split.slot())) {
          follow(split.slot(), split.tooFew(), isListed);
        } else if (books.mayRunShort(split)) {
          checkDrop(split.at(), split, split.tooFew(), isListed);
        }
      }
      case Proc.Match let when carries(let.target(), variable) ->
          Terms.bound(let).forEach(it -> follow(it, let.cases().getFirst().body(), isListed));
      case Proc.Send send when !triggers.isState(routes.of(send)) || isCall(routes.of(send)) ->
          IntStream.range(0, send.arguments().size())
              .filter(i -> carries(send.arguments().get(i), variable))
              .forEach(i -> followField(routes.of(send), i, isStillListed));
      default -> {}
    }
  }

  /** Then the other part is meant to go home. */
  private boolean putsAPartBack(Proc.Split split) {
    List<Proc> inside = new ArrayList<>();
    Terms.forEachProc(split.enough(), inside::add);
    return inside.stream()
        .anyMatch(
            it ->
                it instanceof Proc.Send send
                    && flow.values(send.channel()).stream().anyMatch(flow::isBox)
                    && Terms.bound(split).stream()
                        .anyMatch(part -> Terms.moves(send.arguments(), part)));
  }

  private void followField(Route route, int field, boolean isListed) {
    List<Proc.Receive> dropping = new ArrayList<>();
    for (Flow.Listener taker : route.listeners) {
      Proc body = taker.receive().body().proc();
      List<Integer> holders = Terms.wholeBinders(taker.bind().patterns().get(field));
      holders.forEach(it -> follow(it, body, isListed));
      if (holders.stream().noneMatch(it -> Terms.mayMove(body, it))) {
        dropping.add(taker.receive());
      }
    }
    if (dropping.size() < route.listeners.size()) {
      dropping.forEach(it -> checkDrop(it.at(), it.body().proc(), it.body().proc(), isListed));
    }
  }

  /** Whoever gives them another home means them to go there. */
  private static boolean carries(Expr stack, int variable) {
    return stack instanceof Expr.Apply(_, Op op, List<Expr> operands)
        ? op == Op.STACK_JOIN && operands.stream().anyMatch(it -> carries(it, variable))
        : stack.equals(new Expr.Var(variable));
  }

  private void checkDrop(int at, Proc choice, Proc path, boolean isListed) {
    if (!Terms.isUnreachable(path)
        && (isListed || isKeptBeside(choice) || keeps(path, new HashSet<>()))) {
      throw new Objection(
          "stack-misuse",
          at,
          "these tokens have been taken out of a collection, so they go home on a path that does not move them, and the collection that is kept lists an empty stack",
          "Put them back there, as in `state!(all.set(id, s))`, or pay them out. Or hand on the collection and the key, and take the item out only where it is moved. To refund it, `delete` its entry.");
    }
  }

  private boolean isKeptBeside(Proc proc) {
    for (Nesting.Step step : flow.nesting().around(proc)) {
      if (step.taker() != null && step.taker().persistent()) {
        break;
      }
      if (step.around() instanceof Proc.Par(List<Proc> parts)
          && IntStream.range(0, parts.size())
              .anyMatch(i -> i != step.branch() && keeps(parts.get(i), new HashSet<>()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it, or a private contract that it calls, may store stacks and delete none. */
  private boolean keeps(Proc proc, Set<Route> called) {
    if (!(proc instanceof Proc.Send send)) {
      return !(proc instanceof Proc.Receive receive && receive.persistent())
          && Terms.children(proc).stream().anyMatch(it -> keeps(it, called));
    }
    Route route = routes.of(send);
    List<Expr> undeleted =
        send.arguments().stream()
            .filter(
                it ->
                    !(flow.nesting().resolve(it) instanceof Expr.Apply made
                        && made.op() == Op.DELETE))
            .toList();
    return flow.within(undeleted).stream().anyMatch(flow::isBox)
        && (!isCall(route)
            || (called.add(route)
                && route.receives().stream().anyMatch(it -> keeps(it.body().proc(), called))));
  }

  private static boolean isCall(Route route) {
    return route.receives().stream().anyMatch(Keepers::isContract);
  }
}
