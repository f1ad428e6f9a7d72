package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.machine.Budget;

/** As in {@link LateCallsTest}, for calls that reach a deadline by other ways than an import. */
class LateOpenCallsTest {
  private static final String LOOP =
      "new go in { contract go(@i: Nat) = { if (i > 0) { go!(i - 1) } else { %s } } | %s }";

  private static final String ESCROW =
      """
      new out(`rho:io:stdout`) in {
        for (_ <- %s) { out!(true) } until now() + 5000 else { out!(false) }
      }""";

  private static final String CONFIRM = "@\"confirm\"";
  private static final String IN_TIME = "EXECUTED [true]";
  private static final String REFUSED = "no-room [false]";

  /** Slices are of the usual size, but a cut has time for little more than one. */
  private static final Budget TIGHT = new Budget(1_000, 16_000, 0, 1_000, 1_000, 100_000);

  private Exchange exchange = new Exchange(TIGHT);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "@\"confirm\" | @\"confirm\"!(1)",
        "@\"confirm\" | @name!(1)",
        "@\"confirm\" | @{\"con\" ++ \"firm\"}!(1)",
        "@(\"job\", \"confirm\") | @(\"job\", name)!(1)",
        "@(\"job\", \"confirm\") | for (_ <- @(\"idle\", name)) { Nil } until now() else { @(\"job\", name)!(1) }"
      })
  void aLoopOfAnyLengthIsInTimeOrRefused(String heard, String send) {
    List<String> outcomes =
        IntStream.of(1, 300, 390, 400, 3_000, 30_000)
            .mapToObj(
                n -> {
                  exchange = new Exchange(TIGHT);
                  exchange.cut(exchange.deploy(0, ESCROW.formatted(heard)));
                  String source = "param name: String\n" + looping(n, send);
                  return race(exchange.sendTo(1, source, new Data.Text("confirm")));
                })
            .toList();

    assertThat(outcomes).containsOnly(IN_TIME, REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@name!(1) | for (_ <- @{name.length()}) { Nil }",
        "@name!(1) | for (_ <- @{name ++ \"/reply\"}) { Nil }",
        "@{name ++ \"\"}!(1) | for (_ <- @{name ++ \"/reply\"}) { Nil }",
        "tell!(*k) | tell!(name)",
        "@\"log\"!(0) | tell!(\"log\") | tell!(name)",
        "tell!(i - 1) | tell!(name)",
        "try { @{[*k, name].nth(1)}!(1) } else { Nil }"
      })
  void andOneThatAlsoUsesNamesOfItsOwn(String send) {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));
    String source =
        "param name: String\nnew k, tell in { contract tell(c) = { try { c!(1) } else { Nil } } | %s }"
            .formatted(looping(30_000, send));

    assertThat(race(exchange.sendTo(1, source, new Data.Text("confirm")))).isEqualTo(REFUSED);
  }

  @Test
  void soIsOneBesideTheContractInItsFirstCut() {
    CheckedCut.Entry call = exchange.deploy(0, looping(30_000, CONFIRM + "!(1)"));
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)), call);

    assertThat(outcomeOf(call)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"1, " + IN_TIME, "30000, " + REFUSED})
  void soIsOneThroughAListenerThatPassesItOn(int turns, String outcome) {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));
    exchange.cut(exchange.sendTo(3, "for (_ <- @\"pass\") { @\"confirm\"!(1) }"));

    assertThat(race(exchange.sendTo(1, looping(turns, "@\"pass\"!(1)")))).isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource({"1, " + IN_TIME, "30000, " + REFUSED})
  void orThroughAnImportThatDoes(int turns, String outcome) {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));
    CheckedCut.Entry relay =
        exchange.sendTo(3, "new pass in { publish pass | contract pass() = { @\"confirm\"!(1) } }");
    exchange.cut(relay);

    assertThat(race(exchange.callOf(1, "import pass\n" + looping(turns, "pass!()"), relay, "pass")))
        .isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource({"1, " + IN_TIME, "30000, " + REFUSED})
  void orOnANameThatAnImportTells(int turns, String outcome) {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));
    CheckedCut.Entry directory =
        exchange.sendTo(
            3,
            "new find in { publish find | contract find(ret) = { try { ret!(\"confirm\") } else { Nil } } }");
    exchange.cut(directory);
    String source =
        "import find\nnew k in { find!(*k) | for (@name <- k) { %s } }"
            .formatted(looping(turns, "try { @name!(1) } else { Nil }"));

    assertThat(race(exchange.callOf(1, source, directory, "find"))).isEqualTo(outcome);
  }

  @Test
  void aLongLoopBeforeALookUpIsRefused() {
    String source =
        "param uri: Any\nnew lookup(`rho:registry:lookup`), k in { for (c <- k) { try { c!(1) } else { Nil } } | %s }";
    Data uri = new Data.Uri("rho:id:escrow");
    CheckedCut.Entry brief =
        exchange.deploy(1, source.formatted(looping(1, "lookup!(uri, *k)")), uri);
    CheckedCut.Entry slow =
        exchange.deploy(1, source.formatted(looping(30_000, "lookup!(uri, *k)")), uri);
    exchange.cut(brief, slow);
    exchange.settle();

    assertThat(List.of(exchange.fate(brief), exchange.fate(slow)))
        .containsExactly("EXECUTED", "no-room");
  }

  @Test
  void aContractThatCouldMakeACallLateDoesNotStart() {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));
    String relay = LOOP.formatted(CONFIRM + "!(1)", "contract pass(@n: Nat) = { go!(n) }");

    assertThat(race(exchange.sendTo(3, "new pass in { publish pass | " + relay + " }")))
        .isEqualTo(REFUSED);
  }

  @Test
  void aCallMayLoopOnceItHasCalled() {
    exchange.cut(exchange.deploy(0, ESCROW.formatted(CONFIRM)));

    assertThat(race(exchange.sendTo(1, CONFIRM + "!(1) | " + looping(10_000, "Nil"))))
        .isEqualTo(IN_TIME);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\"result\"!(1)",
        "@\"patient\"!(1)",
        "@i!(1)",
        "new k in { @[*k, \"part\"]!(1) }",
        "new k, own in { contract own(ret) = { ret!(1) } | own!(*k) | for (_ <- k) { Nil } }",
        "@(\"slot\", i)!(1) | for (_ <- @(\"slot\", i)) { Nil }"
      })
  void andOnItsWayToAnyNameWithNoDeadline(String send) {
    exchange.cut(
        exchange.deploy(0, ESCROW.formatted(CONFIRM)),
        exchange.deploy(2, "for (_ <- @\"patient\") { @\"result\"!(2) }"));

    assertThat(race(exchange.sendTo(1, looping(10_000, send)))).isEqualTo("EXECUTED [false]");
  }

  private static String looping(int turns, String send) {
    return LOOP.formatted(send, "go!(" + turns + ")");
  }

  private String race(CheckedCut.Entry call) {
    exchange.cut(call);
    return outcomeOf(call);
  }

  private String outcomeOf(CheckedCut.Entry call) {
    exchange.nowMs += 5_000;
    exchange.cut();
    exchange.settle();
    return exchange.fate(call)
        + " "
        + exchange.receipts.stream()
            .flatMap(it -> it.effects().output().stream())
            .distinct()
            .toList();
  }
}
