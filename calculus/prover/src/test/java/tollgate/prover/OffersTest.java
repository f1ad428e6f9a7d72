package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;

/** A price that a stranger sets neither parts a payment from its order, nor raises a cost. */
class OffersTest {
  private static final String PAY = "deposit(draw(payer, 900), shop)";

  private static String source(String body) {
    return "param shop: Address " + body.replace("PAY", PAY);
  }

  private static String verdict(String source, Options options) {
    return Prover.prove(source, options) instanceof Unproved why ? why.code() : "proves";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PAY | for (till: Name<10> <<- @0) { till!(1) }",
        "new done in { for (till: Name<10> <<- @0) { till!(1) | done!() } | for (<- done) { PAY } }",
        "PAY | for (till: Name<10> <= @0) { till!(1) }",
        "PAY | for (till <<- @0) { till!(1) }",
        "PAY | for (@(till, _) <<- @0) { @till!(1) }",
        "PAY | for (@tills <<- @0) { @(tills.nth(0))!(1) }",
        "PAY | new r in { @0!(*r) | for (till: Name<10> <- r) { till!(1) } }",
        "PAY | new go in { contract go(it) = { it!(1) } | for (till: Name<10> <<- @0) { go!(*till) } }",
        "PAY | for (job <- @0) { *job }"
      })
  void aProgramThatPaysMakesNoOfferOutsideTry(String body) {
    assertThat(verdict(source(body), Options.DEFAULT)).isEqualTo("toll-unknown");

    Options careless = Options.DEFAULT.allowingFaults().withoutSource();
    Proof built = Prover.prove(source(body), careless).orThrow();
    assertThat(Inspection.objectionToBuilt(built.program(), Map.of()).map(Unproved::code))
        .contains("toll-unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { PAY | @branch!(1) } else { Nil } | try { @branch!(2) | deposit(draw(other, 1), shop) } else { Nil }",
        "PAY | @(\"orders/\" ++ branch)!(1)",
        "PAY | @branch!(1)",
        "PAY | @(\"orders\", branch)!(1)",
        "PAY | for (@(it /\\ String) <- @0) { @it!(1) }",
        "PAY | try { @branch!(1) } else { Nil }",
        "PAY | for (till: Name<10> <<- @0) { try { till!(1) } else { Nil } }",
        "try { PAY | try { @branch!(1) } else { Nil } } else { Nil }",
        "PAY | try { @branch!(1) | deposit(draw(other, 1), shop) } else { Nil }",
        "try { PAY } else { Nil } | try { @branch!(1) | deposit(draw(other, 1), shop) } else { Nil }",
        "try { PAY | try { @branch!(1) | deposit(draw(other, 1), shop) } else { Nil } } else { Nil }",
        "new buy in { publish buy | contract buy(@pay: Stack) = { deposit(pay, shop) | try { @branch!(1) } else { Nil } } }",
        "new buy, till in { publish buy | till!(draw(payer, 900)) | contract buy() = { for (@pot <- till) { deposit(pot, shop) | try { @branch!(1) } else { Nil } } } }",
        "new buy, order in { publish buy | contract order() = { try { @branch!(1) } else { Nil } } | contract buy(@pay: Stack) = { deposit(pay, shop) | order!() } }"
      })
  void aPaymentDoesNotOutliveItsOrder(String body) {
    assertThat(verdict(source(", branch: String " + body), Options.DEFAULT))
        .isEqualTo("toll-unknown");
  }

  @Test
  void aRunningContractWithTwoPaidOrdersCanStillBeCalled() {
    String source =
        """
        param a: Address, b: Address
        new order in { publish order |
          contract order(@branch: String, @one: Stack, @two: Stack) = {
            try { deposit(one, a) | @("tea/" ++ branch)!(1) } else { Nil } |
            try { deposit(two, b) | @("milk/" ++ branch)!(1) } else { Nil } } }""";
    Proof built = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow();

    assertThat(Inspection.objectionToBuilt(built.program(), Map.of())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { PAY | @(\"orders/\" ++ branch)!(1) } else { Nil }",
        "try { PAY | @branch!(1) | @branch!(2) | deposit(draw(other, 1), shop) } else { Nil }",
        "for (till: Name<10> <<- @0) { try { till!(1, draw(payer, 9)) } else { Nil } | try { till!(2, draw(other, 1)) } else { Nil } }",
        "if (branch == \"a\") { try { PAY | @branch!(1) } else { Nil } } else { try { @branch!(2) | deposit(draw(other, 1), shop) } else { Nil } }",
        "new own in { PAY | @(*own, branch)!(1) }",
        "new buy in { publish buy | contract buy(@pay: Stack) = { try { deposit(pay, shop) | @branch!(1) } else { Nil } } }",
        "new buy, ask in { publish buy | publish ask | contract buy(@pay: Stack) = { deposit(pay, shop) } | contract ask() = { try { @branch!(1) } else { Nil } } }",
        "@branch!(1)"
      })
  void aComputedNameThatCanLoseNothingProves(String body) {
    assertThat(verdict(source(", branch: String " + body), Options.DEFAULT)).isEqualTo("proves");
  }

  @Test
  void norOnAUriThatNoLedgerHasPriced() {
    String body =
        "PAY | new lookup(`rho:registry:lookup`), r in { lookup!(`rho:id:a`, *r) | for (it <- r) { it!(1) } }";
    Options priced = Options.DEFAULT.withImports(Imports.NONE.withRegistry(_ -> tolled(9)));

    assertThat(verdict(source(body), Options.DEFAULT)).isEqualTo("toll-unknown");
    assertThat(verdict(source(body), priced)).isEqualTo("proves");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (till: Name<10> <<- @0) { try { till!(1) | PAY } else { emit(0) } }",
        "for (till: Name<10> <<- @0) { try { till!(1, draw(payer, 900)) } else { emit(0) } }",
        "for (till: Name<10> <<- @0) { till!(1) }",
        "PAY | @0!(1)"
      })
  void anOfferThatCanLoseNothingProves(String body) {
    assertThat(verdict(source(body), Options.DEFAULT)).isEqualTo("proves");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          @0!(1); 0; proves
          @0!(1); 1; toll-raised
          @0!(1); 455; toll-raised
          new r in { publish r | contract r() = { @0!(1) } }; 1; toll-raised
          {% @0!(1) %}[draw(payer, 50)]; 1; toll-raised
          contract @0(@x) = { emit(x) } | @0!(1); 100; toll-raised
          for (@x <- @0) { emit(x) }; 100; proves
          """)
  void anOpenNameAddsNothingUnasked(String source, long toll, String expected) {
    Options options = Options.DEFAULT.withImports(Imports.NONE.withOpenNames(_ -> tolled(toll)));

    assertThat(verdict(source, options)).isEqualTo(expected);
    assertThat(verdict(source, options.acceptingTolls())).isEqualTo("proves");
  }

  private static Optional<ChannelType> tolled(long toll) {
    return Optional.of(ChannelType.of(new Shape(List.of(Sort.Basic.ANY), Linear.of(toll))));
  }
}
