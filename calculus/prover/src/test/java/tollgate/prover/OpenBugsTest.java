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
  void aMarkOnANameFromAnAnswerThatACallerCanHaveSkippedIsRefused() {
    String book =
        """
        new has, seen in { publish has | seen!(Set()) |
          contract has(@who: Address, ret) = { for (@all <<- seen) { new mark in { ret!(all.contains(who), *mark) |
            for (@n: Int <- mark) { for (@now <- seen) { seen!(now.add(who)) } } } } } }""";
    String source =
        """
        import has from "book"
        new claim, pot in { publish claim | pot!(draw(payer, 10000)) |
          contract claim(@n: Int) = { let @me <- caller() in new r in { has!(me, *r) | for (@false, mark <- r) {
            for (@p <- pot) { split p at 100 into gift, rest { deposit(gift, me) | pot!(rest) } else { pot!(p) } } |
            try { mark!(100 / n) } else { Nil } } } } }""";
    assertIsRefusedWith(book, source);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/fault-bars-the-way.md",
      withExceptions = AssertionError.class)
  void anIndexFromAnImportThatBarsTheWayToThePotIsRefused() {
    String clock = "new round in { publish round | contract round(ret) = { ret!(height()) } }";
    String source =
        """
        import round from "clock"
        new claim, pot in { publish claim | pot!(draw(payer, 500)) |
          contract claim() = { new r in { round!(*r) | for (@n <- r) {
            let @prize <- ["gold", "silver"].nth(n) in for (@p <- pot) { emit(prize) | deposit(p, payer) } } } } }""";
    assertIsRefusedWith(clock, source);
  }

  private static void assertIsRefusedWith(String imported, String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> imported));
    assertThat(Prover.prove(source, options)).isInstanceOf(Unproved.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/turnover-overflows.md",
      withExceptions = AssertionError.class)
  void aTotalOfTokensThatGoRoundAfterSomeTimeIsRefused() {
    String source =
        """
        new save, take, state in { publish save | publish take | state!(0, ()) |
          contract save(@m: Stack) = { for (@paid, @pot <- state) { state!(paid, join(pot, m)) } } |
          contract take() = { if (now() > 9000) { for (@paid, @pot <- state) {
            deposit(pot, caller()) | state!(paid + count(pot), ()) } } } }""";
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
