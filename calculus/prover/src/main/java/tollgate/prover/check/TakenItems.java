package tollgate.prover.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Books;
import tollgate.prover.flow.Boxes;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * Follows the tokens that have left one of the {@link Boxes}, through joins, splits and private
 * calls. A path that passes over them sends them home. It is refused if the collection is kept
 * meanwhile, since that then lists an item that is gone.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class TakenItems {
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

  static void check(Flow flow, Routes routes) {
    if (!flow.draft().variables().hasBoxes()) {
      return;
    }
    TakenItems items = new TakenItems(flow, routes);
    for (Proc proc : flow.procs) {
      for (int variable : Terms.bound(proc)) {
        if (flow.draft().variables().isTakenItem(variable)) {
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
        checkDrop(flow.draft().variables().at(variable), proc, path, isListed);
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
          followAny(let.at(), Terms.bound(let), let.cases().getFirst().body(), isListed);
      case Proc.Send send when afterFilling(send) instanceof Proc.Match let ->
          followAny(let.at(), Terms.bound(let), let.cases().getFirst().body(), isListed);
      case Proc.Send send when !triggers.isState(routes.of(send)) || isCall(routes.of(send)) ->
          IntStream.range(0, send.arguments().size())
              .filter(i -> carries(send.arguments().get(i), variable))
              .forEach(i -> followField(routes.of(send), i, isStillListed));
      default -> {}
    }
  }

  /** The {@code let} of a collection for which a send fills a box, or Nil. It may go unstored. */
  private Proc afterFilling(Proc.Send send) {
    return send.channel() instanceof Expr.Var(int box)
            && flow.draft().variables().isBox(box)
            && flow.nesting().around(send).getFirst().around() instanceof Proc.Par par
            && par.parts().getLast() instanceof Proc.Match let
            && Terms.moves(List.of(let.target()), box)
            && let.cases().getFirst().pattern() instanceof Pattern.Bind
        ? let
        : Proc.NIL;
  }

  /** Then the other part is meant to go home. */
  private boolean putsAPartBack(Proc.Split split) {
    List<Proc> inside = new ArrayList<>();
    Terms.forEachProc(split.enough(), inside::add);
    return !setsOnlyOtherKeys(split, inside)
        && inside.stream()
            .anyMatch(
                it ->
                    it instanceof Proc.Send send
                        && flow.values(send.channel()).stream().anyMatch(flow::isBox)
                        && Terms.bound(split).stream()
                            .anyMatch(part -> Terms.moves(send.arguments(), part)));
  }

  /** Whether its body sets entries, but under no key that the code around it has looked up. */
  private boolean setsOnlyOtherKeys(Proc.Split split, List<Proc> inside) {
    List<Expr> read =
        keysOf(
            flow.nesting().around(split).stream().map(Nesting.Step::around).toList(),
            Set.of(Op.GET, Op.GET_OR_ELSE));
    List<Expr> set = keysOf(inside, Set.of(Op.PUT));
    return !read.isEmpty()
        && !set.isEmpty()
        && set.stream()
            .noneMatch(key -> read.stream().anyMatch(it -> flow.nesting().isSame(it, key)));
  }

  private static List<Expr> keysOf(List<Proc> procs, Set<Op> ops) {
    return procs.stream()
        .flatMap(it -> Terms.parts(it).stream())
        .flatMap(
            it ->
                it instanceof Expr.Apply apply && ops.contains(apply.op())
                    ? Stream.of(apply.operands().get(1))
                    : Stream.empty())
        .toList();
  }

  private void followField(Route route, int field, boolean isListed) {
    for (Flow.Listener taker : route.listeners) {
      followAny(
          taker.receive().at(),
          Terms.wholeBinders(taker.bind().patterns().get(field)),
          taker.receive().body().proc(),
          isListed);
    }
  }

  /** Follows the variables that get the tokens. If none is moved, they go home. */
  private void followAny(int at, List<Integer> holders, Proc scope, boolean isListed) {
    holders.forEach(it -> follow(it, scope, isListed));
    if (holders.stream().noneMatch(it -> Terms.mayMove(scope, it))) {
      checkDrop(at, scope, scope, isListed);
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
      if (step.taker() != null && step.taker().binds().stream().anyMatch(this::peeksAtStacks)) {
        return true;
      }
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

  private boolean peeksAtStacks(Proc.Bind bind) {
    return bind.peek()
        && routes.of(bind).sends.stream()
            .anyMatch(it -> flow.within(it.arguments()).stream().anyMatch(flow::isBox));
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
