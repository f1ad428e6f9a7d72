package tollgate.soundness;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Measure.NONE;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.linear;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;

/**
 * What the checker believes of sizes is true of the machine's primitives and patterns, on operands
 * of every kind. Each result is sent under a toll on its size, with the least fuel that checks.
 */
class SizeRulesTest {
  private static final Data ONE = new Data.Int(1);
  private static final Data PAIR = new Data.Tuple(List.of(ONE, new Data.Text("b")));
  private static final List<Expr> OPERANDS =
      Stream.of(
              Data.NIL,
              new Data.Bool(true),
              new Data.Int(-3),
              ONE,
              new Data.Int(5),
              new Data.Text("é𝄞"),
              new Data.Text("00ff"),
              new Data.Uri("rho:id"),
              new Data.Blob(Bytes.fromHex("010203")),
              PAIR,
              new Data.ListOf(List.of()),
              new Data.ListOf(List.of(PAIR, PAIR, PAIR)),
              new Data.SetOf(List.of(ONE, PAIR)),
              new Data.MapOf(List.of(new Data.Entry(ONE, ONE), new Data.Entry(PAIR, ONE))))
          .<Expr>map(Expr.Const::new)
          .toList();

  /** The first holds the checker to its upper bounds, and the second to its exact sizes. */
  private static final List<Measure> MEASURES =
      List.of(new Measure(0, NONE, 50, false), new Measure(NONE, 0, 50, false));

  private static final long FUEL_MAX = 1 << 20;

  @Test
  void everyPrimitivesResultIsWithinItsBound() {
    long ran =
        Arrays.stream(Op.values())
            .parallel()
            .flatMap(
                op ->
                    tuples(op.arity() == Op.ANY_ARITY ? 2 : op.arity())
                        .map(each -> new Expr.Apply(0, op, each)))
            .mapToLong(result -> run(measure -> pay(measure, result)))
            .sum();
    assertThat(ran).isGreaterThan(5000);
  }

  @Test
  void everyPatternsRestIsWithinItsBound() {
    long ran = 0;
    for (Pattern.Form form : Pattern.Form.values()) {
      for (int items = 0; items <= 2; items++) {
        Pattern pattern = new Pattern.Compound(form, nCopies(items, Pattern.WILDCARD), binder(1));
        for (Expr value : OPERANDS) {
          ran += run(measure -> let(value, pattern, pay(measure, slot(1))));
        }
      }
    }
    assertThat(ran).isGreaterThan(100);
  }

  /** A proof may charge a field of sort List at the limit, so the test must precede the toll. */
  @Test
  void aNumberInAFieldForListsFaultsBeforeItsTollIsTaken() {
    Expr huge = apply(Op.DIVIDE, number(1 << 30), number(1));
    assertThat(
            run(measure -> send(text("c"), shape(linear(0, 10, measure), Sort.Basic.LIST), huge)))
        .isOne();
  }

  @Test
  void aQuoteThatIsReallyANumberIsNotTakenToBeSmall() {
    Expr five = quote(1, List.of(), new Proc.Eval(0, new Expr.Const(new Data.Int(5)), 0));
    assertThat(run(measure -> pay(measure, five))).isZero();
  }

  private static Stream<List<Expr>> tuples(int arity) {
    if (arity == 0) {
      return Stream.of(List.of());
    }
    return tuples(arity - 1)
        .flatMap(
            start ->
                OPERANDS.stream()
                    .map(
                        last -> {
                          List<Expr> longer = new ArrayList<>(start);
                          longer.add(last);
                          return longer;
                        }));
  }

  private static Proc pay(Measure measure, Expr value) {
    return send(text("c"), shape(linear(0, 10, measure), Sort.Basic.ANY), value);
  }

  /** Runs a body under each measure that the checker accepts it with, and counts those. */
  private static int run(Function<Measure, Proc> body) {
    int ran = 0;
    for (Measure measure : MEASURES) {
      Proc proc = body.apply(measure);
      if (Checker.check(encode(FUEL_MAX, proc)) instanceof VerifiedProgram) {
        Exchange exchange = new Exchange(Budget.DEFAULT);
        exchange.submit("user", Checker.check(encode(leastFuel(proc), proc)).orThrow(), List.of());
        exchange.finish();
        ran++;
      }
    }
    return ran;
  }

  private static long leastFuel(Proc proc) {
    long enough = FUEL_MAX;
    for (long tooLittle = -1; enough - tooLittle > 1; ) {
      long fuel = (tooLittle + enough) / 2;
      if (Checker.check(encode(fuel, proc)) instanceof VerifiedProgram) {
        enough = fuel;
      } else {
        tooLittle = fuel;
      }
    }
    return enough;
  }

  private static byte[] encode(long fuel, Proc proc) {
    return ProgramCodec.encode(new Program(Header.PLAIN, Linear.of(fuel), proc, ""));
  }
}
