package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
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
  @ExpectedToFail("journal/bugs/running-total-overflows.md")
  void aTotalThatSixCallsOverflowIsRefused() {
    String source =
        """
        param rate: Nat
        new claim, state in { publish claim | state!(0, draw(payer, 5000)) |
          contract claim() = { for (@total, @pot <- state) {
            split pot at 10 into due, rest { deposit(due, caller()) | state!(total + now() * rate, rest) }
            else { state!(total, pot) } } } }""";
    Instance call =
        Prover.prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.Int(1_000_000)), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1_000_000, 1_800_000_000_000L))
        .isPresent();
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
