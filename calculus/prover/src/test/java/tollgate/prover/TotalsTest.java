package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.prover.LocksTest.verdict;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A total stays within the supply only if every send shows that it follows its pot. */
class TotalsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          state!(n - count(due), last, rest); deploys
          state!(n - half, last, rest); deploys
          state!(count(rest), last, rest); deploys
          state!(n - last, last, rest); sum|product
          state!(n - count(rest), last, rest); sum|product
          state!(n - count(tip), last, rest); sum|product
          state!(n - count(due), last, ()); sum|product
          state!(n - count(due) + count(due), last, rest); sum|product
          """)
  void aTotalFallsByAllThatLeavesItsPot(String putBack, String expected) {
    assertThat(afterAPayout(putBack)).matches(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          state!(n - count(due) * 2, last, rest); sum|product
          state!(n - count(due) - count(rest), last, rest); sum|product
          state!(n - count(due) - count(due) / 100, last, rest); sum|product
          state!(n - count(due), last, join(rest, rehome(tip, payer))); sum|product
          let @more <- count(due) * 2 in if (more <= n) state!(n - more, last, rest) else state!(0, last, rest); deploys
          """)
  void andByNoMoreUnlessATestKeepsItAboveZero(String putBack, String expected) {
    assertThat(afterAPayout(putBack)).matches(expected);
  }

  @ParameterizedTest
  @CsvSource({"part, deploys", "part * 100, sum|product"})
  void norByAMultipleOfWhatItSplitsOff(String amount, String expected) {
    String source =
        """
        new pay, take, state in { publish pay | publish take | state!(0, draw(payer, 9)) |
          contract pay(@m: Stack) = { for (@n, @pot <- state) { emit(n * 3) | state!(n + count(m), join(pot, m)) } } |
          contract take() = { for (@n, @pot <- state) { let @part <- count(pot) / 100 in
            split pot at part into due, rest { state!(n - %s, rest) | deposit(due, caller()) } else { state!(n, pot) } } } }"""
            .formatted(amount);
    assertThat(verdict(source)).matches(expected);
  }

  private static String afterAPayout(String putBack) {
    return verdict(
        """
        new pay, take, state in { publish pay | publish take | state!(0, 0, ()) |
          contract pay(@m: Stack) = { for (@n, _, @pot <- state) {
            state!(n + count(m), count(m), join(pot, rehome(m, payer))) } } |
          contract take(@tip: Stack) = { for (@n, @last, @pot <- state) { emit(n * 3) |
            let @half <- count(pot) / 2 in
            split pot at half into due, rest { deposit(due, caller()) | %s } else { state!(n, last, pot) } } } }"""
            .formatted(putBack));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          all.delete(caller()); deploys
          all.set(caller(), 0); deploys
          all.delete(deployer()); product
          all.set(caller(), mine); product
          """)
  void aMapsEntriesFallByWhatIsPaidOut(String after, String expected) {
    String source =
        """
        new pay, take, state in { publish pay | publish take | state!({}, ()) |
          contract pay(@m: Stack) = { for (@all, @pot <- state) { if (all.size() < 100) {
            state!(all.set(caller(), all.getOrElse(caller(), 0) + count(m)), join(pot, rehome(m, payer))) } else { state!(all, pot) } } } |
          contract take() = { for (@all, @pot <- state) { let @mine <- all.getOrElse(caller(), 0) in
            if (all.size() < 101) { emit(mine * 3) |
              split pot at mine into due, rest { deposit(due, caller()) | state!(%s, rest) } else { state!(all, pot) }
            } else { state!(all, pot) } } } }"""
            .formatted(after);
    assertThat(verdict(source)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          amount; owed.set(who, mine - count(due)); state!(owed, pot); deploys
          mine + mine / 10; owed.delete(who); state!(owed, pot); deploys
          mine + mine / 10; owed.delete(who); state!(owed, ()) | deposit(pot, who); sum
          """)
  void aBankMayPayAPartOrInterest(String amount, String after, String otherwise, String expected) {
    String source =
        """
        new save, take, state in { publish save | publish take | state!({}, ()) |
          contract save(@money: Stack) = { let @who <- caller() in for (@owed, @pot <- state) {
            state!(owed.set(who, owed.getOrElse(who, 0) + count(money)), join(pot, rehome(money, payer))) } } |
          contract take(@amount: Nat) = { let @who <- caller() in for (@owed, @pot <- state) {
            let @mine <- owed.getOrElse(who, 0) in if (amount > mine) { state!(owed, pot) } else {
              split pot at %s into due, rest { state!(%s, rest) | deposit(due, who) } else { %s } } } } }"""
            .formatted(amount, after, otherwise);
    assertThat(verdict(source)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"'join(pot, m))', deploys", "'pot) | deposit(m, caller())', sum|product"})
  void aListOfPaymentsAddsUpToTheSupplyOnlyIfTheyAreKept(String rest, String expected) {
    String source =
        """
        new bid, close, bids, add in { publish bid | bids!([], draw(payer, 9)) | close!() at 1000 |
          contract bid(@m: Stack) = { for (@all, @pot <- bids) {
            if (all.length() < 100) { bids!(all ++ [count(m)], %s } else { bids!(all, pot) } } } |
          contract add(@xs, @sum, @pot) = { match xs {
            [x ...more] => add!(more, sum + x, pot)
            _ => { emit(sum * 1000) | deposit(pot, payer) } } } |
          for (<- close & @all, @pot <- bids) { add!(all, 0, pot) } }"""
            .formatted(rest);
    assertThat(verdict(source)).matches(expected);
  }
}
