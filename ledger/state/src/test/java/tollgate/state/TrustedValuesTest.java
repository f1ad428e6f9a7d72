package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.protocol.Admitted;
import tollgate.prover.Inspection;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut.Entry;

/** A prize that passes the checks of {@code deploy} reaches its winner. */
class TrustedValuesTest {
  private static final String PICKS =
      "if (lots.length() > 0) { emit(lots.nth(n % lots.length())) }";
  private static final String DIVIDES = "if (n < 10) { emit(100 / n) }";

  @Test
  void withOrdinaryArguments() {
    assertThat(List.of(outcome(PICKS, 3), outcome(DIVIDES, 3))).containsOnly("paid");
  }

  @Test
  void withANegativeIndex() {
    assertThat(outcome(PICKS, -3)).isIn("paid", "refused");
  }

  @Test
  void withADivisorOfNothingBehindATest() {
    assertThat(outcome(DIVIDES, 0)).isIn("paid", "refused");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          match n { 0 => { emit(100 / n) } _ => Nil }; 0; refused
          match n { 0 => Nil _ => { emit(100 / n) } }; 0; paid
          if (n > 0) { emit(100 / n) }; 0; paid
          if (n >= 10) { Nil } else { if (lots.length() > 1) { emit(lots.nth(n)) } }; 2; refused
          emit(100 / turn); 0; refused
          emit(100 / turn); 1; paid
          emit(100 / (turn + 1)); 0; paid
          emit(100 / (turn + 1)); -1; refused
          if (turn > 0) { emit(100 / turn) }; 0; paid
          """)
  void anArgumentIsJudgedAsALiteralWouldBe(String onClaim, long n, String expected) {
    assertThat(outcome(onClaim, n)).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/prover-trusts-arguments-and-counters.md",
      withExceptions = AssertionError.class)
  void behindATestThatTheStateDecides() {
    assertThat(outcome("if (count(pot) > n) { emit(100 / n) }", 0)).isIn("paid", "refused");
  }

  private static String outcome(String onClaim, long n) {
    String source =
        """
        param n: Int, lots: List, winner: Address
        new claim, pass, state in {
          publish claim | state!(draw(payer, 500), n) |
          contract claim() = { for (@pot, @turn <- state) { %s | deposit(pot, winner) } } |
          publish pass | contract pass() = { for (@pot, @turn <- state) { state!(pot, turn + 1) } }
        }"""
            .formatted(onClaim);
    if (!(Prover.prove(source) instanceof Proof proof)) {
      return "refused";
    }
    Exchange exchange = new Exchange(Budget.DEFAULT);
    Data lots = new Data.ListOf(List.of(new Data.Int(5), new Data.Int(7)));
    List<Data> arguments = List.of(new Data.Int(n), lots, Exchange.address(Exchange.wallet(3)));
    Entry prize = exchange.deploy(0, proof.program(), it -> it.arguments(arguments));
    var call = Admitted.check(prize.authorized(), prize.attached()).orThrow().call();
    if (Inspection.objectionToArguments(call.instance(), () -> 1L << 40, exchange.nowMs)
        .isPresent()) {
      return "refused";
    }
    exchange.cut(prize);
    Entry claim = exchange.callOf(1, "import claim\nclaim!()", prize, "claim");
    exchange.cut(claim);
    return exchange.money(3) == Exchange.MONEY + 500
        ? "paid"
        : "unpaid: " + Exchange.faults(exchange.answer(claim));
  }
}
