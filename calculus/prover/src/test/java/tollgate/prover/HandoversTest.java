package tollgate.prover;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upgrade takes, answers and looks up the messages that its first version does. */
class HandoversTest {
  private static final String FIRST =
      """
      new quote, state, pot, rows in { publish quote | state!(0) | pot!(1, ()) |
        upgradable<60> contract quote(@k: Int, ret) keeps state, pot, rows = {
          for (@=k, _, _ <<- rows) { ret!(1) } until now() else { rows!(k, 0, 0) | ret!(0) } } }""";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (@k, ret) KEEPS; ret!(2); proves
          (@k, @kg, ret) KEEPS; ret!(2); fields is 3 here, and 2
          (ret) KEEPS; ret!(2); fields is 1 here, and 2
          (@k, ret) keeps state; ret!(2); `keeps` is 1 here, and 3
          (@k, ret); ret!(2); `keeps` is 0 here, and 3
          (@k, ret) KEEPS, more; ret!(2); `keeps` is 4 here, and 3
          (@k, ret) KEEPS; ret!(2, 3); callers wait for 1
          (@k, ret) keeps pot, state, rows; for (@n <- state) { state!(n) }; no message
          (@k, ret) KEEPS; for (@n, @m <- state) { state!(n, m) }; no message
          (@k, ret) KEEPS; for (@n, @m <<- state) { ret!(2) }; no message
          (@k, ret) KEEPS; for (@n: Int <<- state) { ret!(2) }; no message
          (@k, ret) KEEPS; for (@n, @p <- pot) { pot!(n, p) }; no message
          (@k, ret) KEEPS; for (@n, @p: Stack <- pot) { pot!(n, p) }; proves
          (@k, ret) KEEPS; for (@n <- state) { state!(n, 0) } | for (@n, @m <- state) { state!(n, m) }; proves
          (@k, ret) KEEPS; for (@=k, _, _ <- rows) { rows!(k, 1, 1) } until now() else { rows!(k, 0, 0) }; proves
          (@k, ret) KEEPS; for (@=k, _, _ <- rows) { rows!(k, 1, 1) at now() + 99 }; missing
          (@k, ret) KEEPS; for (@j, _, _ <- rows) { for (_ <<- state) { rows!(j, 1, 1) } }; missing
          (@k, ret) KEEPS; for (@=k, _, _ <<- rows) { Nil } until now() + 50 else { emit(1) }; run out
          (@k, ret) KEEPS; for (_ <<- state) { Nil } until now() else { emit(1) }; another version
          """)
  void anUpgradeThatWouldLeaveCallsUnansweredIsRefused(String head, String body, String verdict) {
    AbsencesTest.assertVerdict(
        FIRST,
        "import quote from \"first\"\nupgrade contract quote%s = { %s }"
            .formatted(head.replace("KEEPS", "keeps state, pot, rows"), body),
        verdict);
  }
}
