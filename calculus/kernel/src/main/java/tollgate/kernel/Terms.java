package tollgate.kernel;

import static tollgate.kernel.Position.NONE;

import java.util.List;

/** Shorthands for core terms that have no source, as generators and tests write them. */
public final class Terms {
  private Terms() {}

  public static Expr slot(int slot) {
    return new Expr.Var(slot);
  }

  public static Expr number(long value) {
    return new Expr.Const(new Data.Int(value));
  }

  public static Expr text(String value) {
    return new Expr.Const(new Data.Text(value));
  }

  public static Expr apply(Op op, Expr... operands) {
    return new Expr.Apply(NONE, op, List.of(operands));
  }

  public static Expr quote(long cost, List<Integer> captures, Proc body) {
    return new Expr.Quote(NONE, cost, new Body(captures, body));
  }

  public static Pattern binder(int slot) {
    return new Pattern.Bind(slot);
  }

  public static Shape shape(Linear toll, Sort... fields) {
    return new Shape(List.of(fields), toll);
  }

  /** {@code constant + coefficient · measure}. */
  public static Linear linear(long constant, long coefficient, Measure measure) {
    return new Linear(constant, List.of(new Linear.Term(coefficient, measure)));
  }

  public static Proc par(Proc... parts) {
    return new Proc.Par(List.of(parts));
  }

  /** One new name with one shape. */
  public static Proc fresh(int slot, Shape shape, Proc... parts) {
    return new Proc.New(slot, List.of(ChannelType.of(shape)), par(parts));
  }

  public static Proc send(Expr channel, Shape shape, Expr... arguments) {
    return new Proc.Send(NONE, channel, shape, List.of(arguments));
  }

  public static Proc.Bind bind(Expr channel, Shape shape, Pattern... patterns) {
    return new Proc.Bind(channel, shape, List.of(patterns), false);
  }

  public static Proc receive(Proc.Bind bind, Linear reserve, List<Integer> captures, Proc body) {
    return new Proc.Receive(NONE, List.of(bind), false, reserve, new Body(captures, body), null);
  }

  public static Proc contract(Proc.Bind bind, List<Integer> captures, Proc body) {
    return new Proc.Receive(NONE, List.of(bind), true, Linear.ZERO, new Body(captures, body), null);
  }

  public static Proc when(Expr condition, Proc then, Proc otherwise) {
    return new Proc.If(NONE, condition, then, otherwise);
  }

  /** A match with one case. */
  public static Proc let(Expr value, Pattern pattern, Proc body) {
    return new Proc.Match(NONE, value, List.of(new Proc.Case(pattern, body)));
  }
}
