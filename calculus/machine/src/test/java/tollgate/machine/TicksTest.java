package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Tariff;

/** What the machine visits costs ticks, and what it is not charged for it does not do. */
class TicksTest {
  @Test
  void aNewOfNoNamesCostsTicks() {
    Proc chain = Proc.NIL;
    for (int i = 0; i < 400; i++) {
      chain = new Proc.New(0, List.of(), chain);
    }
    assertThat(run(times(40, chain)).mostTicks).isGreaterThan(40 * 400);
  }

  @Test
  void theShapesOfReturnChannelsCostTicks() {
    Shape wide = new Shape(Collections.nCopies(16, new Sort.Chan(Shape.plain(16))), Linear.ZERO);
    Expr[] fields = Collections.nCopies(16, slot(0)).toArray(Expr[]::new);

    long plain = run(times(50, caught(send(text("o"), ofInts(), fields)))).mostTicks;
    long withShapes = run(times(50, caught(send(text("o"), wide, fields)))).mostTicks;
    assertThat(withShapes - plain).isGreaterThanOrEqualTo(50 * 16 * 16);
  }

  @Test
  void aQuoteThatTurnsOutTooHeavyCopiesNothing() {
    long once = tryToDouble(1).mostBytesByACut;
    Stage often = tryToDouble(200);

    assertThat(often.notices).isEmpty();
    assertThat(often.mostBytesByACut - once).isLessThan(200 * 60_000);
  }

  private static Stage tryToDouble(int tries) {
    Proc part = new Proc.Eval(0, new Expr.Const(new Data.Bool(true)), 0);
    Expr doubled = quote(2, List.of(1), times(2, new Proc.Eval(0, slot(0), 0)));
    Proc all = times(tries, caught(let(doubled, Pattern.WILDCARD, Proc.NIL)));
    return run(let(quote(9_000, List.of(), times(8_100, part)), binder(1), all));
  }

  /** Its first field turns an address away, as a return channel does. */
  private static Shape ofInts() {
    return new Shape(Collections.nCopies(16, Sort.Basic.INT), Linear.ZERO);
  }

  private static Proc caught(Proc attempt) {
    return new Proc.Try(0, attempt, Proc.NIL);
  }

  private static Proc times(int count, Proc part) {
    return new Proc.Par(Collections.nCopies(count, part));
  }

  private static Stage run(Proc body) {
    Stage stage = new Stage(it -> new Machine(Budget.DEFAULT, Tariff.DEVELOPMENT, it, 0));
    stage.deploy(new Program(Header.PLAIN, Linear.of(10_000), body, ""));
    stage.settle();
    return stage;
  }
}
