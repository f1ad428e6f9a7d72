package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  private static Optional<Unproved> objectionToBuilt(String source) {
    Proof built = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow();
    return Inspection.objectionToBuilt(built.program(), Map.of());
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

  @Test
  void aRunningShopWhoseTillNoCallerCanReplaceCanStillBeCalled() {
    assertThat(objectionToBuilt(shop("m.union({\"till\": *own})", "ORDER"))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/name-from-a-map-pays-without-its-order.md",
      withExceptions = AssertionError.class)
  void oneWhoseTillAnyCallerCanReplaceIsRefused() {
    assertThat(objectionToBuilt(shop("all.union(m)", "ORDER")).map(Unproved::code))
        .contains("toll-unknown");
  }
}
