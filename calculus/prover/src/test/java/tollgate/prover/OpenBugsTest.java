package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;

class OpenBugsTest {
  @Test
  @ExpectedToFail("journal/bugs/valid-rholang-refused.md")
  void aRecursionThatItsAnswersSteerHasABound() {
    String source =
        """
        param items: List
        new tail, walk in {
          contract tail(@xs, ret) = { match xs { [_ ...rest] => ret!(rest) } } |
          contract walk(@xs) = { new ret in { tail!(xs, *ret) | for (@rest <- ret) { walk!(rest) } } } |
          walk!(items)
        }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
  }

  @Test
  @ExpectedToFail("journal/bugs/turnover-overflows.md")
  void aTotalOfTokensThatGoRoundIsRefused() {
    String source =
        """
        new save, take, state in { publish save | publish take | state!(0, ()) |
          contract save(@m: Stack) = { for (@paid, @pot <- state) { state!(paid, join(pot, m)) } } |
          contract take() = { for (@paid, @pot <- state) {
            deposit(pot, caller()) | state!(paid + count(pot), ()) } } }""";
    Instance call =
        Prover.prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1L << 60, 0)).isPresent();
  }

  @Test
  @ExpectedToFail("journal/bugs/valid-rholang-refused.md")
  void aKeyThatIsSetAndDeletedAgainIsNoGrowth() {
    String source =
        """
        new poke, state, close in { publish poke | state!({"fee": 1, "name": "x"}, draw(payer, 9)) | close!() at 9000 |
          contract poke() = { for (@v, @pot <- state) { state!(v.set("name", "y").set(caller(), 1).delete(caller()), pot) } } |
          for (<- close & @v, @pot <- state) { emit(v.get("fee") + 1) | deposit(pot, payer) } }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
  }
}
