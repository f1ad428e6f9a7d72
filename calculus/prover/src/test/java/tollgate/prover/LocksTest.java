package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;

/** A fault that would come again on every call is refused, by the prover or with the arguments. */
class LocksTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final Data MILLION = new Data.Int(1_000_000);

  private static Instance call(Proof proof, Data... arguments) {
    return proof.program().instantiate(List.of(arguments), List.of(Hash.ZERO)).instanceOrThrow();
  }

  /** The word by which the refusal tells what is wrong, or "deploys". */
  static String verdict(String source, Data... arguments) {
    Attempt attempt = Prover.prove(source);
    Unproved why =
        attempt instanceof Proof proof
            ? Inspection.objectionToArguments(
                    call(proof, arguments), () -> 1_000_000_000_000_000L, NOW_MS)
                .orElse(null)
            : (Unproved) attempt;
    return why == null
        ? "deploys"
        : why.message().replaceAll(".*(sum|product|negative|large|be 0).*", "$1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          total; state!(total + now() * rate, last, by, rest); sum
          total; state!(total + now(), last, by, rest); sum
          total; state!(total + count(rest), last, by, rest); sum
          total; state!(total - count(rest), last, by, rest); sum
          total; state!(count(rest) - total, last, by, rest); sum
          total; state!(last + now(), total + 1, by, rest); sum
          total; state!(total, last, by.set(caller(), by.getOrElse(caller(), 0) + now()), rest); sum
          total; help!(total, now(), last, by, rest); sum
          total; help!(total, count(due), last, by, rest); deploys
          total; state!(total + 10, last, by, rest); deploys
          total; state!(1 - total, last, by, rest); deploys
          total; state!((total + now() * rate) % 1000003, last, by, rest); deploys
          total; emit(now() * rate + now() * rate) | state!(total, last, by, rest); sum
          total; state!(total + (now() - last) * rate, last, by, rest); sum
          total; state!(total + (now() - last) * rate, now(), by, rest); deploys
          total; let @t <- now() in let @w <- total + (t - last) * rate in state!(w, t, by, rest); deploys
          total; let @t <- now() in let @w <- total + t - last in if (t % 2 == 0) state!(w, t, by, rest) else state!(w, last, by, rest); sum
          total; state!(total + (now() - by.getOrElse(caller(), 0)), last, by.set(caller(), now()), rest); sum
          total; state!(total, last + 31536000000, by, rest); sum
          total; if (now() - last >= 31536000000) state!(total, last + 31536000000, by, rest) else state!(total, last, by, rest); deploys
          total; if (total < 1000000000000000000) state!(total + now() * rate, last, by, rest) else state!(total, last, by, rest); deploys
          total; let @n <- total + now() * rate in if (n < 1000000000000000000) state!(n, last, by, rest) else state!(total, last, by, rest); deploys
          total; if (total > 5) state!(total + now() * rate, last, by, rest) else state!(6, last, by, rest); sum
          total + count(m); state!(total - count(due), last, by, rest); deploys
          total + count(m); state!(total - total / 10, last, by, rest); deploys
          total + count(m); if (count(rest) <= total) state!(total - count(rest), last, by, rest) else state!(total, last, by, rest); deploys
          total + count(m) * 3 / 100; emit(total * 3 / 100) | state!(total + 1, last, by, rest); deploys
          total + count(pot); state!(total, last, by, rest); deploys
          total + count(pot); state!(total + 1, last, by, rest); sum
          total + count(pot); emit(total * 2) | state!(total, last, by, rest); product
          """)
  void aRunningTotalAddsOnlyWhatIsNewOrIsTested(
      String onPaying, String onClaiming, String verdict) {
    String source =
        """
        param rate: Nat
        new pay, claim, help, state in { publish pay | publish claim | state!(0, now(), {}, draw(payer, 5000)) |
          contract pay(@m: Stack) = { for (@total, @last, @by, @pot <- state) {
            state!(%s, last, by, join(pot, rehome(m, payer))) } } |
          contract claim() = { for (@total, @last, @by, @pot <- state) {
            split pot at 10 into due, rest { deposit(due, caller()) | %s } else { state!(total, last, by, pot) } } } |
          contract help(@a, @b, @last, @by, @pot) = { state!(a + b, last, by, pot) } }"""
            .formatted(onPaying, onClaiming);
    assertThat(verdict(source, MILLION)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          n; deposit(pot, caller()) | state!(n + count(pot), open, ()); sum
          n; state!(n + count(pot), open, ()); sum
          n; if (now() > 9000) { deposit(pot, caller()) | state!(n + count(pot), open, ()) } else KEEP; sum
          n + count(m); emit(n / 100 * 3) | deposit(pot, caller()) | state!(n, open, ()); deploys
          n + count(m); emit(count(pot) * 3 / 100) | deposit(pot, caller()) | state!(n, open, ()); deploys
          n + count(m); emit(n * 3 / 100) | deposit(pot, caller()) | state!(n, open, ()); product
          n + count(m); if (count(pot) > 0) { emit(n * 3) | deposit(pot, caller()) | state!(n, open, ()) } else KEEP; product
          n + count(m); emit(n * 3) | deposit(pot, caller()) | state!(n - count(pot), open, ()); deploys
          n + count(m); emit(n * 3) | deposit(pot, caller()) | state!(0, open, ()); deploys
          n + count(m); deposit(pot, caller()) | state!(n, open, ()); deploys
          n; deposit(pot, caller()) | if (n < 1000000000000000000) state!(n + count(pot), open, ()) else state!(n, open, ()); deploys
          n; deposit(pot, deployer()) | state!(n + count(pot), open, ()); sum
          n + count(m); if (caller() == deployer()) { emit(n * 3) | deposit(pot, caller()) | state!(n, open, ()) } else KEEP; product
          n + count(m); emit(n * 3) | if (count(pot) == 0) state!(n, open, ()) else KEEP; product
          n + count(m); emit(n * 3) | split pot at 10 into due, rest { deposit(due, caller()) | state!(n, open, rest) } else { KEEP }; deploys
          n + count(m); emit(n * 3) | split pot at 1000000000 into due, rest { deposit(due, caller()) | state!(n, open, rest) } else { KEEP }; product
          n + count(m); KEEP | for (@own <- gifts) { emit(n * 3) | deposit(own, caller()) }; deploys
          n + count(m); emit(n * 3) | deposit(pot, caller()) | retire(); deploys
          n + count(m); emit(n * 10000) | deposit(pot, caller()) | retire(); product
          n + count(m); if (now() > 9000) { emit(n * 3) | deposit(pot, caller()) | state!(n, open, ()) } else KEEP; product
          n + count(m); if (open) KEEP else { emit(n * 3) | deposit(pot, caller()) | state!(n, open, ()) }; product
          """)
  void tokensThatGoRoundCountEachTimeInATotalThatOnlyGrows(
      String onSaving, String onTaking, String verdict) {
    String source =
        """
        new save, take, state, gifts in { publish save | publish take | state!(0, true, ()) | gifts!(draw(payer, 9)) |
          contract save(@m: Stack) = { for (@n, @open, @pot <- state) { state!(%s, open, join(pot, m)) } } |
          contract take() = { for (@n, @open, @pot <- state) { %s } } }"""
            .formatted(onSaving, onTaking.replace("KEEP", "state!(n, open, pot)"));
    assertThat(verdict(source)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"count(m), deploys", "now() * 1000000, sum"})
  void aLoopMayAddUpPayments(String item, String verdict) {
    String source =
        """
        new bid, close, bids, add in { publish bid | bids!([], ()) | close!() at 1000 |
          contract bid(@m: Stack) = { for (@all, @pot <- bids) {
            if (all.length() < 100) bids!(all ++ [%s], join(pot, m)) else bids!(all, pot) } } |
          contract add(@xs, @sum, @pot) = { match xs {
            [x ...more] => add!(more, sum + x, pot)
            _ => { emit(sum) | deposit(pot, payer) } } } |
          for (<- close & @all, @pot <- bids) { add!(all, 0, pot) } }"""
            .formatted(item);
    assertThat(verdict(source)).isEqualTo(verdict);
  }

  @Test
  void aTotalOfPaymentsNeedsNoValidatorToTellTheSupply() {
    String source =
        """
        new pay, state in { publish pay | state!(0, ()) |
          contract pay(@m: Stack) = { for (@total, @pot <- state) { state!(total + count(m), join(pot, m)) } } }""";
    assertThat(
            Inspection.objectionToArguments(
                call(Prover.prove(source).orThrow()),
                () -> {
                  throw new AssertionError("asked");
                },
                NOW_MS))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (@=who, @due, @m <- accounts) { PAY }; negative
          for (@=who, @due, @m <- accounts) { if (due >= now()) { PAY } else deposit(m, who) }; deploys
          for (@all <<- dues) { for (@=who, _, @m <- accounts) { let @due <- all.getOrElse(who, 0) in PAY } }; negative
          for (@=who, @due, @m <- accounts) { if (due >= now()) { for (_ <<- dues) { PAY } } else deposit(m, who) }; negative
          for (@=who, @due, @m <- accounts) { let @early <- due >= now() in for (_ <<- dues) { if (early) { PAY } else deposit(m, who) } }; negative
          for (@all <<- dues) { help!(who, all.getOrElse(who, 0)) }; negative
          help!(who, 5); negative
          """)
  void anEntryIsStateWhicheverCallMadeIt(String withdraw, String verdict) {
    String source =
        """
        new save, withdraw, accounts, dues, help in { publish save | publish withdraw | dues!({payer: 5}) |
          contract save(@m: Stack) = { accounts!(caller(), now() + 1000, m) } |
          contract withdraw() = { let @who <- caller() in %s } %s }"""
            .formatted(
                withdraw,
                withdraw.contains("help")
                    ? "| contract help(@who, @due) = { for (@=who, _, @m <- accounts) { PAY } }"
                    : "")
            .replace(
                "PAY",
                "split m at due - now() into fee, rest { deposit(fee, payer) | deposit(rest, who) } else { deposit(m, who) }");
    assertThat(verdict(source)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          emit(count(pay) * rate) | OUT; deploys
          if (count(pay) > 0) { emit(count(pay) * rate) | OUT } else state!(pot); deploys
          if (count(pay) >= 10000000000000) { emit(count(pay) * rate) | OUT } else state!(pot); product
          let @n <- count(pay) * rate in if (count(pay) >= 10000000000000) { emit(n) | OUT } else state!(pot); product
          split pay at 10000000000000 into due, more { emit(count(due) * rate) | OUT } else { state!(pot) }; product
          split pay at 1000 into due, more { emit(count(due) * rate) | OUT } else { state!(pot) }; deploys
          split pay at 1000 into due, more { state!(pot) } else { emit(count(pay) * rate) | OUT }; product
          """)
  void aProductOfAPaymentIsSparedOnlyIfLessWouldDo(String body, String verdict) {
    String source =
        """
        param rate: Nat
        new repay, state in { publish repay | state!(draw(payer, 5000)) |
          contract repay(@pay: Stack) = { for (@pot <- state) { %s } } }"""
            .formatted(body.replace("OUT", "deposit(pot, caller())"));
    assertThat(verdict(source, MILLION)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"1000, deploys", "500000000, product"})
  void aCountOfItsOwnTokensGoesUpToWhatItDraws(long total, String verdict) {
    String source =
        """
        param total: Nat
        new tick, state in { state!(draw(payer, total)) | tick!() at now() + 500 |
          for (<- tick & @pot <- state) { emit(count(pot) * now()) | deposit(pot, payer) } }""";
    assertThat(verdict(source, new Data.Int(total))).isEqualTo(verdict);
  }

  @Test
  void aDivisorFromTheStateMayBarTheWayToThePot() {
    String source =
        """
        new claim, left, pot in { publish claim | left!(2) | pot!(draw(payer, 500)) |
          contract claim() = { for (@n <<- left) { let @due <- 100 / (n - 2) in for (@p <- pot) { emit(due) | deposit(p, caller()) } } } }""";
    assertThat(verdict(source)).isEqualTo("be 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          let @prize <- ["gold", "silver"].nth(n) in PAY; out of range
          let @prize <- ["gold", "silver"].nth(n) in pay!(prize); out of range
          emit(log.nth(0)) | for (@p <- pot) { deposit(p, caller()) }; out of range
          match pair { (a, _) => let @prize <- ["gold", "silver"].nth(a) in PAY }; out of range
          let @prize <- {0: 5, 1: 7}.get(n) + 1 in PAY; not in its map
          let @prize <- (n, log) in PAY; too large
          let @prize <- ([0] ++ few.toList()).nth(log.length()) in PAY; out of range
          let @prize <- ([] ++ few.toList()).nth(few.size()) in PAY; out of range
          let @prize <- log.nth(log.length() - 1) in PAY; out of range
          if (log.length() > 0) { let @prize <- log.nth(log.length() - 0) in PAY }; out of range
          if (log.length() > 0) { let @prize <- log.nth(log.length() - 1) in PAY }; proves
          let @prize <- ([0] ++ few.toList()).nth(few.size()) in PAY; proves
          let @all <- ["gold", "silver"] in if (n < all.length()) { let @prize <- all.nth(n) in PAY }; proves
          let @prize <- {0: 5, 1: 7}.getOrElse(n, 0) + 1 in PAY; proves
          let @prize <- ["gold", "silver"].nth(pick) in PAY; proves
          let @prize <- ["gold", "silver"].nth(now() / 1000 + pick) in PAY; out of range
          let @prize <- log.nth(pick) in PAY; out of range
          let @prize <- n * pick in PAY; proves
          let @prize <- ["gold", "silver"].nth(n) in emit(prize); proves
          """)
  void soMayAnIndexAKeyOrASize(String claim, String verdict) {
    String source =
        """
        new claim, next, round, pay, pot in { publish claim | publish next | round!(0, (0, 0), [], Set()) | pot!(draw(payer, 500)) |
          contract next() = { for (@n, _, @log, @few <- round) { round!(n + 1, (n, 0), log ++ [n], few.add(1)) } } |
          contract claim(@pick: Nat) = { for (@n, @pair, @log, @few <<- round) { %s } } %s }"""
            .formatted(claim, claim.contains("pay!") ? "| contract pay(@prize) = { PAY }" : "")
            .replace("PAY", "for (@p <- pot) { emit(prize) | deposit(p, caller()) }");
    AbsencesTest.assertVerdict(source, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          let @prize <- [5, 7, 9].nth((now() - start) / period) in PAY; out of range
          let @prize <- [5, 7, 9].nth(height() / 1000) in PAY; out of range
          let @prize <- {0: 5, 1: 7}.get(now() / period) + 1 in PAY; not in its map
          match (now() / period, 0) { (i, _) => let @prize <- [5, 7, 9].nth(i) in PAY }; out of range
          let @prize <- [5, 7, 9].nth(now() / period) in deposit(draw(payer, 5, 50), caller()); out of range
          for (@all <<- rounds) { let @prize <- [5, 7].nth(all.getOrElse(caller(), 0)) in PAY }; out of range
          for (@all <<- rounds) { let @prize <- {0: 5}.get(all.getOrElse(caller(), 0)) + 1 in PAY }; not in its map
          for (@all <- rounds & @p <- pot) { rounds!(all) | emit([5, 7].nth(all.getOrElse(caller(), 0))) | deposit(p, caller()) }; out of range
          let @i <- (now() - start) / period in if (i < 3) { let @prize <- [5, 7, 9].nth(i) in PAY }; out of range
          let @i <- (now() - start) / period in if (0 <= i and i <= 3) { let @prize <- [5, 7, 9].nth(i) in PAY }; out of range
          let @prize <- [5, 7, 9].nth(now() % 4) in PAY; out of range
          let @prize <- [5, 7, 9].nth((now() - start) % 3) in PAY; out of range
          let @prize <- {true: [5, 7, 9], false: [5]}.get(now() > start).nth(now() % 3) in PAY; out of range
          let @i <- (now() - start) / period in if (0 <= i and i < 3) { let @prize <- [5, 7, 9].nth(i) in PAY } else { let @prize <- 0 in PAY }; proves
          let @xs <- [5, 7, 9] in let @i <- (now() - start) / period in if (0 <= i and i < xs.length()) { let @prize <- xs.nth(i) in PAY }; proves
          let @prize <- {0: 5, 1: 7}.getOrElse((now() - start) / period, 0) + 1 in PAY; proves
          let @prize <- [5, 7, 9].nth(now() % 3) in PAY; proves
          for (@all <<- rounds) { let @prize <- [5, 7, 9].nth(all.getOrElse(caller(), 0) % 3) in PAY }; proves
          for (@all <<- rounds) { let @prize <- all.get(caller()) + 1 in PAY }; not in its map
          """)
  void soMayTheTimeOrAPartysOwnEntry(String claim, String verdict) {
    String source =
        """
        param start: Nat
        param period: Nat
        new claim, next, rounds, pot in { publish claim | publish next | rounds!({payer: 0}) | pot!(draw(payer, 500)) |
          contract next() = { for (@all <- rounds) { rounds!(all.set(payer, all.getOrElse(payer, 0) + 1)) } } |
          contract claim() = { %s } }"""
            .formatted(claim)
            .replace("PAY", "for (@p <- pot) { emit(prize) | deposit(p, caller()) }");
    AbsencesTest.assertVerdict(source, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          Int; i % 3; true; out of range
          Int; i; i < 3; out of range
          Int; i; 0 <= i and i < 3; proves
          Nat; i % 3; true; proves
          """)
  void aLiteralBoundsNoIndexThatAnArgumentMayMakeNegative(
      String sort, String index, String test, String verdict) {
    AbsencesTest.assertVerdict(
        """
        param first: %s
        new claim, round, pot in { publish claim | round!(first) | pot!(draw(payer, 500)) |
          contract claim() = { for (@i <- round & @p <- pot) { round!(i + 1) |
            if (%s) { emit([5, 7, 9].nth(%s)) } | deposit(p, caller()) } } }"""
            .formatted(sort, test, index),
        verdict);
  }

  @ParameterizedTest
  @CsvSource({"Int, out of range", "Nat, proves"})
  void norDoesALength(String sort, String verdict) {
    AbsencesTest.assertVerdict(
        """
        param first: %s
        new claim, round, pot in { publish claim | round!(first) | pot!(draw(payer, 500)) |
          contract claim() = { for (@i <- round & @p <- pot) { round!(i + 1) | deposit(p, caller()) |
            let @xs <- [5, 7, i] in if (xs.length() > 0) { emit(xs.nth(i %% xs.length())) } } } }"""
            .formatted(sort),
        verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          let @prize <- ["gold", "silver"].nth(n) in PAY; out of range
          let @prize <- 100 / n in PAY; may be 0
          let @prize <- n + 1 in PAY; overflow
          let @prize <- {0: "gold"}.getOrElse(n, "silver") in PAY; proves
          try { let @prize <- 100 / n in PAY } else { let @prize <- 0 in PAY }; proves
          """)
  void anImportsAnswerMayBarTheWayToo(String claim, String verdict) {
    AbsencesTest.assertVerdict(
        "new round in { publish round | contract round(ret) = { ret!(height()) } }",
        """
        import round from "clock"
        new claim, pay, pot in { publish claim | pot!(draw(payer, 500)) |
          contract pay(@prize) = { for (@p <- pot) { deposit(p, payer) } } |
          contract claim() = { new r in { round!(*r) | for (@n /\\ Int <- r) { %s } } } }"""
            .formatted(claim.replace("PAY", "pay!(prize)")),
        verdict);
  }

  @Test
  void norOneThatAnEntryOfAnArgumentMayMakeNegative() {
    AbsencesTest.assertVerdict(
        """
        param settings: Map
        new claim, round, pot in { publish claim | round!(settings.getOrElse("first", 0)) | pot!(draw(payer, 500)) |
          contract claim() = { for (@i <- round & @p <- pot) { round!(i + 1) |
            let @v <- [5, 7, 9].nth(i % 3) in { emit(v) | deposit(p, caller()) } } } }""",
        "out of range");
  }

  @Test
  void anIndexFromTheStateStaysSoInContractsThatCallEachOther() {
    AbsencesTest.assertVerdict(
        """
        new claim, next, round, a, b, pot in { publish claim | publish next | round!(0) | pot!(draw(payer, 500)) |
          contract next() = { for (@n <- round) { round!(n + 1) } } |
          contract a(@i, @pick, @left) = { if (left > 0) { emit([5, 7].nth(i - pick)) | b!(i, pick, left - 1) } } |
          contract b(@i, @pick, @left) = { if (left > 0) { a!(i, pick, left - 1) } else {
            let @prize <- [5, 7].nth(i) in for (@p <- pot) { emit(prize) | deposit(p, caller()) } } } |
          contract claim(@pick: Nat) = { for (@n <<- round) { a!(n, pick, 3) } } }""",
        "out of range");
  }

  @Test
  void aPaymentIsAtStakeInsideATupleToo() {
    String source =
        """
        new order, ok, oks in { publish order | publish ok |
         contract ok(@id: Nat) = { if (caller() == deployer()) { oks!(id) } } |
         contract order(@id: Nat, @seller: Address, @n: Nat, @pay: Stack) = { let @deal <- (seller, pay) in { emit(seller, "funded") | for (@=id <<- oks) { emit(10 / n) | let @(s, p) <- deal in deposit(p, s) } } } }""";
    assertThat(verdict(source)).isEqualTo("be 0");
  }

  @ParameterizedTest
  @CsvSource({"100, deploys", "1000, large"})
  void anArgumentIsWeighedInAContractToo(int length, String verdict) {
    String source =
        """
        param terms: String
        new book, close, state in { publish book | publish close | state!([], ()) |
          contract book(@m: Stack) = { for (@seats, @pot <- state) {
            if (seats.length() < 100) { state!(seats ++ [(caller(), terms)], join(pot, m)) } else { state!(seats, pot) } } } |
          contract close() = { for (@seats, @pot <- state) { emit((terms, seats)) | deposit(pot, payer) } } }""";
    assertThat(verdict(source, new Data.Text("x".repeat(length)))).isEqualTo(verdict);
  }

  @Test
  void tokensThatGoRoundCountInATotalThatIsLoweredByTooLittle() {
    String source =
        """
        new trade, close, state in { publish trade | publish close | state!(0, draw(payer, 9)) |
          contract trade(@m: Stack, back) = { for (@n, @pot <- state) { state!(n + count(m) - count(m) / 10, pot) | back!(m) } } |
          contract close() = { if (caller() == deployer()) { for (@n, @pot <- state) { emit(n * 3) | deposit(pot, deployer()) | retire() } } } }""";
    assertThat(verdict(source)).isNotEqualTo("deploys");
  }

  @Test
  void andInOneThatOnlyAnotherWayOutLowers() {
    String source =
        """
        new trade, undo, close, state in { publish trade | publish undo | publish close | state!(0, draw(payer, 9)) |
          contract trade(@m: Stack, back) = { for (@n, @pot <- state) { state!(n + count(m), pot) | back!(m) } } |
          contract undo(@m: Stack, back) = { for (@n, @pot <- state) { state!(n - count(m), pot) | back!(m) } } |
          contract close() = { if (caller() == deployer()) { for (@n, @pot <- state) { emit(n * 3) | deposit(pot, deployer()) | retire() } } } }""";
    assertThat(verdict(source)).isNotEqualTo("deploys");
  }

  @ParameterizedTest
  @CsvSource({"'pot) | back!(m', false", "'join(pot, m)', true"})
  void aTotalForEachPartyStaysWithinTheSupplyOnlyIfItsTokensAreKept(String rest, boolean deploys) {
    String source =
        """
        new pay, take, state in { publish pay | publish take | state!({}, draw(payer, 9)) |
          contract pay(@m: Stack, back) = { for (@all, @pot <- state) {
            if (all.size() < 100) { state!(all.set(caller(), all.getOrElse(caller(), 0) + count(m)), %s) } else { state!(all, pot) } } } |
          contract take() = { for (@all, @pot <- state) { emit(all.getOrElse(caller(), 0) * 3) | state!(all.delete(caller()), pot) } } }"""
            .formatted(rest);
    assertThat(verdict(source).equals("deploys")).as(verdict(source)).isEqualTo(deploys);
  }

  @Test
  void everyWayOutOfAPotMustLowerItsTotal() {
    assertThat(withTwoWaysOut("n - count(due)")).isEqualTo("deploys");
    assertThat(withTwoWaysOut("n")).isIn("sum", "product");
    assertThat(withTwoWaysOut("n - count(due) / 2")).isIn("sum", "product");
  }

  @ParameterizedTest
  @CsvSource({
    "count(due) / 100 * 99, false",
    "count(due) - count(due) / 100, false",
    "count(due) / 2 + 1, false",
    "count(due) + 1, true"
  })
  void andByAllThatItPaysOut(String amount, boolean deploys) {
    String verdict = withTwoWaysOut("n - (%s)".formatted(amount));
    assertThat(verdict).matches(deploys ? "deploys" : "sum|product");
  }

  @Test
  void alsoIfThePotIsInAnotherMessage() {
    String source =
        """
        new pay, one, two, total, state in { publish pay | publish one | publish two | total!(0) | state!(draw(payer, 9)) |
          contract pay(@m: Stack) = { for (@n <- total & @pot <- state) { emit(n * 3) | total!(n + count(m)) | state!(join(pot, m)) } } |
          contract one() = { for (@n <- total & @pot <- state) { total!(n - count(pot)) | state!(()) | deposit(pot, caller()) } } |
          contract two() = { for (@pot <- state) { state!(()) | deposit(pot, caller()) } } }""";
    assertThat(verdict(source)).isNotEqualTo("deploys");
  }

  @ParameterizedTest
  @CsvSource({"part * 100, deploys", "part * 99, sum|product"})
  void anAmountThatIsWrittenTwiceIsStillWhatWasPaidOut(String amount, String expected) {
    String source =
        """
        new pay, take, state in { publish pay | publish take | state!(0, draw(payer, 9)) |
          contract pay(@m: Stack) = { for (@n, @pot <- state) { emit(n * 3) | state!(n + count(m), join(pot, m)) } } |
          contract take() = { for (@n, @pot <- state) { let @part <- count(pot) / 100 in
            split pot at part * 100 into due, rest { state!(n - %s, rest) | deposit(due, caller()) } else { state!(n, pot) } } } }"""
            .formatted(amount);
    assertThat(verdict(source)).matches(expected);
  }

  private static String withTwoWaysOut(String afterTheSecond) {
    String wayOut =
        """
        () = { for (@n, @pot <- state) { split pot at count(pot) / 2 into due, rest {
          state!(%s, rest) | deposit(due, caller()) } else { state!(n, pot) } } }""";
    return verdict(
        """
        new pay, one, two, state in { publish pay | publish one | publish two | state!(0, ()) |
          contract pay(@m: Stack) = { for (@n, @pot <- state) { emit(n * 3) | state!(n + count(m), join(pot, m)) } } |
          contract one%s | contract two%s }"""
            .formatted(wayOut.formatted("n - count(due)"), wayOut.formatted(afterTheSecond)));
  }

  @Test
  void aTimerThatHoldsAStackIsCheckedThoughNoOneCanCallIt() {
    String source =
        """
        new pay in { pay!(draw(payer, 700)) at now() + 5 |
          contract pay(@s: Stack) = { emit(700 / (now() % 7)) | deposit(s, deployer()) } }""";
    assertThat(verdict(source)).isEqualTo("be 0");
  }

  @Test
  void aKeyThatIsSetAndDeletedAgainIsNoGrowth() {
    String source =
        """
        new poke, state, close in { publish poke | state!({"fee": 1, "name": "x"}, draw(payer, 9)) | close!() at 9000 |
          contract poke() = { for (@v, @pot <- state) { state!(v.set("name", "y").set(caller(), 1).delete(caller()), pot) } } |
          for (<- close & @v, @pot <- state) { emit(v.get("fee") + 1) | deposit(pot, payer) } }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
    assertThat(Prover.prove(source.replace("delete(caller())", "delete(deployer())")))
        .isInstanceOf(Unproved.class);
  }
}
