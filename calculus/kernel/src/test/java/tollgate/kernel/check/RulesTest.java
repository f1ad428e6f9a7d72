package tollgate.kernel.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Measure.NONE;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.fresh;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.linear;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.receive;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;
import static tollgate.kernel.Terms.when;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort.Basic;
import tollgate.kernel.check.Refusal.Cause;

/** Each rule at its edge. Slot 0 of every root frame is the payer's address. */
class RulesTest {
  private static final int AT = Position.of(3, 9);
  private static final Proc STEP = new Proc.Retire(AT);
  private static final Proc DEPOSIT = new Proc.Deposit(AT, slot(1), slot(0));
  private static final Shape PAYMENT = shape(Linear.ZERO, Basic.STACK);

  @Test
  void partsAddUpAndBranchesTakeTheDearest() {
    assertNeeds(0, Proc.NIL);
    assertNeeds(3, par(STEP, STEP, STEP));
    assertNeeds(3, when(slot(0), STEP, par(STEP, STEP)));
    assertNeeds(8, new Proc.Eval(AT, slot(0), 7));
    assertNeeds(3, let(apply(Op.CONCAT, slot(0), slot(0)), Pattern.WILDCARD, Proc.NIL));
  }

  @Test
  void aFailedAttemptSpendsItsStepsButNotItsTolls() {
    Proc attempt = send(text("c"), shape(Linear.of(10)));
    assertNeeds(1 + 11, new Proc.Try(AT, attempt, STEP));
    assertNeeds(1 + 1 + 11, new Proc.Try(AT, attempt, attempt));
  }

  @Test
  void aReserveCoversItsOwnActivationAndTheTollMayCoverTheRest() {
    Proc.Bind tolled = bind(text("c"), shape(Linear.of(10)));
    Proc body = new Proc.Eval(AT, text("code"), 10);
    assertNeeds(3, receive(tolled, Linear.of(2), List.of(), body));
    assertRefused(Cause.UNDERFUNDED, receive(tolled, Linear.of(1), List.of(), STEP));
  }

  @Test
  void loopsDownUpAndOverAListPayTheirStepsForEachTurn() {
    Expr n = slot(1);
    Expr less = apply(Op.SUBTRACT, n, number(1));
    Expr more = apply(Op.ADD, n, number(1));
    Pattern cons = new Pattern.Compound(Pattern.Form.LIST, List.of(Pattern.WILDCARD), binder(2));
    assertTurn(3, Basic.ANY, Measure.of(0), loop -> let(n, cons, send(slot(0), loop, slot(2))));
    assertTurn(5, Basic.ANY, Measure.of(0), guarded(apply(Op.GREATER, n, number(0)), less));
    assertTurn(5, Basic.NAT, Measure.of(0), guarded(apply(Op.NOT_EQUAL, n, number(0)), less));
    Measure toTen = new Measure(NONE, 0, 10, false);
    assertTurn(5, Basic.ANY, toTen, guarded(apply(Op.LESS, n, number(10)), more));
  }

  @Test
  void aListThatIsNotEmptyHasAShorterSlice() {
    Expr isNotEmpty = apply(Op.NOT_EQUAL, slot(1), new Expr.Const(new Data.ListOf(List.of())));
    Expr rest = apply(Op.SLICE, slot(1), number(1), number(1000));
    assertTurn(6, Basic.LIST, Measure.of(0), guarded(isNotEmpty, rest));
    Shape anything = shape(linear(1000, 1000, Measure.of(0)), Basic.ANY);
    assertRefused(Cause.UNDERFUNDED, loop(anything, guarded(isNotEmpty, rest)));
  }

  @Test
  void aLoopThatMayNotEndHasNoToll() {
    Expr less = apply(Op.SUBTRACT, slot(1), number(1));
    Shape ints = shape(linear(1000, 1000, Measure.of(0)), Basic.INT);
    Expr isNotZero = apply(Op.NOT_EQUAL, slot(1), number(0));
    assertRefused(Cause.UNDERFUNDED, loop(ints, guarded(isNotZero, less)));
    assertRefused(Cause.UNDERFUNDED, loop(ints, self -> send(slot(0), self, less)));
  }

  @Test
  void aCapturedConstantKeepsItsSizeUntilAReserveMeasuresIt() {
    Proc.Bind wait = bind(text("c"), Shape.plain(0));
    Proc use = send(text("d"), shape(linear(0, 1, Measure.of(0)), Basic.ANY), slot(0));
    Proc inner = receive(wait, Linear.of(2 + 5), List.of(0), use);
    Proc kept = receive(wait, Linear.of(2 + 7), List.of(1), inner);
    assertNeeds(2 + 9, let(number(5), binder(1), kept));

    Proc forgotten = receive(wait, linear(2 + 7, 1, Measure.of(0)), List.of(1), inner);
    assertRefused(Cause.UNKNOWN_SIZE, let(number(5), binder(1), forgotten));
  }

  @Test
  void anUnknownCollectionIsChargedAtTheLimitAndAnUnknownNumberRefused() {
    Shape sized = shape(linear(0, 1, Measure.of(0)), Basic.ANY);
    assertNeeds(3 + Limits.ITEMS_MAX, send(text("c"), sized, apply(Op.TO_LIST, slot(0))));
    assertNeeds(
        2 + Limits.ITEMS_MAX, send(text("c"), shape(sized.toll(), Basic.LIST), apply(Op.NOW)));
    assertRefused(Cause.UNKNOWN_SIZE, send(text("c"), sized, apply(Op.NOW)));
  }

  @Test
  void aStackMovesOnceOnEachPath() {
    assertNeeds(4, withStack(when(slot(0), DEPOSIT, DEPOSIT)));
    assertRefused(Cause.LINEARITY, withStack(par(DEPOSIT, DEPOSIT)));
    assertRefused(Cause.LINEARITY, withStack(par(when(slot(0), DEPOSIT, Proc.NIL), DEPOSIT)));
    Body mentionsIt = new Body(List.of(1), Proc.NIL);
    assertRefused(Cause.LINEARITY, withStack(new Proc.Fund(AT, 1, Linear.ZERO, mentionsIt, STEP)));
  }

  @Test
  void aStackCannotHideOrBeKeptWhereItCouldBeUsedAgain() {
    Proc.Bind peek = new Proc.Bind(text("c"), PAYMENT, List.of(binder(0)), true);
    for (Proc misuse :
        List.of(
            send(text("c"), Shape.plain(1), slot(1)),
            send(text("c"), Shape.plain(1), apply(Op.LIST, slot(1))),
            send(text("c"), PAYMENT, number(5)),
            send(text("c"), Shape.plain(1), quote(0, List.of(1), Proc.NIL)),
            contract(bind(text("c"), shape(Linear.of(1))), List.of(1), Proc.NIL),
            new Proc.Send(AT, text("c"), PAYMENT, List.of(slot(1)), true, null),
            new Proc.Send(AT, text("c"), shape(Linear.of(1)), List.of(), true, null),
            new Proc.Receive(AT, List.of(peek), false, Linear.of(1), body(), null),
            let(slot(1), new Pattern.And(binder(2), binder(3)), Proc.NIL))) {
      assertRefused(Cause.LINEARITY, withStack(misuse));
    }
  }

  @Test
  void anOpenNameCarriesNoStack() {
    List<Header.Open> opens = List.of(new Header.Open(Data.NIL, ChannelType.of(PAYMENT)));
    Header header = new Header(List.of(), List.of("payer"), List.of(), List.of(), opens, List.of());
    assertThat(cause(new Program(header, Linear.ZERO, Proc.NIL, ""))).isEqualTo(Cause.LINEARITY);
  }

  @Test
  void aKnownChannelIsHeldToItsShape() {
    Shape five = shape(Linear.of(5));
    assertNeeds(8, fresh(1, five, send(slot(1), shape(Linear.of(6)))));
    assertRefused(Cause.SHAPE, fresh(1, five, send(slot(1), shape(Linear.of(4)))));
    Proc.Bind greedy = bind(slot(1), shape(Linear.of(6)));
    assertRefused(Cause.SHAPE, fresh(1, five, contract(greedy, List.of(), Proc.NIL)));
  }

  @Test
  void variablesMustBeBound() {
    assertRefused(Cause.SCOPE, new Proc.Eval(AT, slot(1), 0));
    assertRefused(Cause.SCOPE, let(slot(0), binder(2), Proc.NIL));
    assertRefused(Cause.SCOPE, let(slot(0), new Pattern.Not(binder(1)), Proc.NIL));
    assertRefused(Cause.SCOPE, let(slot(0), new Pattern.And(binder(1), new Pattern.Same(1)), STEP));
    assertRefused(Cause.SCOPE, par(let(slot(0), binder(1), STEP), new Proc.Eval(AT, slot(1), 0)));
  }

  @Test
  void anAnnotationThatOverflowsOrIsNegativeIsRefused() {
    Proc half = new Proc.Eval(AT, slot(0), Long.MAX_VALUE / 2);
    assertRefused(Cause.OVERFLOW, par(half, half));
    Shape dear = shape(linear(0, Long.MAX_VALUE / 2, Measure.of(0)), Basic.ANY);
    assertRefused(Cause.OVERFLOW, send(text("c"), dear, number(4)));

    // The largest fuel takes nine bytes of ones. A tenth that sets the sign bit makes it -1.
    byte[] largest = ProgramCodec.encode(program(Long.MAX_VALUE, Proc.NIL));
    int end = largest.length - 5;
    byte[] negative = new byte[largest.length + 1];
    System.arraycopy(largest, 0, negative, 0, end);
    System.arraycopy(largest, end, negative, end + 1, 5);
    negative[end - 1] = (byte) 0xFF;
    negative[end] = 1;
    assertThat(Checker.check(negative)).hasToString("a number is too large");
  }

  @Test
  void aRefusalSaysWhereAndByHowMuch() {
    Expr code = new Expr.Quote(AT, 1, new Body(List.of(), par(STEP, STEP)));
    assertThat(Checker.check(ProgramCodec.encode(program(9, new Proc.Eval(0, code, 1)))))
        .hasToString("3:9: this code needs 2 tokens, but has 1 in hand");
  }

  @Test
  void eachLimitHoldsAtItsEdge() {
    assertEdge(Limits.NESTING_MAX, depth -> repeat(depth - 1, _ -> inner -> par(inner)));
    assertEdge(
        Limits.SLOTS_MAX,
        slots -> new Proc.New(1, Collections.nCopies(slots - 1, ChannelType.PLAIN), Proc.NIL));
    assertEdge(
        Limits.STACKS_MAX, n -> repeat(n, i -> in -> let(apply(Op.STACK_EMPTY), binder(i), in)));
    assertEdge(Limits.JOIN_MAX, n -> join(n, bind(slot(0), shape(Linear.of(1)))));
    assertEdge(
        Limits.MEASURES_MAX,
        n ->
            join(
                n, bind(slot(0), shape(linear(1, 1, Measure.of(0)), Basic.ANY), Pattern.WILDCARD)));
    assertEdge(Limits.ARITY_MAX, n -> sendOf(n, Linear.ZERO));
    assertEdge(
        Limits.TERMS_MAX,
        n ->
            sendOf(
                n,
                new Linear(
                    0,
                    IntStream.range(0, n)
                        .mapToObj(i -> new Linear.Term(1, Measure.of(i)))
                        .toList())));
    assertEdge(
        Limits.OPERANDS_MAX,
        n -> new Proc.Eval(AT, new Expr.Apply(AT, Op.LIST, Collections.nCopies(n, slot(0))), 0));
  }

  @Test
  void aProgramMayBeExactlyAsLongAsTheLimit() {
    int sourceBytes =
        Limits.PROGRAM_BYTES_MAX - ProgramCodec.encode(program(0, Proc.NIL)).length - 2;
    IntFunction<Program> padded =
        n -> new Program(Header.PLAIN, Linear.ZERO, Proc.NIL, " ".repeat(n));
    assertThat(Checker.check(ProgramCodec.encode(padded.apply(sourceBytes))).orThrow().bytes())
        .hasSize(Limits.PROGRAM_BYTES_MAX);
    assertThat(cause(padded.apply(sourceBytes + 1))).isEqualTo(Cause.MALFORMED);
  }

  private static Proc sendOf(int arity, Linear toll) {
    Shape shape = new Shape(Collections.nCopies(arity, Basic.ANY), toll);
    return new Proc.Send(AT, slot(0), shape, Collections.nCopies(arity, number(1)));
  }

  private static Proc join(int width, Proc.Bind bind) {
    return new Proc.Receive(AT, Collections.nCopies(width, bind), true, Linear.ZERO, body(), null);
  }

  private static Body body() {
    return new Body(List.of(), Proc.NIL);
  }

  /** Nil inside wrappers, numbered from 1 at the outside. */
  private static Proc repeat(int count, IntFunction<Function<Proc, Proc>> wrapper) {
    Proc proc = Proc.NIL;
    for (int i = count; i > 0; i--) {
      proc = wrapper.apply(i).apply(proc);
    }
    return proc;
  }

  private static Proc withStack(Proc body) {
    return let(apply(Op.STACK_EMPTY), binder(1), body);
  }

  /** A contract whose frame is its own name, then its one field. */
  private static Proc loop(Shape shape, Function<Shape, Proc> body) {
    return fresh(
        1, shape, contract(bind(slot(1), shape, binder(1)), List.of(1), body.apply(shape)));
  }

  private static Function<Shape, Proc> guarded(Expr condition, Expr next) {
    return self -> when(condition, send(slot(0), self, next), Proc.NIL);
  }

  private static void assertTurn(
      int steps, Basic sort, Measure measure, Function<Shape, Proc> body) {
    assertNeeds(2, loop(shape(linear(steps, steps, measure), sort), body));
    assertRefused(Cause.UNDERFUNDED, loop(shape(linear(1000, steps - 1, measure), sort), body));
  }

  private static void assertEdge(int limit, IntFunction<Proc> ofSize) {
    Checker.check(ProgramCodec.encode(program(10_000, ofSize.apply(limit)))).orThrow();
    assertThat(cause(program(10_000, ofSize.apply(limit + 1)))).isIn(Cause.LIMIT, Cause.MALFORMED);
  }

  private static void assertNeeds(long fuel, Proc body) {
    Checker.check(ProgramCodec.encode(program(fuel, body))).orThrow();
    if (fuel > 0) {
      assertThat(cause(program(fuel - 1, body))).isEqualTo(Cause.UNDERFUNDED);
    }
  }

  private static void assertRefused(Cause cause, Proc body) {
    assertThat(cause(program(Long.MAX_VALUE, body))).as("%s", body).isEqualTo(cause);
  }

  private static Cause cause(Program program) {
    Verdict verdict = Checker.check(ProgramCodec.encode(program));
    assertThat(verdict).as("%s", program).isInstanceOf(Refusal.class);
    return ((Refusal) verdict).cause();
  }

  private static Program program(long fuel, Proc body) {
    return new Program(Header.PLAIN, Linear.of(fuel), body, "");
  }
}
