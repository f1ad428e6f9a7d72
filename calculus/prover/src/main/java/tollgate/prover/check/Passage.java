package tollgate.prover.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/** Finds totals of payments whose tokens can leave again and not lower them. */
record Passage(Flow flow, Routes routes, Origins origins) {
  /** Whether a cycle of terms adds such a payment, and takes nothing off in the same step. */
  boolean inflates(List<Site> cycle, Triggers triggers, Predicate<Site> lowersTooLittle) {
    return cycle.stream()
        .filter(sum -> is(sum, Op.ADD) && cycle.stream().noneMatch(it -> takesOff(it, sum)))
        .flatMap(sum -> sum.operands().stream())
        .flatMap(it -> origins.behind(it).stream())
        .filter(it -> is(it, Op.STACK_COUNT) && isPayment(it.operand(0)))
        .anyMatch(
            it ->
                it.operand(0).expr() instanceof Expr.Var(int stack)
                    && (!isKept(stack, new HashSet<>())
                        || flow.sends().stream()
                            .anyMatch(
                                send ->
                                    fillsALeakingPot(
                                        send,
                                        stack,
                                        back ->
                                            triggers.isForOthers(back)
                                                && keepsTotal(back, cycle, lowersTooLittle)))));
  }

  /** Whether the field that a stack is put in can be put back short, by one of some sends. */
  private boolean fillsALeakingPot(Proc.Send filling, int stack, Predicate<Proc.Send> counts) {
    Route state = routes.of(filling);
    for (int pot : fieldsWith(stack, filling)) {
      for (Proc.Send putBack : state.sends) {
        if (state.binds().stream().noneMatch(it -> keepsPot(it, putBack, pot))
            && counts.test(putBack)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean keepsTotal(Proc.Send putBack, List<Site> cycle, Predicate<Site> lowersTooLittle) {
    Predicate<Site> isInCycle = it -> cycle.stream().anyMatch(it::isSameTerm);
    List<Site> totals =
        putBack.arguments().stream()
            .map(it -> new Site(it, putBack))
            .filter(
                field ->
                    origins.beneath(List.of(field), it -> !is(it, Op.STACK_JOIN)).stream()
                        .anyMatch(isInCycle))
            .toList();
    return !totals.isEmpty()
        && totals.stream()
            .allMatch(
                total ->
                    isInCycle.test(total)
                        ? lowersTooLittle.test(total)
                        : routes.of(putBack).binds().stream()
                            .anyMatch(it -> Terms.fieldOf(total.expr(), it) >= 0));
  }

  /** A split's rest is another variable, which counts only if the part is put back too. */
  private boolean keepsPot(Proc.Bind taken, Proc.Send putBack, int pot) {
    return Terms.wholeBinders(taken.patterns().get(pot)).stream()
        .anyMatch(it -> isAllIn(putBack, it));
  }

  private boolean isAllIn(Proc.Send send, int stack) {
    return Terms.moves(send.arguments(), stack)
        || flow.nesting().around(send).stream()
            .filter(it -> !(it.around() instanceof Proc.Send))
            .map(
                it -> heirsOf(stack, it.around()).limit(isTooFew(it) ? 1 : Long.MAX_VALUE).toList())
            .anyMatch(
                heirs ->
                    !heirs.isEmpty()
                        && heirs.stream().allMatch(it -> it != stack && isAllIn(send, it)));
  }

  /** There a split's first variable has the whole stack. */
  private static boolean isTooFew(Nesting.Step step) {
    return step.around() instanceof Proc.Split && step.branch() == 1;
  }

  private static List<Integer> fieldsWith(int stack, Proc.Send send) {
    return IntStream.range(0, send.arguments().size())
        .filter(i -> Terms.moves(List.of(send.arguments().get(i)), stack))
        .boxed()
        .toList();
  }

  private boolean takesOff(Site term, Site sum) {
    return is(term, Op.SUBTRACT)
        && flow.nesting().takers(term.proc()).equals(flow.nesting().takers(sum.proc()));
  }

  private static boolean is(Site site, Op op) {
    return site.expr() instanceof Expr.Apply it && it.op() == op;
  }

  private boolean isPayment(Site stack) {
    return flow.nesting().takers(stack.proc()).stream()
        .flatMap(it -> it.binds().stream())
        .anyMatch(it -> Terms.fieldOf(stack.expr(), it) >= 0 && !routes.isClosed(routes.of(it)));
  }

  /** Whether some way brings any of a stack to a message that waits, unlike a contract's. */
  private boolean isKept(int stack, Set<Integer> seen) {
    return seen.add(stack) && flow.procs.stream().anyMatch(it -> keeps(it, stack, seen));
  }

  private boolean keeps(Proc proc, int stack, Set<Integer> seen) {
    if (proc instanceof Proc.Send send
        && Terms.moves(send.arguments(), stack)
        && !routes.of(send).receives().stream().allMatch(Keepers::isContract)) {
      return true;
    }
    return heirsOf(stack, proc).anyMatch(it -> isKept(it, seen));
  }

  /** The variables that a process hands a stack's tokens on to. */
  Stream<Integer> heirsOf(int stack, Proc proc) {
    if (!(proc instanceof Proc.Send send)) {
      return Terms.moves(Proc.operandsOf(proc), stack)
          ? Terms.bound(proc).stream()
          : Stream.empty();
    }
    return fieldsWith(stack, send).stream()
        .flatMap(i -> routes.of(send).binds().stream().map(it -> it.patterns().get(i)))
        .flatMap(it -> Terms.wholeBinders(it).stream());
  }
}
