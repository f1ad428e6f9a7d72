package tollgate.kernel.check;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.linear;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.Formula.Operator;
import tollgate.kernel.Header;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Refusal.Cause;

/** What the second version of programs adds: formulas, and products of measures. */
class NonlinearTest {
  private static final Formula A = new Formula.Input(0);
  private static final Formula B = new Formula.Input(1);
  private static final List<Header.Parameter> TWO =
      List.of(new Header.Parameter("a", Sort.Basic.INT), new Header.Parameter("b", Sort.Basic.ANY));
  private static final Linear AREA = linear(1, 3, Measure.of(0).times(Measure.of(1)));

  @Test
  void aFormulaIsDrawnExactly() {
    assertThat(drawn(Operator.MULTIPLY, 35, 12)).isEqualTo(420);
    assertThat(drawn(Operator.DIVIDE, 149, 50)).isEqualTo(2);
    assertThat(drawn(Operator.REMAINDER, 149, 50)).isEqualTo(49);
    assertThat(drawn(Operator.ADD, 149, 50)).isEqualTo(199);
    assertThat(drawn(Operator.SUBTRACT, 149, 50)).isEqualTo(99);
    assertThat(drawn(Operator.MAX, -3, 50)).isEqualTo(50);
    assertThat(drawn(Operator.TURNS, 101, 50)).isEqualTo(3);
    assertThat(drawn(Operator.TURNS, 0, 0)).isZero();
  }

  @Test
  void argumentsThatMakeAFormulaFailOrADrawNegativeAreRefused() {
    assertThat(
            List.of(
                call(Operator.MULTIPLY, 1L << 32, 1L << 32),
                call(Operator.DIVIDE, 1, 0),
                call(Operator.REMAINDER, 1, 0),
                call(Operator.TURNS, 1, 0),
                call(Operator.TURNS, 1, -1),
                call(Operator.SUBTRACT, 1, 2)))
        .allMatch(it -> it instanceof Refusal refusal && refusal.cause() == Cause.ARGUMENTS);
    assertThat(call(Operator.DIVIDE, 1, 0).toString()).contains("(a / b)");
  }

  @Test
  void aFormulaSeesTheStartASumAndEarlierFormulas() {
    Formula later = new Formula.Binary(Operator.ADD, new Formula.Input(2), new Formula.Start());
    Instance instance =
        check(drawing(new Amount.Sum(1, Amount.Sum.WHOLE_ROW), later))
            .orThrow()
            .instantiate(
                List.of(new Data.Int(0), new Data.ListOf(nCopies(3, new Data.Int(7)))),
                List.of(Hash.ZERO),
                1000)
            .instanceOrThrow();

    assertThat(instance.inputs()).endsWith(new Data.Int(21), new Data.Int(1021));
    assertThat(instance.drawAmount(0)).isEqualTo(1021);
  }

  @Test
  void formulasHaveLimits() {
    Formula longest = A;
    while (longest.nodes() < Limits.FORMULA_NODES_MAX) {
      longest = new Formula.Binary(Operator.ADD, longest, B);
    }
    assertThat(check(drawing(nCopies(Limits.FORMULAS_MAX, longest).toArray(Formula[]::new))))
        .isInstanceOf(VerifiedProgram.class);
    assertThat(
            List.of(
                drawing(nCopies(Limits.FORMULAS_MAX + 1, A).toArray(Formula[]::new)),
                drawing(new Formula.Binary(Operator.ADD, longest, B)),
                drawing(new Formula.Binary(Operator.ADD, new Amount.Sum(1, 0), B)),
                drawing(new Formula.Input(2))))
        .allMatch(it -> check(it) instanceof Refusal refusal && refusal.cause() == Cause.MALFORMED);
  }

  @Test
  void aProductCountsEachSideFromZeroAndNeverWraps() {
    assertThat(AREA.at(side -> side == 0 ? 4 : 5)).isEqualTo(61);
    assertThat(AREA.at(_ -> -4)).isEqualTo(1);
    assertThat(AREA.at(_ -> 1L << 32)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void theFirstVersionHasNoProductsAndItsRulesRefuseTheSecond() {
    Header header = drawing(A).header();
    byte[] second = ProgramCodec.encode(new Program(header, AREA, Proc.NIL, "", 2));
    Header plain = new Header(TWO, header.purses(), List.of(), List.of(), List.of(), List.of());

    assertThat(Checker.check(second).orThrow().version()).isEqualTo(2);
    assertThat(ProgramCodec.encode(Checker.check(second).orThrow().program())).isEqualTo(second);
    assertThat(Checker.check(second, 1))
        .isEqualTo(
            new Refusal(
                Cause.MALFORMED,
                "the program has version 2, but this release reads version 1",
                Position.NONE));
    assertThat(check(new Program(plain, AREA, Proc.NIL, ""))).isInstanceOf(Refusal.class);
  }

  @Test
  void aHeaderWithMoreEntriesThanAFrameHoldsIsRefused() {
    int most = Limits.HEADER_ENTRIES_MAX;
    Header full =
        new Header(
            nCopies(most, TWO.getFirst()),
            nCopies(most, "payer"),
            nCopies(most, new Header.Import("x", ChannelType.PLAIN)),
            List.of(),
            nCopies(most, new Header.Open(Data.NIL, ChannelType.PLAIN)),
            List.of());
    Header over =
        new Header(
            full.parameters(),
            full.purses(),
            full.imports(),
            List.of(),
            full.opens(),
            List.of(new Header.Draw(0, new Amount.Money(Linear.of(1)))));

    assertThat(check(new Program(full, Linear.ZERO, Proc.NIL, "")))
        .isInstanceOf(VerifiedProgram.class);
    assertThat(check(new Program(over, Linear.ZERO, Proc.NIL, "")))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.cause()).isEqualTo(Cause.LIMIT));
  }

  private static long drawn(Operator operator, long a, long b) {
    return call(operator, a, b).instanceOrThrow().drawAmount(0);
  }

  private static Instantiation call(Operator operator, long a, long b) {
    return check(drawing(new Formula.Binary(operator, A, B)))
        .orThrow()
        .instantiate(List.of(new Data.Int(a), new Data.Int(b)), List.of(Hash.ZERO));
  }

  /** A program that draws the last of its formulas. */
  private static Program drawing(Formula... formulas) {
    Measure last = new Measure(1 + formulas.length, Measure.NONE, 0, true);
    Header header =
        new Header(
            TWO,
            List.of(formulas),
            List.of("payer"),
            List.of(),
            List.of(),
            List.of(),
            List.of(new Header.Draw(0, new Amount.Money(linear(0, 1, last)))));
    return new Program(header, Linear.ZERO, Proc.NIL, "", ProgramCodec.NONLINEAR_VERSION);
  }

  private static Verdict check(Program program) {
    return Checker.check(ProgramCodec.encode(program));
  }
}
