package tollgate.prover.check;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * A fault undoes one activation. What its call pays in any other stays paid, and unrecorded.
 * Writing state counts as paying, since it may be a credit.
 */
final class Payouts {
  private enum Source {
    CALLER,
    PROGRAM
  }

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Publishers publishers;
  private final IdentityHashMap<Proc, Boolean> paying = new IdentityHashMap<>();

  /** The private contracts' routes that are called by code beside a payment. */
  private final Set<Route> calledBeside = new HashSet<>();

  /** Those whose contracts may pay. */
  private final Set<Route> payers = new HashSet<>();

  Payouts(Flow flow, Routes routes, Custody custody, Triggers triggers, Publishers publishers) {
    this.publishers = publishers;
    this.custody = custody;
    this.triggers = triggers;
    this.flow = flow;
    this.routes = routes;
    List<Route> calls = routes.all().stream().filter(triggers::isCall).toList();
    do {
      paying.clear();
    } while (payers.addAll(
        calls.stream()
            .filter(it -> it.receives().stream().anyMatch(each -> pays(each.body().proc())))
            .toList()));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          calledBeside.addAll(
              calls.stream()
                  .filter(it -> it.sends.stream().anyMatch(send -> isBesideOne(send, true)))
                  .toList());
    }
  }

  /** Whether another activation of a process's call may pay, whatever becomes of this one. */
  boolean haveBeenMade(Proc proc) {
    return isBesideOne(proc, false);
  }

  private boolean isBesideOne(Proc proc, boolean countsItsOwn) {
    boolean counts = countsItsOwn;
    for (Nesting.Step step : flow.nesting().around(proc)) {
      Proc.Receive taker = step.taker();
      if (taker != null && taker.persistent()) {
        return taker.binds().stream().map(routes::of).anyMatch(calledBeside::contains);
      }
      if (counts
          && step.around() instanceof Proc.Par(List<Proc> parts)
          && IntStream.range(0, parts.size())
              .anyMatch(i -> i != step.branch() && pays(parts.get(i)))) {
        return !flow.nesting().takers(step.around()).isEmpty();
      }
      counts |= step.leavesTheActivation();
    }
    return false;
  }

  /** Whether a process itself gives tokens away. */
  boolean isOne(Proc proc) {
    return proc instanceof Proc.Deposit
        || (proc instanceof Proc.Send send
            && routes.of(send).listeners.isEmpty()
            && routes.of(send).sorts.contains(Sort.Basic.STACK))
        || Terms.parts(proc).stream()
            .anyMatch(it -> it instanceof Expr.Apply apply && apply.op() == Op.STACK_REHOME);
  }

  /** Whether it pays or splits tokens that its caller did not bring. */
  boolean givesAway(Proc proc) {
    return (isOne(proc) || proc instanceof Proc.Split) && movesOthers(proc);
  }

  boolean movesOthers(Proc proc) {
    return sourcesOf(proc).contains(Source.PROGRAM);
  }

  /** Whether it is in a contract, and moves only tokens that the call did not bring. */
  boolean paysFromState(Proc proc) {
    return sourcesOf(proc).equals(Set.of(Source.PROGRAM))
        && flow.nesting().takers(proc).stream()
            .anyMatch(it -> !triggers.outsideCalls(it).isEmpty());
  }

  private Set<Source> sourcesOf(Proc proc) {
    Set<Source> found = EnumSet.noneOf(Source.class);
    trace(stacksIn(Proc.operandsOf(proc), proc), proc, new HashSet<>(), found);
    return found;
  }

  /** The stacks that some of a process's operands move. */
  List<Integer> stacksIn(List<Expr> operands, Proc proc) {
    return Terms.uses(proc).stream()
        .filter(it -> routes.isStack(it) && Terms.moves(operands, it))
        .toList();
  }

  private void trace(List<Integer> stacks, Proc where, Set<Integer> seen, Set<Source> found) {
    for (int stack : stacks.stream().filter(seen::add).toList()) {
      Proc binder =
          flow.nesting().around(where).stream()
              .map(Nesting.Step::around)
              .filter(it -> Terms.bound(it).contains(stack))
              .findFirst()
              .orElse(null);
      if (binder == null) {
        found.add(Source.PROGRAM);
      } else if (binder instanceof Proc.Receive receive) {
        Expr held = new Expr.Var(stack);
        Proc.Bind bind =
            receive.binds().stream().filter(it -> Terms.fieldOf(held, it) >= 0).toList().getFirst();
        Route route = routes.of(bind);
        if (triggers.outsideCalls(receive).contains(bind) && !custody.isState(route)) {
          found.add(Source.CALLER);
        } else if (route.sends.isEmpty() || custody.outlastsACall(route)) {
          found.add(Source.PROGRAM);
        } else {
          for (Proc.Send send : route.sends) {
            List<Expr> sent = List.of(send.arguments().get(Terms.fieldOf(held, bind)));
            trace(stacksIn(sent, send), send, seen, found);
          }
        }
      } else {
        trace(stacksIn(Proc.operandsOf(binder), binder), binder, seen, found);
      }
    }
  }

  /** Whether some call of this program goes on to one that may pay for it. */
  boolean areAskedFor() {
    return flow.sends().stream().anyMatch(this::asksForOne);
  }

  /** Whether a process calls an import that handles tokens. */
  boolean asksForOne(Proc proc) {
    return proc instanceof Proc.Send send
        && !flow.nesting().takers(send).isEmpty()
        && flow.values(send.channel()).stream()
            .anyMatch(
                it ->
                    it instanceof Value.Name(int variable)
                        && flow.isImport(variable)
                        && publishers.mayBe(variable, other -> other.handlesTokens));
  }

  /** Whether it writes state. */
  boolean isARecord(Proc proc) {
    return proc instanceof Proc.Send send
        && routes.of(send).channels.stream().noneMatch(flow::isBox)
        && custody.outlastsACall(routes.of(send));
  }

  private boolean pays(Proc proc) {
    Boolean known = paying.putIfAbsent(proc, false);
    if (known == null) {
      known =
          isOne(proc)
              || isARecord(proc)
              || switch (proc) {
                case Proc.Send send -> payers.contains(routes.of(send)) || asksForOne(send);
                case Proc.Eval eval ->
                    flow.quotes(eval.code()).stream().anyMatch(it -> pays(it.body().proc()));
                case Proc.Receive receive when receive.persistent() -> false;
                default -> Terms.children(proc).stream().anyMatch(this::pays);
              };
      paying.put(proc, known);
    }
    return known;
  }
}
