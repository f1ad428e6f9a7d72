package tollgate.prover.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Part;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/** What the present call brings with it, so that after a fault another call could bring better. */
final class Choices {
  private final Flow flow;
  private final Nesting nesting;
  private final Routes routes;
  private final Triggers triggers;
  private final Custody custody;

  /** Whether each send on a private route fills a field from its call. A loop's turns do. */
  private final SequencedMap<List<Object>, Boolean> passedOn = new LinkedHashMap<>();

  Choices(Flow flow, Routes routes, Triggers triggers, Custody custody) {
    this.flow = flow;
    this.nesting = flow.nesting();
    this.routes = routes;
    this.triggers = triggers;
    this.custody = custody;
  }

  /** Whether the call has any bearing on a value. */
  boolean bearOn(Expr value, Proc proc) {
    return bearOn(value, proc, false);
  }

  /**
   * Whether another call could get past a fault that a value causes. For an index or a key, it must
   * be a field as it came, into a collection that is fixed or that the call brings too.
   */
  boolean canMend(Expr cause, Proc proc) {
    if (nesting.resolve(cause) instanceof Expr.Apply read && Part.isRead(read)) {
      Expr whole = read.operands().getFirst();
      Expr key = nesting.resolve(read.operands().get(1));
      return choosesMoreThanAKey(whole, proc)
          || (flow.trust.isFixed(whole)
              && (key instanceof Expr.Var || flow.trust.isCaller(key))
              && choosesMoreThanAKey(key, proc));
    }
    return choosesMoreThanAKey(cause, proc);
  }

  /** Whether it does more than pick an entry: a party has no other entry to turn to. */
  boolean choosesMoreThanAKey(Expr value, Proc proc) {
    return bearOn(value, proc, true);
  }

  private boolean bearOn(Expr value, Proc proc, boolean ignoresKeys) {
    return nesting.mentions(
        value,
        it ->
            flow.trust.isCaller(it)
                || (it instanceof Expr.Var(int variable) && brings(variable, proc, ignoresKeys)),
        it -> !(ignoresKeys && Part.isRead(it)));
  }

  private boolean brings(int variable, Proc proc, boolean ignoresKeys) {
    boolean isInItsActivation = true;
    for (Nesting.Step step : nesting.around(proc)) {
      Proc.Receive taker = step.taker();
      if (taker != null) {
        isInItsActivation = false;
        for (Proc.Bind bind : taker.binds()) {
          for (int i = 0; i < bind.patterns().size(); i++) {
            if (Terms.binders(bind.patterns().get(i)).contains(variable)) {
              return triggers.outsideCalls(taker).contains(bind)
                  || (triggers.privateCalls(taker).contains(bind)
                      && isPassedOn(routes.of(bind), i, ignoresKeys));
            }
          }
        }
      } else if (step.around() instanceof Proc.New fresh && fresh.slot() == variable) {
        // A name made here, such as the box of a payment, is as new as the call.
        return isInItsActivation;
      } else if (step.around() instanceof Proc.Split split
          && Terms.bound(split).contains(variable)) {
        boolean isTheAmount = step.branch() == 0 && variable == split.slot();
        return nesting.resolve(split.stack()) instanceof Expr.Var(int whole)
            && brings(whole, split, ignoresKeys)
            && (!isTheAmount || bearOn(split.amount(), split, ignoresKeys));
      }
    }
    return false;
  }

  /** A fault puts an entry of the state back as it was, whichever call once made it. */
  private boolean isPassedOn(Route route, int field, boolean ignoresKeys) {
    List<Object> key = List.of(route, field, ignoresKeys);
    Boolean known = passedOn.putIfAbsent(key, true);
    if (known == null) {
      known =
          !custody.isState(route)
              && route.sends.stream()
                  .allMatch(it -> bearOn(it.arguments().get(field), it, ignoresKeys));
      if (!known) {
        // What was found since may rest on the assumption.
        List<List<Object>> since =
            passedOn.sequencedKeySet().reversed().stream()
                .takeWhile(it -> !it.equals(key))
                .toList();
        since.forEach(it -> passedOn.remove(it, true));
      }
      passedOn.put(key, known);
    }
    return known;
  }

  /** Whether a number counts the call's payment, and a smaller payment would serve as well. */
  boolean couldPayLess(Expr number, Proc proc) {
    List<Proc> body = contractAround(proc);
    Set<Integer> payments = paymentsIn(body);
    Predicate<Expr> countsIt =
        it ->
            it instanceof Expr.Apply count
                && count.op() == Op.STACK_COUNT
                && nesting.resolve(count.operands().getFirst()) instanceof Expr.Var(int stack)
                && payments.contains(stack);
    return nesting.mentions(number, countsIt)
        && (onlyPaysIn(proc)
            || body.stream().noneMatch(it -> mayAskForEnough(it, payments, countsIt)));
  }

  private boolean mayAskForEnough(Proc proc, Set<Integer> payments, Predicate<Expr> countsIt) {
    boolean movesIt = payments.stream().anyMatch(it -> Terms.moves(Proc.operandsOf(proc), it));
    return switch (proc) {
      case Proc.Split split -> movesIt && !nesting.mentions(split.amount(), countsIt);
      case Proc.If test -> nesting.mentions(test.condition(), countsIt, it -> !isAgainstZero(it));
      case Proc.Match match ->
          movesIt || (Terms.bound(match).isEmpty() && nesting.mentions(match.target(), countsIt));
      case Proc.Send send ->
          isAPrivateCall(send)
              && (movesIt
                  || send.arguments().stream().anyMatch(it -> nesting.mentions(it, countsIt)));
      default -> false;
    };
  }

  private boolean isAgainstZero(Expr test) {
    return test instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && (op == Op.GREATER || op == Op.EQUAL || op == Op.NOT_EQUAL)
        && nesting.resolve(operands.getFirst()) instanceof Expr.Apply count
        && count.op() == Op.STACK_COUNT
        && operands.getLast().equals(new Expr.Const(new Data.Int(0)));
  }

  /** Whether its call brings a payment and takes nothing out, so that no one needs to make it. */
  boolean onlyPaysIn(Proc proc) {
    List<Proc> body = contractAround(proc);
    Set<Integer> payments = paymentsIn(body);
    return !payments.isEmpty() && body.stream().noneMatch(it -> mayTakeOut(it, payments));
  }

  private boolean mayTakeOut(Proc proc, Set<Integer> payments) {
    boolean movesOthers =
        Terms.uses(proc).stream()
            .filter(it -> routes.isStack(it) && !payments.contains(it))
            .anyMatch(it -> Terms.moves(Proc.operandsOf(proc), it));
    return proc instanceof Proc.Send send
        ? isAPrivateCall(send) || (movesOthers && routes.of(send).listeners.isEmpty())
        : movesOthers || proc instanceof Proc.Retire || proc instanceof Proc.Eval;
  }

  private boolean isAPrivateCall(Proc.Send send) {
    Route route = routes.of(send);
    return !route.listeners.isEmpty() && !(custody.isState(route) && isStored(route));
  }

  /** State, or an entry with tokens. Anything else may be a signal that sets a payout off. */
  private boolean isStored(Route route) {
    return triggers.isState(route) || route.sorts.contains(Sort.Basic.STACK);
  }

  /** The outermost receive around a process, and all that is in it. */
  private List<Proc> contractAround(Proc proc) {
    List<Proc.Receive> takers = nesting.takers(proc);
    List<Proc> body = new ArrayList<>();
    if (!takers.isEmpty()) {
      Terms.forEachProc(takers.getLast(), body::add);
    }
    return body;
  }

  /** The stacks that a contract's caller sends, and the parts that it splits them into. */
  private Set<Integer> paymentsIn(List<Proc> body) {
    Set<Integer> payments = new HashSet<>();
    for (Proc proc : body) {
      if (proc instanceof Proc.Receive receive) {
        triggers.outsideCalls(receive).stream()
            .flatMap(it -> it.patterns().stream())
            .flatMap(it -> Terms.binders(it).stream())
            .filter(routes::isStack)
            .forEach(payments::add);
      } else if (proc instanceof Proc.Split split
          && split.stack() instanceof Expr.Var(int whole)
          && payments.contains(whole)) {
        payments.addAll(Terms.bound(split));
      }
    }
    return payments;
  }
}
