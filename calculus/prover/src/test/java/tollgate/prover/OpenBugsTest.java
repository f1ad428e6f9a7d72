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
  @ExpectedToFail(value = "journal/bugs/try-skips-a-mark.md", withExceptions = AssertionError.class)
  void aMarkThatACallerCanHaveSkippedIsRefused() {
    String source =
        """
        new claim, seen, pot in { publish claim | seen!({}) | pot!(draw(payer, 10000)) |
          contract claim(@note: String) = { let @me <- caller() in for (@before <<- seen) { if (not before.contains(me)) {
            for (@p <- pot) { split p at 100 into gift, rest { deposit(gift, me) | pot!(rest) } else { pot!(p) } } |
            for (@all <- seen) { try { seen!(all.set(me, note)) } else { seen!(all) } } } } } }""";
    assertThat(Prover.prove(source)).isInstanceOf(Unproved.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/fault-bars-the-way.md",
      withExceptions = AssertionError.class)
  void anIndexThatBarsTheWayToThePotIsRefused() {
    String source =
        """
        new claim, next, round, pot in { publish claim | publish next | round!(0) | pot!(draw(payer, 500)) |
          contract next() = { for (@n <- round) { round!(n + 1) } } |
          contract claim() = { for (@n <<- round) { let @prize <- ["gold", "silver"].nth(n) in
            for (@p <- pot) { emit(prize) | deposit(p, caller()) } } } }""";
    assertThat(Prover.prove(source)).isInstanceOf(Unproved.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/turnover-overflows.md",
      withExceptions = AssertionError.class)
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
