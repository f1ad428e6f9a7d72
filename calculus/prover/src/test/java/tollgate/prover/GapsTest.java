package tollgate.prover;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A `for` may give up on an entry only if no call can have that entry out of sight. */
class GapsTest {
  static final String GIFT =
      "for (@p <- pot) { split p at 9 into gift, rest { deposit(gift, me) | pot!(rest) } else { pot!(p) } }";

  /** Neither of {@code keep} and {@code blank} is there unless it is called. */
  private static void check(String visit, String other, String verdict) {
    String bodies = visit + other;
    String source =
        """
        new visit, other, rows, oks, keep, blank, turn, paused, pot in {
          publish visit | publish other | turn!() | paused!(false) | pot!(draw(payer, 900)) | %s %s
          contract visit(@to: Address, ret) = { let @me <- caller() in { %s } } |
          contract other(@to: Address) = { let @me <- caller() in { %s } } }"""
            .formatted(
                bodies.contains("keep") ? "contract keep(@k) = { rows!(k, 1) } |" : "",
                bodies.contains("blank") ? "contract blank(@k, r) = { rows!(k, 0) | r!() } |" : "",
                visit,
                other)
            .replace("ASK", "new r in { @\"oracle\"!(*r) | for (<- r)")
            .replace("ROW", "for (@=me, _ <- rows)")
            .replace("PEEK", "for (@=me, _ <<- rows)")
            .replace("PUT", "rows!(me, 1)")
            .replace("SOON", "until now() + 50 else")
            .replace("NOW", "until now() else")
            .replace("GIFT", GIFT);
    AbsencesTest.assertVerdict(source, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ROW { keep!(me) } SOON { PUT | GIFT }; Nil; run out
          ROW { keep!(me) } until 5000 else { PUT }; Nil; run out
          ROW { for (<- turn) { turn!() | PUT } } SOON { PUT }; Nil; run out
          ROW { rows!(me, 1) at now() + 99 } SOON { PUT }; Nil; run out
          ROW { PUT } SOON { keep!(me) }; Nil; run out
          PEEK { Nil } SOON { for (<- turn) { turn!() | PUT } }; Nil; run out
          PEEK { Nil } SOON { let job <- { PUT } in *job }; Nil; run out
          PEEK { Nil } SOON { PUT }; ROW { PUT }; run out
          for (@=me, _ <<- rows & <<- turn) { Nil } SOON { PUT }; Nil; run out
          for (@"a", _ <- rows) { keep!("a") } SOON { rows!("a", 1) }; Nil; run out
          for (<- oks) { for (<- turn) { turn!() | oks!() } } SOON { oks!() }; Nil; run out
          PEEK { Nil } SOON { GIFT }; ROW { keep!(me) }; run out
          for (<- turn) { ROW { turn!() | keep!(me) } SOON { PUT | turn!() } }; Nil; run out
          ROW { PUT } SOON { PUT | GIFT }; Nil; run out
          PEEK { Nil } SOON { PUT | GIFT }; ROW { Nil }; run out
          ROW { keep!(me) } NOW { PUT | GIFT }; Nil; proves
          for (<- oks & @p <- pot) { deposit(p, me) } SOON { retire() }; oks!() | GIFT; proves
          for (@true <<- paused) { Nil } SOON { GIFT }; for (_ <- paused) { paused!(true) }; proves
          for (@true <<- paused) { Nil } SOON { GIFT }; for (_ <- paused) { for (<<- turn) { paused!(true) } }; run out
          ROW { keep!(me) } SOON { ROW { keep!(me) } NOW { PUT | GIFT } }; Nil; proves
          ROW { keep!(me) } SOON { ret!("busy") }; PUT; run out
          for (@who, _ <- rows) { emit(who) } SOON { keep!(me) }; Nil; proves
          PEEK { Nil } SOON { GIFT }; ROW { PUT } NOW { PUT }; run out
          for (@=me, @1 <- rows) { keep!(me) } SOON { rows!(me, 2) }; PUT; run out
          for (<- turn) { ROW { PUT | turn!() } SOON { for (<<- oks) { PUT | turn!() } } }; oks!(); run out
          """)
  void aTimeoutShowsNothingIfACallMayKeepTheEntry(String visit, String other, String verdict) {
    check(visit, other, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ROW { for (@=to, @n <- rows) { PUT | rows!(to, n) } until now() + 1 else { PUT } }; missing
          ROW { for (@=to, @n <- rows) { PUT | rows!(to, n) } }; missing
          ROW { for (<- oks) { PUT } }; missing
          ROW { rows!(me, 1) at now() + 99 }; missing
          ROW { keep!(me) at now() + 99 }; missing
          ROW { new r in { @"oracle"!(*r) | for (<- r) { PUT } } }; missing
          ROW { PUT | new r in { @"oracle"!(*r) | for (<- r) { ROW { PUT } } } }; proves
          ROW { for (<- turn) { turn!() | keep!(me) } }; proves
          ROW { for (@=me, @n <- oks) { oks!(me, n) | PUT } } | oks!(me, 1); missing
          ROW { new r in { r!() | for (<- r) { PUT } } }; proves
          ROW { for (<- oks) { emit(me) } }; proves
          """)
  void noCallWaitsWithAnEntryThatIsAddedIfItIsMissing(String other, String verdict) {
    check("ROW { PUT } NOW { PUT | GIFT }", other, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (@"a", _ <<- rows) { Nil } NOW { rows!("a", 1) }; for (@"a", @n <- rows) { for (@"b", _ <<- rows) { rows!("a", n) } NOW { rows!("a", n) } }; missing
          for (<<- oks) { Nil } NOW { oks!() }; for (<- oks) { PEEK { oks!() } NOW { oks!() } }; missing
          PEEK { Nil } NOW { ret!("none") }; ROW { keep!(me) at now() + 99 }; missing
          for (<- turn) { PEEK { turn!() } NOW { PUT | turn!() } }; for (<- turn) { ROW { new t in { t!() at now() + 9 | for (<- t) { PUT | turn!() } } } }; proves
          new r in { blank!(me, *r) | for (<- r) { for (@=me, @n <- rows) { if (n == 0) { PUT } else { ROW { PUT } } } } }; Nil; another call may take
          rows!("a", 0) | for (@"a", @n <- rows) { if (n == 0) { rows!("a", 1) } else { for (@"a", _ <- rows) { rows!("a", 1) } } }; Nil; another call may take
          for (<- turn) { new r in { blank!(me, *r) | for (<- r) { for (@=me, @n <- rows) { if (n == 0) { PUT | turn!() } else { ROW { PUT | turn!() } } } } } }; Nil; proves
          PEEK { Nil } NOW { PUT | new r in { @"oracle"!(*r) | for (<- r) { ROW { PUT } } } }; Nil; proves
          rows!(me, 0) | new r in { @"oracle"!(*r) | for (<- r) { for (@=me, @n <- rows) { if (n == 0) { PUT } else { ROW { PUT } } } } }; Nil; another call may take
          rows!(me, 0) | new r in { @"oracle"!(*r) | for (<- r) { for (@=me, @n <- rows) { if (n == 0) { PUT } else { PUT | ROW { Nil } } } } }; Nil; another call may take
          rows!(me, 0) | new r in { @"oracle"!(*r) | for (<- r) { for (@=me, @n <- rows) { if (n == 0) { PUT } else { for (@=me, @z <- rows) { PUT } } } } }; Nil; another call may take
          ROW { PUT } NOW { if (to != me) { PUT } | for (<- oks) { ROW { PUT } } }; Nil; proves
          keep!(to) | for (@=me, @n <- rows) { for (@=to, _ <- rows) { PUT | rows!(to, n) } }; Nil; proves
          keep!(me) | for (@a, _ <- rows) { for (@b, _ <- rows) { emit((a, b)) } }; Nil; proves
          """)
  void thatHoldsWithAnyKeyAndThroughHelpers(String visit, String other, String verdict) {
    check(visit, other, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (<<- turn) { PUT | GIFT }; for (<- turn) { ASK { turn!() } } }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { ASK { retire() } } }; missing
          for (<<- turn) { PUT | GIFT }; if (me == to) { for (<- turn) { Nil } } else { turn!() }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { if (me == to) { turn!() } }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { match to { =me => turn!() } }; missing
          for (<<- turn) { PUT | GIFT }; if (me == to) { oks!() } else { for (<- turn) { for (<<- oks) { turn!() } } }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { PEEK { turn!() } }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { for (@p <- pot) { pot!(p) | turn!() } } | for (@p <- pot) { ASK { pot!(p) } } }; missing
          for (@p <- pot) { PUT | pot!(p) }; for (@p <- pot) { ASK { pot!(p) } } }; missing
          for (<- turn & <- turn) { turn!() | turn!() | PUT | GIFT }; turn!(); missing
          for (@=me <- oks) { PUT | GIFT }; oks!(to); missing
          for (@=me <<- oks) { PUT | GIFT }; oks!(to); missing
          for (@false <<- paused) { PUT | GIFT }; for (_ <- paused) { paused!(true) | ASK { for (_ <- paused) { paused!(false) } } } }; missing
          new a in { for (@b <- paused) { paused!(*a) | if (b != false) { @b!() } } | for (<- a) { PUT | GIFT } }; Nil; missing
          for (@false <<- paused) { PUT | GIFT }; for (_ <- paused) { paused!(me == to) }; missing
          for (@true <<- paused) { PUT | GIFT }; for (_ <- paused) { paused!(true) }; missing
          for (@k <<- paused) { for (@=k, _ <<- oks) { PUT | GIFT } }; oks!(me == to, 1); missing
          oks!(to, 1) | for (@=me, _ <<- oks) { PUT | GIFT }; oks!(to, 1); missing
          new a in { if (me == to) { a!() } else { @"oracle"!(*a) } | for (<- a) { PUT | GIFT } }; Nil; missing
          new a in { @"oracle"!(*a) | if (me == to) { a!() } | for (<- a) { PUT | GIFT } }; Nil; missing
          new a in { oks!(*a) | for (<- a) { PUT | GIFT } }; for (b <- oks) { b!() }; missing
          new a in { oks!(*a) | for (<- a) { PUT | GIFT } }; for (b <<- oks) { b!() }; missing
          new a in { @"oracle"!(*a) | contract a() = { PUT | GIFT } }; Nil; missing
          new a in { a!() | for (<= a & <= oks) { PUT | GIFT } }; oks!(); missing
          PUT | deposit(draw(payer, 9, 900), me); deposit(draw(payer, 1, 5), to); proves
          for (@p <- pot) { PUT | pot!(join(p, draw(payer, 9, 900))) }; GIFT; proves
          for (@b: Bool <- paused & <- turn) { PUT | paused!(b) | turn!() }; for (@b <- paused) { match b { true => paused!(false)  false => paused!(true) } }; proves
          PUT | for (<<- turn) { GIFT }; for (<- turn) { ASK { turn!() } } }; proves
          PUT | for (@=me <- oks) { GIFT }; oks!(to); proves
          PUT | for (@false <<- paused) { GIFT }; for (_ <- paused) { paused!(me == to) }; proves
          for (@no <<- paused) { if (not no) { PUT | GIFT } }; for (_ <- paused) { paused!(me == to) }; proves
          for (@false <<- paused) { PUT | GIFT }; for (@was <- paused) { paused!(was) }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { turn!() | ASK { Nil } } }; proves
          for (<<- turn) { PUT | GIFT }; for (<- turn) { if (me == to) { turn!() } else { retire() } }; proves
          for (<<- turn) { PUT | GIFT }; for (<- turn) { for (@p <- pot) { pot!(p) | turn!() } }; missing
          for (<<- turn) { PUT | GIFT }; for (<- turn) { new a in { a!(9) | contract a(@n) = { if (n > 0) { a!(n - 1) } else { turn!() } } } }; proves
          for (@p <- pot) { PUT | pot!(p) }; for (@p <- pot) { deposit(p, payer) | pot!(()) }; proves
          new a in { for (<<- turn) { a!() } | for (<- a) { PUT | GIFT } }; Nil; missing
          """)
  void anElseWaitsOnlyForWhatIsSureToBeThere(String otherwise, String other, String verdict) {
    check("PEEK { Nil } NOW { " + otherwise + " }", other, verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          PUT | oks!(me, 0); Nil; missing
          PUT; oks!(to, 0); missing
          PUT | oks!(to, 0); Nil; missing
          PUT | oks!(me, 0); for (@=to, _ <- oks) { Nil }; missing
          PUT | oks!(me, 0); for (@=to, @n <- oks) { oks!(me, n) }; missing
          PUT | oks!(me, 0); for (@=to, @n <- oks) { ASK { oks!(to, n) } } }; missing
          """)
  void aSecondEntryNeedsATurn(String adds, String other, String verdict) {
    check(
        "ROW { for (@=me, @n <- oks) { PUT | oks!(me, 1) } } NOW { GIFT | " + adds + " }",
        other,
        verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          rows!(me, 0) | for (@=me, @n <- rows & <- turn) { if (n == 0) { PUT | turn!() | GIFT } else { ROW { PUT | turn!() } } }; another call may take
          rows!(me, 0) | for (@=me, @n <- rows & <- turn) { turn!() | if (n == 0) { PUT | GIFT } else { PUT | ROW { Nil } } }; another call may take
          rows!(me, 0) | for (@=me, @n <- rows & @=me <- oks) { if (n == 0) { PUT | GIFT } else { for (@=me, @z <- rows) { PUT } } }; another call may take
          rows!(me, 0) | rows!(to, 0) | for (@=me, @a <- rows & @=to, @b <- rows) { if (a == 0) { PUT | GIFT } else { ROW { PUT } } }; another call may take
          new r in { blank!(me, *r) | for (<- r & @=me, @n <- rows) { if (n == 0) { PUT | GIFT } else { for (@=me, _ <- rows & @p <- pot) { PUT | pot!(p) } } } }; another call may take
          for (<- turn) { rows!(me, 0) | for (@=me, @n <- rows & @p <- pot) { pot!(p) | if (n == 0) { PUT | turn!() } else { ROW { PUT | turn!() } } } }; proves
          PUT | for (@=me, @a <- rows & @=me, @b <- rows) { PUT }; proves
          PUT | for (@=me, @n <- rows & @=me <- oks) { emit(n) }; proves
          """)
  void aJoinIsNoTurnForAnEmptyEntry(String visit, String verdict) {
    check(visit, "oks!(to)", verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (@=by, _ <- inbox) { inbox!(by, [me]); match q { [x ...rest] => { emit(x) | inbox!(k, rest) } }
          for (@=by, _ <- inbox) { inbox!(by, [me]); new done in { if (q != []) { emit(q) | done!() } | for (<- done) { inbox!(k, []) } }
          for (@=by, @m <- inbox & @=also, @n <- inbox) { inbox!(by, m) | inbox!(also, n); inbox!(k, q)
          """)
  void anElseDoesNotWaitUnderAnotherKeyThatTheCallBrings(String wait, String read) {
    AbsencesTest.assertVerdict(
        """
        new enrol, read, claim, members, inbox, seen, pot in {
          publish enrol | publish read | publish claim | pot!(draw(payer, 1000)) |
          contract enrol() = { let @k <- caller() in { members!(k) | inbox!(k, []) } } |
          contract read() = { let @k <- caller() in for (@=k, @q <- inbox) { %s } } |
          contract claim(@by: Address, @also: Address) = { let @me <- caller() in
            for (@=by <<- members) { for (@=also <<- members) {
              for (@=me <<- seen) { Nil } until now() else { %s | seen!(me) | %s } } } } } }"""
            .formatted(read, wait, GIFT),
        "a message of `seen` missing");
  }

  @Test
  void aLiteralInThePatternMayNotMatch() {
    AbsencesTest.assertVerdict(
        """
        new visit, rows, settings in { publish visit | settings!("low", 1) | settings!("high", 9) |
          contract visit(@n: Int) = { for (@=n <<- rows) { Nil } until now() else {
            for (@"low", @low <<- settings & @"high", @high <<- settings) { rows!(n) | emit(low, high) } } } }""",
        "missing");
  }

  @Test
  void norDoesAnElseWaitForStateThatAMatchByShapeMayDrop() {
    check(
        "PEEK { Nil } NOW { for (_ <<- paused) { PUT | GIFT } }",
        "for (@was <- paused) { match [was] { [a, b] => paused!(a) } }",
        "missing");
  }

  @Test
  void norForStateThatGoesBackOnASignalWhichMayNotBeSent() {
    check(
        "PEEK { Nil } NOW { for (<<- turn) { PUT | GIFT } }",
        "for (<- turn) { new done in { if (me == to) { done!() } | for (<- done) { turn!() } } }",
        "missing");
  }

  @Test
  void stateThatAnUpgradeWouldKeepMayGoMissing() {
    AbsencesTest.assertVerdict(
        """
        new visit, rows, turn in { publish visit | turn!() |
          upgradable<80> contract visit(@n: Int) keeps rows, turn = {
            for (@=n <- rows) { for (<- turn) { turn!() | rows!(n) } } until now() else { rows!(n) | emit(n) } } }""",
        "missing");
  }

  @ParameterizedTest
  @CsvSource({"Nil, proves", "turn!(), another call may take"})
  void aTurnIsOneMessage(String other, String verdict) {
    check(
        "for (<- turn) { rows!(me, 0) | for (@=me, @n <- rows) { if (n == 0) { PUT | turn!() | GIFT } else { ROW { PUT | turn!() } } } }",
        other,
        verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (<- r) { rows!(n) }; proves
          for (<- r) { for (<- oks) { rows!(n) } }; missing
          for (<- oks) { for (<- r) { rows!(n) } }; missing
          for (<- r & <- oks) { rows!(n) }; missing
          """)
  void anEntryStaysInHandThroughAHelperThatSeveralCall(String rest, String verdict) {
    AbsencesTest.assertVerdict(
        """
        new a, b, ok, oks, take, rows in { publish a | publish b | publish ok |
          contract ok() = { oks!() } |
          contract take(@n, ret) = { for (@=n <- rows) { ret!() } until now() else { emit(n) | ret!() } } |
          contract a(@n: Int) = { new r in { take!(n, *r) | for (<- r) { rows!(n) } } } |
          contract b(@n: Int) = { new r in { take!(n, *r) | %s } } }"""
            .formatted(rest),
        verdict);
  }

  @Test
  void aStackInACollectionIsThereAtOnceInABuiltProgramToo() {
    AbsencesTest.assertVerdict(
        """
        new save, take, rows in { publish save | publish take |
          contract save(@pay: Stack) = { let @me <- caller() in
            for (@=me, _ <<- rows) { Nil } until now() else { rows!(me, {"a": pay}) } } |
          contract take() = { let @me <- caller() in for (@=me, @all <- rows) {
            if (all.contains("a")) { let @s <- all.get("a") in split s at 3 into due, rest { deposit(due, me) | rows!(me, all.set("a", rest)) } else { rows!(me, all) } } else { rows!(me, all) } } } }""",
        "proves");
  }
}
