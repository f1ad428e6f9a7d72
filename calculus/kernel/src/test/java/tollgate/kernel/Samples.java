package tollgate.kernel;

import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.linear;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;
import static tollgate.kernel.Terms.when;

import java.util.Arrays;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Sort.Basic;

/** Valid values that between them use every tag of the encoding. */
public final class Samples {
  private static final int AT = Position.of(300, 7);
  private static final Shape LOOP = shape(linear(2, 4, Measure.of(0)), Basic.LIST);
  private static final Shape CALL =
      shape(Linear.of(1), Basic.STACK, new Sort.Code(3), new Sort.Chan(Shape.plain(1)));

  private Samples() {}

  public static Data data() {
    return new Data.Tuple(
        List.of(
            Data.NIL,
            new Data.Bool(true),
            new Data.Int(-300),
            new Data.Text("Zürich → 東京"),
            new Data.Uri("rho:io:stdout"),
            new Data.Blob(Bytes.fromHex("00ff")),
            new Data.ListOf(List.of()),
            new Data.SetOf(List.of(new Data.Int(2), new Data.Text("a"), new Data.Int(-1))),
            new Data.MapOf(List.of(new Data.Entry(new Data.Text("k"), Data.NIL)))));
  }

  /** Slots: 0 rows, 1 id, 2 payer, 3 sponsor, 4 import, 5 publication, 6 open, 7 to 9 draws. */
  public static Program program() {
    Header header =
        new Header(
            List.of(
                new Header.Parameter("rows", Basic.LIST), new Header.Parameter("id", Basic.TEXT)),
            List.of("payer", "sponsor"),
            List.of(new Header.Import("auction", ChannelType.of(CALL))),
            List.of(new Header.Publication("lane/", 1, ChannelType.of(LOOP))),
            List.of(new Header.Open(new Data.Text("board"), ChannelType.PLAIN)),
            List.of(
                new Header.Draw(0, new Amount.Sum(0, 1)),
                new Header.Draw(1, new Amount.Fuel(Linear.of(5))),
                new Header.Draw(0, new Amount.Money(Linear.of(100)))));
    return new Program(header, linear(500, 4, Measure.of(0)), par(loop(), money(), rest()), "Nil");
  }

  private static Proc loop() {
    Pattern cons = new Pattern.Compound(Pattern.Form.LIST, List.of(Pattern.WILDCARD), binder(2));
    Proc body = let(slot(1), cons, send(slot(0), LOOP, slot(2)));
    return par(
        contract(bind(slot(5), LOOP, binder(1)), List.of(5), body), send(slot(5), LOOP, slot(0)));
  }

  private static Proc money() {
    Proc call = send(slot(4), CALL, slot(10), quote(1, List.of(), new Proc.Retire(AT)), slot(6));
    Proc emit = new Proc.Emit(AT, slot(0), text("sponsored"));
    return par(
        new Proc.Split(AT, slot(7), number(5), 10, call, new Proc.Deposit(AT, slot(10), slot(2))),
        new Proc.Fund(AT, 8, Linear.of(5), new Body(List.of(3, 9), emit), Proc.NIL));
  }

  private static Proc rest() {
    Pattern pattern =
        new Pattern.And(
            new Pattern.Or(Pattern.Type.TEXT, new Pattern.Literal(data())),
            new Pattern.Not(new Pattern.Same(1)));
    Proc.Bind peek = new Proc.Bind(slot(10), Shape.plain(1), List.of(binder(0)), true);
    Proc.Deadline deadline = new Proc.Deadline(apply(Op.NOW), Proc.NIL);
    Body body = new Body(List.of(), new Proc.Eval(AT, slot(0), 9));
    List<Proc> everyPlainOp =
        Arrays.stream(Op.values())
            .filter(op -> !op.name().startsWith("STACK_") && op != Op.VIEW)
            .map(op -> let(applyToNumbers(op), Pattern.WILDCARD, Proc.NIL))
            .toList();
    return new Proc.New(
        10,
        List.of(ChannelType.PLAIN),
        par(
            when(new Expr.Matches(AT, slot(0), pattern), new Proc.Par(everyPlainOp), Proc.NIL),
            new Proc.Try(AT, Proc.NIL, Proc.NIL),
            new Proc.Send(AT, slot(10), Shape.plain(0), List.of(), true, number(1000)),
            new Proc.Receive(AT, List.of(peek), false, Linear.of(11), body, deadline)));
  }

  private static Expr applyToNumbers(Op op) {
    Expr[] operands = new Expr[op.arity() == Op.ANY_ARITY ? 2 : op.arity()];
    Arrays.fill(operands, number(1));
    return apply(op, operands);
  }
}
