package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenBugsTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/valid-rholang-refused.md",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "journal/bugs/valid-rholang-refused.md",
      withExceptions = AssertionError.class)
  void aKeyThatIsSetAndDeletedAgainIsNoGrowth() {
    String source =
        """
        new poke, state, close in { publish poke | state!({"fee": 1, "name": "x"}, draw(payer, 9)) | close!() at 9000 |
          contract poke() = { for (@v, @pot <- state) { state!(v.set("name", "y").set(caller(), 1).delete(caller()), pot) } } |
          for (<- close & @v, @pot <- state) { emit(v.get("fee") + 1) | deposit(pot, payer) } }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
  }
}
