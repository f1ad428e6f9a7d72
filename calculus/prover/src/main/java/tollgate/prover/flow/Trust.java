package tollgate.prover.flow;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;

/** What a program has from its own deployment, whom it has checked, and what it gives to anyone. */
public final class Trust {
  private final Flow flow;
  private @Nullable Set<Value> givenToAnyone;

  Trust(Flow flow) {
    this.flow = flow;
  }

  /** Whether an expression is a receive's caller, as the machine or a message gave it. */
  public boolean isCaller(Expr expr) {
    return Terms.isCaller(expr)
        || (expr instanceof Expr.Var(int variable)
            && (flow.draft.variables().isCaller(variable)
                || flow.successions().isCaller(variable)));
  }

  /** Whether an expression is made of nothing but literals and what the deployment gives. */
  public boolean isFixed(Expr expr) {
    return switch (flow.nesting().resolve(expr)) {
      case Expr.Var(int variable) ->
          flow.draft.inputs().contains(variable) || flow.draft.purses().contains(variable);
      case Expr.Apply(_, Op op, List<Expr> operands) ->
          operands.isEmpty()
              ? op == Op.DEPLOYER || op == Op.SIGNERS
              : op != Op.VIEW
                  && operands.stream()
                      .allMatch(
                          it ->
                              it instanceof Expr.Var
                                  ? !(flow.nesting().resolve(it) instanceof Expr.Apply inner
                                          && !inner.operands().isEmpty())
                                      && isFixed(it)
                                  : isFixed(it));
      case Expr.Const _ -> true;
      case Expr.Matches _, Expr.Quote _ -> false;
    };
  }

  /** Whether the source lets the code in a branch act in the deployer's name. */
  public boolean speaksForTheDeployer(Nesting.Step step) {
    return Terms.isAsDeployer(step.around()) || checksItsCaller(step);
  }

  /** Whether a branch is taken only for a caller whom the deployment itself has named. */
  public boolean checksItsCaller(Nesting.Step step) {
    for (Nesting.Fact fact : flow.nesting().facts(step)) {
      boolean isLeft = fact.op() == Op.EQUAL && isCaller(flow.nesting().resolve(fact.left()));
      boolean isRight =
          (fact.op() == Op.EQUAL || fact.op() == Op.CONTAINS)
              && isCaller(flow.nesting().resolve(fact.right()));
      if ((isLeft && isFixed(fact.right())) || (isRight && isFixed(fact.left()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a name is the program's own, and was given only to those that the program chose. */
  boolean isOwnName(Value name) {
    return name instanceof Value.Name
        && !flow.published.contains(name)
        && !givenToAnyone().contains(name);
  }

  /** What is registered, or sent on an open name or to a caller who was not checked. */
  public Set<Value> givenToAnyone() {
    if (givenToAnyone == null) {
      Set<Value> given = new HashSet<>(flow.registered());
      for (Proc.Send send : flow.sends) {
        if (flow.values(send.channel()).stream().anyMatch(this::mayBeAnyones)
            && flow.nesting().around(send).stream().noneMatch(this::checksItsCaller)) {
          send.arguments().forEach(it -> given.addAll(flow.values(it)));
        }
      }
      givenToAnyone = Flow.closure(given);
    }
    return givenToAnyone;
  }

  private boolean mayBeAnyones(Value channel) {
    return channel instanceof Value.Foreign
        ? Flow.isFromCaller(channel)
        : !Flow.hasIdentity(channel);
  }
}
