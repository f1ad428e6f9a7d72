package tollgate.prover;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A `try` may skip a log beside a payment, but not what keeps it from being made again. */
class MarksTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (@before <<- seen) { if (not before.contains(me)) { GIFT | for (@all <- seen) { TRY } } }; skip
          for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { GIFT | TRY } }; skip
          for (@all <- seen) { match all.contains(me) { true => seen!(all)  _ => { give!(me) | TRY } } }; skip
          for (@before <<- seen) { if (not before.contains(me)) { GIFT | mark!(me, note) } }; skip
          for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { GIFT | try { put!(all.set(me, note)) } else { put!(all) } } }; skip
          new r in { for (@all <<- seen) { r!(all.contains(me)) } | for (@has <- r) { if (not has) { GIFT | mark!(me, note) } } }; skip
          for (@=me, _ <<- rows) { Nil } until now() else { GIFT | try { rows!(me, (0, note)) } else { Nil } }; skip
          for (@=me, _ <- tickets) { GIFT | try { emit((0, note)) } else { tickets!(me, 0) } }; skip
          for (@all <- seen & @p <- pot) { if (all.contains(me)) { seen!(all) | pot!(p) } else { split p at 9 into gift, rest { pot!(rest) | try { deposit(gift, me) | seen!(all.set(me, note)) } else { deposit(gift, me) | seen!(all) } } else { seen!(all) | pot!(p) } } }; skip
          for (@all <- seen & _ <- owed) { if (all.contains(me)) { seen!(all) | owed!(0) } else { owed!(9) | TRY } }; skip
          for (@all <- seen & @p <- pot) { if (all.contains(me)) { seen!(all) | pot!(p) } else { try { split p at 9 into gift, rest { deposit(gift, me) | pot!(rest) | seen!(all.set(me, note)) } else { seen!(all) | pot!(p) } } else { seen!(all) | pot!(p) } } }; proves
          for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { try { GIFT | seen!(all.set(me, note)) } else { GIFT | seen!(all) } } }; skip
          new r in { for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { try { r!(note) | seen!(all.set(me, note)) } else { r!("") | seen!(all) } } } | for (@n <- r) { emit(n) | GIFT } }; skip
          new r in { for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { try { r!(true) | seen!(all.set(me, note)) } else { r!(false) | seen!(all) } } } | for (@ok <- r) { if (ok) { GIFT } } }; skip
          new r in { for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { try { r!() | seen!(all.set(me, note)) } else { seen!(all) } } } | for (<- r) { GIFT } }; proves
          for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { try { settle!(me, true) | seen!(all.set(me, note)) } else { settle!(me, false) | seen!(all) } } }; skip
          GIFT | try { emit((0, note)) | retire() } else { Nil }; skip
          GIFT | try { emit((0, note)) | retire() } else { if (note == "") { retire() } }; skip
          GIFT | try { emit((0, note)) | rows!(me, 0) } else { Nil } | for (_, _ <- rows) { retire() }; skip
          GIFT | for (@n, @log <- both) { if (n < 9) { try { both!(n + 1, log ++ [note]) } else { both!(n, log) } } else { retire() } }; skip
          GIFT | try { emit((0, note)) | retire() } else { retire() }; proves
          new r in { @"has"!(me, *r) | for (@false <- r) { GIFT | try { @"mark"!(me, (0, note)) } else { Nil } } }; skip
          GIFT | try { @"log"!((0, note)) } else { Nil }; skip
          GIFT | try { emit((0, note)) | for (@=me, _ <- tickets) { Nil } } else { Nil }; skip
          GIFT | for (@all <- seen) { @"mirror"!(all) | TRY }; skip
          for (@=me, _ <<- rows) { Nil } until now() else { GIFT | {% rows!(me, 0) %}[fee] else Nil }; skip
          for (@=me, _ <<- rows) { Nil } until now() else { {% GIFT | rows!(me, 0) %}[fee] else Nil }; proves
          GIFT | retire() | try { emit((0, note)) } else { Nil }; proves
          for (@p <- pot) { try { deposit(p, me) | emit((0, note)) | retire() } else { pot!(p) } }; proves
          GIFT | for (@all <- seen) { TRY }; proves
          GIFT | for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { TRY } }; skip
          GIFT | try { rows!(me, (0, note)) } else { Nil }; proves
          for (@n, @log <- both) { if (n < 9) { GIFT | try { both!(n + 1, log ++ [note]) } else { both!(n + 1, log) } } else { both!(n, log) } }; proves
          for (@n, @log <- both) { if (n < 9) { GIFT | try { both!(n + 1, log ++ [note]) } else { both!(n, log) } } else { both!(n, log) } }; skip
          for (@all <- seen) { if (all.contains(me)) { seen!(all) } else { deposit(fee, payer) | TRY } }; proves
          for (@all <- seen) { if (all.contains(me)) { seen!(all) | GIFT } else { TRY } }; proves
          for (@all <- seen & @n, @log <- both) { if (all.contains(me)) { seen!(all) | both!(n, log) } else { both!(n + 1, log) | TRY } }; proves
          """)
  void whatATrySkipsBesideAPaymentDecidesNoPayment(String body, String verdict) {
    String helpers =
        (body.contains("give!") ? "contract give(@me) = { GIFT } |" : "")
            + (body.contains("settle!")
                ? "contract settle(@me, @ok) = { for (@n, @log <- both) { if (n < 9) { GIFT } | if (ok) { both!(n + 1, log) } else { both!(n, log) } } } |"
                : "")
            + (body.contains("put!") ? "contract put(@all) = { seen!(all) } |" : "")
            + (body.contains("mark!")
                ? "contract mark(@me, @note) = { for (@all <- seen) { TRY } } |"
                : "");
    String source =
        """
        new claim, cash, give, settle, put, mark, seen, rows, tickets, both, owed, pot in {
          publish claim | publish cash | %s
          seen!({}) | tickets!(payer, 0) | both!(0, []) | owed!(0) | pot!(draw(payer, 10000)) |
          contract cash() = { for (@n <- owed & @p <- pot) { owed!(0) |
            split p at n into due, rest { deposit(due, caller()) | pot!(rest) } else { pot!(p) } } } |
          contract claim(@note: String, @fee: Stack) = { let @me <- caller() in { %s } } }"""
            .formatted(helpers, body)
            .replace("GIFT", GapsTest.GIFT)
            .replace("TRY", "try { seen!(all.set(me, note)) } else { seen!(all) }");
    AbsencesTest.assertVerdict(source, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          GIFT | try { mark!(me, 100 / n) } else { Nil }; skip
          GIFT | try { note!(100 / n) } else { Nil }; skip
          GIFT | try { handed!(100 / n) } else { Nil }; skip
          GIFT | try { mark!(me, 100 / n) } else { mark!(me, 0) }; skip
          GIFT | mark!(me, 0) | try { emit(100 / n) } else { Nil }; proves
          GIFT | mark!(me, 0) | try { ret!(100 / n) } else { Nil }; proves
          try { GIFT | handed!(100 / n) } else { Nil }; proves
          """)
  void norDoesWhatItTellsAnotherProgram(String body, String verdict) {
    AbsencesTest.assertVerdict(
        """
        new has, mark, seen in { publish has | publish mark | seen!(Set()) |
          contract has(@who: Address, ret) = { for (@all <<- seen) { new once in { ret!(all.contains(who), *once) |
            for (@n <- once) { for (@now <- seen) { seen!(now.add(who)) } } } } } |
          contract mark(@who: Address, @n: Int) = { for (@all <- seen) { seen!(all.add(who)) } } }""",
        """
        import has from "book"
        import mark from "book"
        new claim, pot in { publish claim | pot!(draw(payer, 10000)) |
          contract claim(@n: Int, ret) = { let @me <- caller() in new r, note in {
            contract note(@k: Int) = { mark!(me, k) } | has!(me, *r) | for (@false, handed <- r) { %s } } } }"""
            .formatted(body.replace("GIFT", GapsTest.GIFT)),
        verdict);
  }

  @ParameterizedTest
  @CsvSource({"'winners!(all.add(me))', skip", "'winners!(all) | emit(me)', proves"})
  void aRightThatALaterCallCashesIsAPayment(String grant, String verdict) {
    String source =
        """
        new claim, cash, seen, winners, pot in { publish claim | publish cash | seen!({}) | winners!(Set()) | pot!(draw(payer, 900)) |
          contract claim(@note: String) = { let @me <- caller() in for (@had <- seen & @all <- winners) {
            if (had.contains(me) or all.size() >= 100) { seen!(had) | winners!(all) } else {
              %s | try { seen!(had.set(me, note)) } else { seen!(had) } } } } |
          contract cash() = { let @me <- caller() in for (@all <- winners) {
            if (all.contains(me)) { winners!(all.delete(me)) | %s } else { winners!(all) } } } }"""
            .formatted(grant, GapsTest.GIFT);
    AbsencesTest.assertVerdict(source, verdict);
  }
}
