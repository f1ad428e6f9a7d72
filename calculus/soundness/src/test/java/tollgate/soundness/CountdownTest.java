package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.prover.Prover;

/**
 * The checker does not vouch for the prover's claim that a countdown outlasts its loop, so this
 * runs loops of every kind that gets one, and compares their turns with those of the loop as
 * written.
 */
class CountdownTest {
  private static final int RUNS = Integer.getInteger("tollgate.seeds", 1000) / 25;

  /** Each goes from {@code from} toward {@code to} by {@code step}, under a test of X. */
  private static final List<String> LOOPS =
      List.of(
          "t!(from) | contract t(@x) = { if (TEST) { out!(x) | t!(x + step) } }",
          "t!(from, to, step) | contract t(@x, @to, @step) = { if (not (TEST)) Nil else { out!(x) | t!(step + x, to, step) at now() + 1 } }",
          "s!(from) | t!() | contract t() = { for (@x <- s) { if (TEST) { out!(x) | s!(x + step) | t!() } else s!(x) } }",
          "t!(from) | contract t(@x) = { if (TEST) { s!() | for (<- s) { out!(x) | t!(x + step) } } }",
          "t!() at from | contract t() = { let @x <- now() in if (TEST) { out!(x) | t!() at x + step } }",
          "t!(from) at from | contract t(@due) = { let @x <- now() in if (TEST) { out!(x) | t!(due + step) at due + step } }",
          "s!() | t!() at from | contract t() = { for (<- s) { let @x <- now() in if (TEST) { out!(x) | s!() | t!() at x + step } } }",
          "t!() at from | contract t() = { let @x <- now() in if (TEST) { out!(x) | for (<- s) { Nil } until x + step else { t!() } } }");

  /** Each test's margin, which is above 0 while it holds. */
  private static final Map<String, Margin> TESTS =
      new TreeMap<>(
          Map.of(
              "x < to", (x, to, _) -> to - x,
              "to >= x", (x, to, _) -> to - x + 1,
              "x + step <= to", (x, to, step) -> to - x - step + 1,
              "3 * x < 2 * to - 1", (x, to, _) -> 2 * to - 1 - 3 * x,
              "true and x < to * 3 / 2", (x, to, _) -> to * 3 / 2 - x));

  private interface Margin {
    long at(long x, long to, long step);
  }

  @Test
  void aLoopTakesExactlyTheTurnsThatItWouldWithNoCountdown() {
    Random random = new Random(1);
    for (String loop : LOOPS) {
      TESTS.forEach(
          (test, margin) -> {
            VerifiedProgram program = prove(loop.replace("TEST", test));
            for (int run = 0; run < RUNS; run++) {
              long from = random.nextInt(1, 30);
              long to = random.nextInt(0, 60);
              long step = random.nextInt(1, 12);
              List<String> expected =
                  LongStream.iterate(from, x -> margin.at(x, to, step) > 0, x -> x + step)
                      .mapToObj(String::valueOf)
                      .toList();
              assertThat(printed(program, from, to, step))
                  .as("%s with %s, from %d to %d by %d", loop, test, from, to, step)
                  .isEqualTo(expected);
            }
          });
    }
  }

  @Test
  void aStackIsDrainedToItsLastWholePart() {
    VerifiedProgram program =
        prove(
            "t!(draw(payer, from + to)) | contract t(@pot) = { split pot at step into part, rest { out!(step) | t!(rest) } else { Nil } }");
    for (long total = 0; total < 30; total++) {
      assertThat(printed(program, 0, total, 7)).hasSize((int) total / 7);
    }
  }

  private static VerifiedProgram prove(String body) {
    VerifiedProgram program =
        Prover.prove(
                "param from: Nat, to: Nat, step: Nat\nnew t, s, out(`rho:io:stdout`) in { "
                    + body
                    + " }")
            .orThrow()
            .program();
    assertThat(program.version()).isEqualTo(ProgramCodec.NONLINEAR_VERSION);
    return program;
  }

  private static List<String> printed(VerifiedProgram program, long... arguments) {
    Exchange exchange = new Exchange(Budget.DEFAULT);
    exchange.submit(
        "user", program, LongStream.of(arguments).<Data>mapToObj(Data.Int::new).toList());
    exchange.finish();
    assertThat(exchange.notices()).isEmpty();
    return exchange.output();
  }
}
