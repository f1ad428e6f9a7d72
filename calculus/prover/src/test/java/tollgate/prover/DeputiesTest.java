package tollgate.prover;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stranger's call reaches another program in the deployer's name only if the source says so. */
class DeputiesTest {
  private static final String COIN =
      """
      new spend, relayed, price, debit in { publish spend | publish relayed | publish price |
        contract spend(@n: Nat) = { emit(caller(), n) } |
        contract relayed(@n: Nat) = { debit!(n) } | contract debit(@n) = { emit(caller(), n) } |
        contract price(ret) = { ret!(7) } }""";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          spend!(n); Nil; call by the deployer
          relayed!(n); Nil; call by the deployer
          spend!(n) at now() + 9; Nil; call by the deployer
          help!(*spend, n); contract help(c, @n) = { c!(n) }; call by the deployer
          help!(n); for (@n <- help) { spend!(n) }; call by the deployer
          new r in { price!(*r) | for (_ <- r) { spend!(n) } }; Nil; call by the deployer
          let job <- { spend!(n) } in *job; Nil; call by the deployer
          if (caller() != deployer()) { spend!(n) }; Nil; call by the deployer
          asDeployer(spend!(1)) | spend!(n); Nil; call by the deployer
          help!(n); asDeployer(contract help(@n) = { spend!(n) }); call by the deployer
          asDeployer(spend!(n)); Nil; proves
          if (caller() == deployer()) { spend!(n) }; Nil; proves
          new r in { price!(*r) }; Nil; proves
          Nil; spend!(1) | help!() at 9000 | for (<- help) { spend!(2) }; proves
          """)
  void aSendThatStrangersSetOffDoesNotSpeakForTheDeployer(
      String onABid, String beside, String verdict) {
    AbsencesTest.assertVerdict(
        COIN,
        """
        import spend from "coin"
        import relayed from "coin"
        import price from "coin"
        new bid, help in { publish bid | contract bid(@n: Nat) = { %s } | %s }"""
            .formatted(onABid, beside),
        verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          contract @"pay"(@n) = { emit(caller(), 1) }; is an open name
          contract @("pay/" ++ lot)(@n) = { emit(caller(), 1) }; is an open name
          contract @["pay", lot](@n) = { emit(caller(), 1) }; is an open name
          for (_ <- @"pay") { emit(caller(), 1) }; is an open name
          new own in { contract @"pay"() = { own!() } | contract own() = { emit(caller()) } }; is an open name
          contract @"pay"(@n) = { emit(lot) }; proves
          new pay in { publish pay | contract pay() = { @"log"!(caller()) } }; proves
          new pay in { publish pay | contract pay() = { for (_ <<- @"rate") { emit(caller()) } } }; proves
          """)
  void noCallerIsAskedForOnAnOpenName(String source, String verdict) {
    AbsencesTest.assertVerdict(COIN, "param lot: String\n" + source, verdict);
  }
}
