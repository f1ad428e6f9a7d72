package tollgate.soundness;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.linear;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.receive;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;
import static tollgate.kernel.Terms.when;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Bytes;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.machine.Budget;

/**
 * The most that a token buys. Each case repeats one dear step in a loop; the lasting state is held
 * to a bound, and the time is printed. {@code -Dtollgate.turns=N} runs long enough to time.
 */
class TokenWorthTest {
  private static final int TURNS = Integer.getInteger("tollgate.turns", 3);
  private static final int REPEATS = 4;
  private static final int ITEMS = 8000;
  private static final Expr LIST = slot(0);
  private static final Expr SAME_LIST = slot(1);
  private static final Expr BLOB = slot(2);
  private static final Expr TURN = slot(3);

  static Stream<Named<Proc>> dearSteps() {
    Proc.Case nearMiss =
        new Proc.Case(new Pattern.And(new Pattern.Same(1), Pattern.Type.INT), Proc.NIL);
    Proc.Bind never = bind(text("never"), Shape.plain(0));
    return Stream.of(
        named("add", drop(apply(Op.ADD, TURN, TURN))),
        named("compare lists", drop(apply(Op.EQUAL, LIST, SAME_LIST))),
        named("sort a list", drop(apply(Op.TO_SET, LIST))),
        named("keccak", drop(apply(Op.KECCAK_256, BLOB))),
        named("print a list", send(apply(Op.STDOUT), Shape.plain(1), LIST)),
        named("emit a list", new Proc.Emit(0, new Expr.Const(Data.NIL), LIST)),
        named("match many near misses", new Proc.Match(0, LIST, nCopies(8, nearMiss))),
        named("send nothing", send(text("kept"), Shape.plain(0))),
        named("send on a long name", send(apply(Op.TUPLE, TURN, LIST), Shape.plain(0))),
        named("send a shared blob", send(text("kept"), Shape.plain(1), BLOB)),
        named("send fresh blobs", freshBlobs()),
        named(
            "park many captures",
            receive(never, Linear.of(1), nCopies(Limits.SLOTS_MAX, 3), Proc.NIL)));
  }

  @ParameterizedTest
  @MethodSource("dearSteps")
  void aTokenKeepsAtMostOneValuesWorthOfState(Proc step, TestInfo test) {
    run(step); // Lets the compiler warm up.
    Exchange exchange = run(step);

    // Unwrapping the arguments is paid once, so a longer loop would make it count for nothing.
    long unwrapping = 3L * ITEMS * Limits.NODE_BYTES / Steps.UNWRAP_CHUNK_BYTES;
    long tokens = exchange.machine().totals().spent() - unwrapping;
    System.out.printf(
        "%s: %d ns and %d bytes a token; %d us and %d bytes a cut; %d faults%n",
        test.getDisplayName(),
        exchange.machineNs() / tokens,
        exchange.stateBytes() / tokens,
        exchange.machineNs() / 1000 / exchange.height(),
        exchange.stateBytes() / exchange.height(),
        exchange.notices().size());
    assertThat(tokens).isGreaterThan(REPEATS);
    assertThat(exchange.stateBytes() / tokens).isLessThan(Limits.VALUE_BYTES_MAX);
  }

  private static Exchange run(Proc step) {
    Exchange exchange = new Exchange(Budget.DEFAULT);
    Data blob = new Data.Blob(Bytes.wrap(new byte[ITEMS * Limits.NODE_BYTES]));
    exchange.submit(
        "user",
        Checker.check(ProgramCodec.encode(loop(step))).orThrow(),
        List.of(list(), list(), blob));
    exchange.finish();
    return exchange;
  }

  /** A message of slices that all differ, each as large as one step can make. */
  private static Proc freshBlobs() {
    int bytes = Steps.BULK_CHUNK_BYTES - 100;
    Expr unique =
        apply(
            Op.TO_BYTE_ARRAY,
            apply(Op.TUPLE, slot(4), apply(Op.SLICE, BLOB, number(0), number(bytes))));
    List<Expr> slices =
        IntStream.range(0, Limits.ARITY_MAX)
            .mapToObj(i -> apply(Op.SLICE, slot(5), number(0), number(bytes - i)))
            .toList();
    Proc message = new Proc.Send(0, text("kept"), Shape.plain(slices.size()), slices);
    return new Proc.New(4, List.of(ChannelType.PLAIN), let(unique, binder(5), message));
  }

  private static Data list() {
    return new Data.ListOf(
        IntStream.range(0, ITEMS).<Data>mapToObj(i -> new Data.Int(i * 7919L % ITEMS)).toList());
  }

  private static Proc drop(Expr value) {
    return new Proc.Match(0, value, List.of());
  }

  private static Program loop(Proc step) {
    Shape counter = shape(linear(1000, 1000, Measure.of(0)), Sort.Basic.INT);
    Proc again = send(text("loop"), counter, apply(Op.SUBTRACT, TURN, number(1)));
    Proc turn =
        when(
            apply(Op.GREATER, TURN, number(0)),
            par(new Proc.Par(nCopies(REPEATS, step)), again),
            Proc.NIL);
    Header header =
        new Header(
            nCopies(3, new Header.Parameter("value", Sort.Basic.ANY)),
            List.of("payer"),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    Proc body =
        par(
            contract(bind(text("loop"), counter, binder(3)), List.of(0, 1, 2), turn),
            send(text("loop"), counter, number(TURNS)));
    return new Program(header, Linear.of(1000L * (TURNS + 2)), body, "");
  }
}
