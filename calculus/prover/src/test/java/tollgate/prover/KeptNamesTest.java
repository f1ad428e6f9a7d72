package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A name that one caller left in the state is a stranger's to the next. */
class KeptNamesTest {
  private static final String ORDER = "PAY | @(all.get(\"till\"))!(1)";

  private static String shop(String put, String buy) {
    return """
        new put, buy, state, own in { publish put | publish buy | state!({"till": *own}) |
          contract own(@order) = { emit(order) } |
          contract put(@x, @m: Map) = { for (@all <- state) { try { state!(%s) } else { state!(all) } } } |
          contract buy(@pay: Stack, @mine: Map) = { for (@all <<- state) { %s } } }"""
        .formatted(put, buy.replace("ORDER", ORDER).replace("PAY", "deposit(pay, deployer())"));
  }

  private static String verdict(String source) {
    return Prover.prove(source) instanceof Unproved why ? why.code() : "proves";
  }

  private static String verdictOnBuilt(String source) {
    Proof built = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow();
    return Inspection.objectionToBuilt(built.program(), Map.of())
        .map(Unproved::code)
        .orElse("passes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          all.union(m); ORDER; toll-unknown
          m; ORDER; toll-unknown
          all.set("till", x); ORDER; toll-unknown
          m; try { ORDER } else { Nil }; proves
          all; ORDER; proves
          m.union({"till": *own}); ORDER; proves
          m; PAY | @(mine.get("till"))!(1); proves
          m; new r in { PAY | r!(mine.get("till")) | for (@it <- r) { @it!(1) } }; proves
          """)
  void aPaymentDoesNotOutliveAnOrderOnIt(String put, String buy, String expected) {
    assertThat(verdict(shop(put, buy))).isEqualTo(expected);
  }

  @Test
  void norIfOneContractKeepsItAndUsesIt() {
    String source =
        shop("all", "ORDER | for (@old <- state) { try { state!(mine) } else { state!(old) } }");
    assertThat(verdict(source)).isEqualTo("toll-unknown");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          all.union(m); ORDER; toll-unknown
          m; ORDER; toll-unknown
          all.set("till", x); ORDER; toll-unknown
          {"till": *own}.union(m); ORDER; toll-unknown
          all.set("till", m.get("a")); ORDER; toll-unknown
          m; PAY | try { @(all.get("till"))!(1) } else { Nil }; toll-unknown
          m; try { ORDER } else { Nil }; passes
          m.union({"till": *own}); ORDER; passes
          all.union({"note": x}); ORDER; passes
          all.set("note", x); ORDER; passes
          all.set(caller(), x); PAY | @(all.get(caller()))!(1); passes
          """)
  void aRunningShopIsRefusedIfAnyoneCanReplaceItsTill(String put, String buy, String expected) {
    assertThat(verdictOnBuilt(shop(put, buy))).isEqualTo(expected);
  }

  @Test
  void alsoIfItKeepsTheTillInAField() {
    assertThat(
            verdictOnBuilt(
                """
                new put, buy, state, own in { publish put | publish buy | state!(0, {"till": *own}) |
                  contract own(@order) = { emit(order) } |
                  contract put(@m: Map) = { for (@n, _ <- state) { state!(n, m) } } |
                  contract buy(@pay: Stack) = { for (_, @all <<- state) {
                    deposit(pay, deployer()) | @(all.get("till"))!(1) } } }"""))
        .isEqualTo("toll-unknown");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          contract buy(@pay: Stack) = { ORDER }; toll-unknown; toll-unknown
          for (@pay: Stack <- buy) { ORDER }; toll-unknown; toll-unknown
          match all.get("a") { t => contract buy(@pay: Stack) = { PAY | @t!(1) } }; toll-unknown; toll-unknown
          match all.get("a") { t => contract inner(@n) = { @t!(n) } } } | contract buy(@pay: Stack) = { PAY | inner!(1); toll-unknown; toll-unknown
          if (caller() == deployer()) { contract buy(@pay: Stack) = { ORDER } }; toll-unknown; passes
          contract buy(@pay: Stack) = { try { ORDER } else { Nil } }; proves; passes
          contract buy(@pay: Stack, @mine: Map) = { match mine.get("a") { t => new r in { PAY | r!() | for (<- r) { @t!(1) } } } }; proves; passes
          """)
  void orInTheScopeOfAContract(String inside, String ofSource, String ofBuilt) {
    String source =
        "new put, buy, inner in { publish put | publish buy | for (@all: Map <- put) { %s } }"
            .formatted(inside.replace("ORDER", ORDER).replace("PAY", "deposit(pay, deployer())"));
    assertThat(verdict(source)).isEqualTo(ofSource);
    assertThat(verdictOnBuilt(source)).isEqualTo(ofBuilt);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          caller() == deployer(); passes
          caller() == deployer() or caller() == payer; passes
          caller() != deployer(); toll-unknown
          """)
  void butNotIfOnlyItsOwnersCan(String check, String expected) {
    String source =
        shop("m", "ORDER")
            .replace("= { for (@all <- state) {", "= { if (" + check + ") for (@all <- state) {");
    assertThat(verdictOnBuilt(source)).isEqualTo(expected);
  }
}
