package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Look-ups that overlapping calls could give a wrong answer are refused. */
class AbsencesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          for (@=me, @a <- all) { for (@=to, @b <- all) { all!(me, b) | all!(to, a) } until now() else { all!(me, a) } }; missing
          for (@=me, @a <- all) { all!(me, 0) | for (@=to, _ <- all) { all!(to, a) } until now() else { Nil } }; proves
          for (@=me, _ <- all) { Nil } until now() else { for (<- other) { all!(me, 1) } until now() else { Nil } }; missing
          for (@=me, _ <- all) { Nil } until now() else { new r in { ask!(*r) | for (@n <- r) { all!(me, n) } } }; missing
          for (@=me, _ <- all) { Nil } until now() else { all!(me, 1) | new r in { ask!(*r) } }; proves
          all!(me, 0) | for (@=me, @a <- all) { if (a == 0) { all!(me, 1) } else { for (@=me, _ <- all) { all!(me, a) } } }; take
          for (<- turn) { all!(me, 0) | for (@=me, @a <- all) { if (a == 0) { all!(me, 1) | turn!() } else { for (@=me, _ <- all) { all!(me, a) | turn!() } } } }; proves
          all!(to, 1) | for (@=me, @a <- all) { emit(a) }; proves
          all!(me, 1) | new t in { t!() at now() + 9 | for (<- t) { for (@=me, @a <- all) { emit(a) } } }; proves
          all!(me, 1) | new t in { t!() at now() + 9 | for (<- t & @=me, @a <- all) { emit(a) } }; proves
          all!(me, 1) | for (@=to, @2 <- all) { for (@=me, @a <- all) { all!(me, 2) } }; proves
          for (@=me, _ <<- all) { Nil } until now() else { for (@=to, @b <- all) { all!(to, b) } until now() else { Nil } }; proves
          """)
  void anEntryIsAskedForWithNoOtherInHandOrWithATurn(String body, String verdict) {
    String source =
        """
        new go, all, other, ask, turn in { publish go | turn!() | other!() |
          contract ask(ret) = { for (<- other) { other!() | ret!(1) } until now() else { ret!(0) } } |
          contract go(@to: Address) = { let @me <- caller() in { %s } } }"""
            .formatted(body);
    assertVerdict(source, verdict);
  }

  /** The refusal has these words, or it "proves". The built program gets the same answer. */
  static void assertVerdict(String source, String verdict) {
    Attempt attempt = Prover.prove(source);
    assertThat(attempt instanceof Unproved why ? why.message() : "proves").contains(verdict);
    Proof built = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow();
    assertThat(Inspection.objectionToBuilt(built.program(), List.of()).isEmpty())
        .isEqualTo(attempt instanceof Proof);
  }
}
