package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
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

  private static final String RELAY =
      "import confirm\nnew pass in { publish pass | contract pass(@key: Int) = { confirm!(key) } }";

  private static final String SLOW_RELAY =
      "import confirm\nnew pass in { publish pass | "
          + LOOP.formatted("confirm!(1)", "contract pass(@n: Nat) = { go!(n) }")
          + " }";

  private static final Budget TIGHT = new Budget(1_000, 16_000, 0, 1_000, 1_000, 100_000);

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
  void signatureChecksThatOutlastASliceAreInTime() {
    List<String> outcomes =
        IntStream.rangeClosed(1, 8).mapToObj(n -> race(UNTIL, checking(n))).toList();

    assertThat(outcomes).containsOnly(IN_TIME);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 6_000})
  void soIsALoopOfUpToSixteenSlices(int turns) {
    assertThat(race(UNTIL, LOOP.formatted("confirm!(1)", "go!(" + turns + ")"))).isEqualTo(IN_TIME);
  }

  @Test
  void andACallThatGoesThroughAThousandRows() {
    Exchange exchange = new Exchange(TIGHT);
    CheckedCut.Entry escrow = exchange.deploy(0, escrowWith(UNTIL));
    exchange.cut(escrow);
    exchange.cut();
    String source =
        """
        param rows: List
        import confirm
        new go in {
          go!(rows.length()) |
          contract go(@i: Nat) = { if (i > 0) { if (rows.nth(i - 1) != "") { go!(i - 1) } } else { confirm!(1) } }
        }""";
    Data rows = new Data.ListOf(Collections.nCopies(1_000, new Data.Text("a row")));
    CheckedCut.Entry call = exchange.callOf(1, source, escrow, "confirm", rows);

    assertThat(outcomeOf(call, escrow, exchange)).isEqualTo(IN_TIME);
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void soIsALoopThatGoesThroughOtherContracts(int relays) {
    List<String> outcomes =
        IntStream.of(1, 300, 390, 1_000, 30_000)
            .mapToObj(
                n -> race(UNTIL, relays, RELAY, LOOP.formatted("confirm!(1)", "go!(" + n + ")")))
            .toList();

    assertThat(outcomes).containsOnly(IN_TIME, REFUSED);
  }

  @Test
  void aShortLoopInTheContractThatPassesTheCallOnIsInTime() {
    assertThat(race(UNTIL, 1, SLOW_RELAY.replace("go!(n)", "go!(300)"), "confirm!(1)"))
        .isEqualTo(IN_TIME);
  }

  /** Were only its dear calls refused, what they pay out would be locked. */
  @ParameterizedTest
  @ValueSource(strings = {"go!(5000)", "go!(n)"})
  void aContractThatCouldMakeACallLateDoesNotStart(String loop) {
    Exchange exchange = new Exchange(TIGHT);
    CheckedCut.Entry escrow = exchange.deploy(0, escrowWith(UNTIL));
    exchange.cut(escrow);
    CheckedCut.Entry relay =
        exchange.callOf(3, SLOW_RELAY.replace("go!(n)", loop), escrow, "confirm");
    exchange.cut(relay);

    assertThat(exchange.reason(relay)).isEqualTo("too-slow");
  }

  @Test
  void aLoopMayGoThroughOthersToAContractWithNoDeadline() {
    String patient = "for (<- delivered) { out!(true) }";

    assertThat(race(patient, 2, RELAY, LOOP.formatted("confirm!(1)", "go!(10000)")))
        .isEqualTo(IN_TIME);
  }

  private static String race(String deadline, String body) {
    return race(deadline, 0, RELAY, body);
  }

  /** Slices are of the usual size, but a cut has time for little more than one. */
  private static String race(String deadline, int relays, String relay, String body) {
    Exchange exchange = new Exchange(TIGHT);
    CheckedCut.Entry escrow = exchange.deploy(0, escrowWith(deadline));
    exchange.cut(escrow);
    CheckedCut.Entry callee = escrow;
    String label = "confirm";
    for (int i = 0; i < relays; i++) {
      String source = relay.replace("confirm", label).replace("pass", "pass" + i);
      callee = exchange.callOf(3, source, callee, label);
      label = "pass" + i;
      exchange.cut(callee);
    }
    String caller = ("import confirm\n" + body).replace("confirm", label);
    CheckedCut.Entry call = exchange.callOf(1, caller, callee, label);
    return outcomeOf(call, escrow, exchange);
  }

  private static String outcomeOf(
      CheckedCut.Entry call, CheckedCut.Entry escrow, Exchange exchange) {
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
