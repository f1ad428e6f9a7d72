package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.machine.Budget;

/** A call that is accepted before a deadline comes before it, whatever a stranger sends. */
class LateCallsTest {

  private static final String UNTIL =
      "for (<- delivered) { out!(true) } until now() + 5000 else { out!(false) }";

  private static final String TIMER =
      """
      verdict!(false) at now() + 5000 | for (<- delivered) { verdict!(true) } |
      for (@first <- verdict) { out!(first) }""";

  private static final String LOOP =
      "new go in { contract go(@i: Nat) = { if (i > 0) { go!(i - 1) } else { %s } } | %s }";

  private static final String IN_TIME = "EXECUTED [true]";
  private static final String REFUSED = "no-room [false]";

  @ParameterizedTest
  @ValueSource(strings = {UNTIL, TIMER})
  void aLoopOfAnyLengthIsInTimeOrRefused(String deadline) {
    List<String> outcomes =
        IntStream.of(1, 300, 330, 360, 390, 395, 400, 1_000, 3_000, 30_000)
            .mapToObj(n -> race(deadline, LOOP.formatted("confirm!(1)", "go!(" + n + ")")))
            .toList();

    assertThat(outcomes).containsOnly(IN_TIME, REFUSED);
  }

  @Test
  void aFundingSlotHidesNoLoop() {
    String funded = "let @f <- draw(payer, 90000) in {% go!(10000) %}[f] else { Nil }";

    assertThat(race(UNTIL, LOOP.formatted("confirm!(1)", funded))).isEqualTo(REFUSED);
  }

  @Test
  void soAreAnyNumberOfSignatureChecks() {
    List<String> outcomes =
        IntStream.rangeClosed(1, 8).mapToObj(n -> race(UNTIL, checking(n))).toList();

    assertThat(outcomes).containsOnly(IN_TIME, REFUSED);
  }

  private static String checking(int signatures) {
    String check = "verify!(none, none, none, *k) | for (_ <- k) { ";
    return """
        new verify(`rho:crypto:secp256k1Verify`), k in {
          let @none <- "".hexToBytes() in { %s confirm!(1) %s }
        }"""
        .formatted(check.repeat(signatures), "}".repeat(signatures));
  }

  @Test
  void aCallMayLoopOnceItHasCalled() {
    assertThat(race(UNTIL, "confirm!(1) | " + LOOP.formatted("Nil", "go!(10000)")))
        .isEqualTo(IN_TIME);
  }

  @Test
  void andOnItsWayToAContractWithNoDeadline() {
    String patient = "for (<- delivered) { out!(true) }";

    assertThat(race(patient, LOOP.formatted("confirm!(1)", "go!(10000)"))).isEqualTo(IN_TIME);
  }

  /** Slices are of the usual size, but a cut has time for little more than one. */
  private static String race(String deadline, String body) {
    Exchange exchange = new Exchange(new Budget(1_000, 16_000, 0, 1_000, 1_000, 100_000));
    CheckedCut.Entry escrow = exchange.deploy(0, escrowWith(deadline));
    exchange.cut(escrow);
    CheckedCut.Entry call = exchange.callOf(1, "import confirm\n" + body, escrow, "confirm");
    exchange.cut(call);
    exchange.nowMs += 5_000;
    exchange.cut(exchange.callOf(2, "import confirm\nconfirm!(0)", escrow, "confirm"));
    exchange.settle();
    return exchange.fate(call)
        + " "
        + exchange.receipts.stream()
            .flatMap(it -> it.effects().output().stream())
            .distinct()
            .toList();
  }

  private static String escrowWith(String deadline) {
    return """
      new out(`rho:io:stdout`), confirm, delivered, verdict in {
        publish confirm | contract confirm(@key: Int) = { if (key == 1) { delivered!() } } | %s
      }"""
        .formatted(deadline);
  }
}
