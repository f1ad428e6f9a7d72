package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Origins.Site;

/**
 * The ways by which a caller can get tokens back, to pay them in again. One that waits for a time
 * or a phase, or for a party that the deployment names, is taken not to be the caller's to repeat.
 */
final class Turnover {
  private final Flow flow;
  private final Routes routes;
  private final Sequels sequels;
  private final Payouts payouts;
  private final Choices choices;
  private final Origins origins;

  /** Of what anyone can set off at any time. */
  private final Triggers ungated;

  /** The stacks that anyone can have paid out or dropped, again and again. */
  private final List<Site> ways;

  Turnover(Flow flow, Routes routes, Triggers triggers, Origins origins) {
    this.origins = origins;
    Custody custody = new Custody(flow, routes);
    this.payouts = new Payouts(flow, routes, custody, triggers, Publishers.JUDGED);
    this.choices = Choices.erringTowardsTheCall(flow, routes, triggers, custody);
    this.sequels = new Sequels(flow, routes, custody, triggers);
    this.routes = routes;
    this.flow = flow;
    this.ungated = new Triggers(flow, routes, it -> flow.trust.checksItsCaller(it) || isAGate(it));
    this.ways =
        flow.procs.stream()
            .filter(this::mayRepeat)
            .flatMap(it -> Stream.concat(paidBy(it), droppedBy(it)))
            .filter(
                it -> sequels.beside(it.proc()).stream().noneMatch(Proc.Retire.class::isInstance))
            .toList();
  }

  /** Those that may go round past a total. A caller's own do only if that call has counted them. */
  List<Site> waysOutPast(List<Site> total) {
    Set<Integer> counted = new HashSet<>();
    for (Site term : origins.beneath(total, _ -> true)) {
      if (term.expr() instanceof Expr.Apply(_, Op op, List<Expr> operands)
          && op == Op.STACK_COUNT
          && operands.getFirst() instanceof Expr.Var(int stack)) {
        counted.add(stack);
      }
    }
    Set<Proc> sameCall = Collections.newSetFromMap(new IdentityHashMap<>());
    total.forEach(it -> sameCall.addAll(sequels.beside(it.proc())));
    return ways.stream()
        .filter(
            it ->
                !payouts.isOne(it.proc())
                    || payouts.movesOthers(it.proc())
                    || (sameCall.contains(it.proc())
                        && !Collections.disjoint(payouts.stacksBehind(it.proc()), counted)))
        .toList();
  }

  private boolean mayRepeat(Proc proc) {
    return ungated.isForOthers(proc)
        && flow.nesting().takers(proc).stream().anyMatch(Proc.Receive::persistent);
  }

  private Stream<Site> paidBy(Proc proc) {
    boolean leaves =
        proc instanceof Proc.Deposit deposit
            ? !flow.trust.isFixed(deposit.address())
            : proc instanceof Proc.Send send && routes.of(send).listeners.isEmpty();
    return leaves
        ? payouts.stacksIn(Proc.operandsOf(proc), proc).stream().flatMap(it -> ifPaidIn(it, proc))
        : Stream.empty();
  }

  /** The program's stacks that a process binds, and that some path lets go home. */
  private Stream<Site> droppedBy(Proc proc) {
    boolean bindsItsOwn =
        proc instanceof Proc.Receive wait
            ? !ungated.takesOthersMessages(wait)
            : proc instanceof Proc.Split && payouts.movesOthers(proc);
    if (!bindsItsOwn) {
      return Stream.empty();
    }
    Proc body = Terms.children(proc).getFirst();
    return Terms.bound(proc).stream()
        .filter(routes::isStack)
        .flatMap(
            stack ->
                dropsOf(stack, body)
                    // All the Nils of a program are one term, which stands in no one place.
                    .filter(it -> !it.equals(Proc.NIL) && mayRepeat(it) && !isEmpty(stack, it))
                    .flatMap(it -> ifPaidIn(stack, it)));
  }

  private Stream<Site> ifPaidIn(int stack, Proc where) {
    return payouts.mayHoldPayments(stack, where)
        ? Stream.of(new Site(new Expr.Var(stack), where))
        : Stream.empty();
  }

  private boolean isEmpty(int stack, Proc where) {
    Expr count = new Expr.Apply(Position.NONE, Op.STACK_COUNT, List.of(new Expr.Var(stack)));
    return flow.nesting().facts(where).stream()
        .anyMatch(
            it ->
                Numbers.ORDERS.contains(it.op())
                    && flow.nesting().isSame(it.left(), count)
                    && it.right().equals(new Expr.Const(new Data.Int(0))));
  }

  private Stream<Proc> dropsOf(int stack, Proc proc) {
    if (Terms.moves(Proc.operandsOf(proc), stack)) {
      return Stream.empty();
    }
    return Terms.mayMove(proc, stack)
        ? Terms.pathsOf(proc, stack).stream().flatMap(it -> dropsOf(stack, it))
        : Stream.of(proc);
  }

  /** Whether a step is taken only at some times, or in some phase of the state. */
  private boolean isAGate(Nesting.Step step) {
    Proc test = step.around();
    if (test instanceof Proc.Receive) {
      return Terms.patterns(test).stream().anyMatch(Pattern.Literal.class::isInstance);
    }
    return (test instanceof Proc.If || (test instanceof Proc.Match it && it.cases().size() > 1))
        && flow.nesting()
            .mentions(Proc.operandsOf(test).getFirst(), it -> isATimeOrAPhase(it, test));
  }

  private boolean isATimeOrAPhase(Expr part, Proc test) {
    return part instanceof Expr.Apply apply
        ? apply.op() == Op.NOW || apply.op() == Op.HEIGHT
        : part instanceof Expr.Var
            && flow.nesting().resolve(part).equals(part)
            && (flow.isWithin(part, Kind.BOOL) || flow.isWithin(part, Kind.TEXT))
            && !flow.trust.isFixed(part)
            && !choices.bearOn(part, test);
  }
}
