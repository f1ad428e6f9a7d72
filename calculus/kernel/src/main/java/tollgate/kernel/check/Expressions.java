package tollgate.kernel.check;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Sort.Basic;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Refusal.Cause;

/** The rules for expressions: their steps, the stacks they move and what is known of them. */
final class Expressions {
  /** An expression whose operands are being checked, inside the one that was open when it began. */
  private final class Open {
    final @Nullable Open outer = open;
    final Expr expr;
    final List<Expr> operands;
    final Known[] values;
    int done;

    Open(Expr expr, List<Expr> operands) {
      this.expr = expr;
      this.operands = operands;
      this.values = new Known[operands.size()];
    }
  }

  private final Frame frame;
  private final TokenCount account;
  private final Patterns patterns;
  private final Primitives primitives;
  private final Queue<Activation> later;
  private @Nullable Open open;

  Expressions(Frame frame, TokenCount account, Patterns patterns, Queue<Activation> later) {
    this.frame = frame;
    this.account = account;
    this.patterns = patterns;
    this.primitives = new Primitives(account);
    this.later = later;
  }

  Known plain(Expr expr) {
    return check(expr).expect(false);
  }

  void stack(Expr expr) {
    check(expr).expect(true);
  }

  Known check(Expr expr) {
    Known value = begin(expr);
    for (Open top = open; top != null; top = open) {
      if (value != null) {
        top.values[top.done++] = value;
      }
      value = top.done < top.values.length ? begin(top.operands.get(top.done)) : end(top);
    }
    return Objects.requireNonNull(value);
  }

  /** What is known of an expression, or null if it must wait for its operands. */
  private @Nullable Known begin(Expr expr) {
    return switch (expr) {
      case Expr.Var e -> frame.use(e.slot());
      case Expr.Const e -> Known.literal(e.value());
      case Expr.Apply e ->
          e.op() == Op.STACK_COUNT ? count(e.operands().get(0)) : await(e, e.operands());
      case Expr.Matches e -> await(e, List.of(e.target()));
      case Expr.Quote e -> quote(e);
    };
  }

  private @Nullable Known await(Expr expr, List<Expr> operands) {
    open = new Open(expr, operands);
    return null;
  }

  private Known end(Open done) {
    open = done.outer;
    if (done.expr instanceof Expr.Matches matches) {
      account.step(Steps.BRANCH);
      done.values[0].expect(false);
      patterns.test(matches.pattern());
      return Known.ANY;
    }
    Op op = ((Expr.Apply) done.expr).op();
    account.step(Steps.primitiveMax(op));
    return primitives.apply(op, done.values);
  }

  private Known count(Expr operand) {
    if (!(operand instanceof Expr.Var variable)) {
      throw new Refused(Cause.LINEARITY, "only a variable's stack can be counted");
    }
    frame.inspect(variable.slot()).expect(true);
    account.step(Steps.primitiveMax(Op.STACK_COUNT));
    return Known.of(Basic.NAT, null);
  }

  private Known quote(Expr.Quote quote) {
    account.step(Steps.QUOTE);
    Known[] captures = frame.capture(quote.body(), false);
    later.add(
        Activation.direct(
            quote, quote.at(), captures, Linear.of(quote.cost()), quote.body().proc()));
    return Known.ANY;
  }
}
