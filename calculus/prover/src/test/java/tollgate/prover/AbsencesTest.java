package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inc!(n, *ret) | for (@a <- ret) { for (_ <- ret) { out!(a) } | inc!(a, *ret) }",
        "inc!(n, *ret) | inc!(n, *ret) | for (@a <- ret) { for (_ <- ret) { out!(a) } }",
        "ret!(n) | for (@=n <- ret) { out!(n) }"
      })
  void plainRholangMayUseOneReturnChannelTwice(String body) {
    assertVerdict(
        """
        new inc, twice, ret, out(`rho:io:stdout`) in {
          contract inc(@n, r) = { r!(n + 1) } | contract twice(@n) = { %s } | twice!(1) }"""
            .formatted(body),
        "proves");
  }

  /** As below, for a source whose imports are all of one program. */
  static void assertVerdict(String imported, String source, String verdict) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> imported));
    Attempt attempt = Prover.prove(source, options);
    assertThat(attempt instanceof Unproved why ? why.message() : "proves").contains(verdict);
    Proof built = Prover.prove(source, options.allowingFaults()).orThrow();
    var publisher = Prover.prove(imported).orThrow().program();
    var publishers =
        IntStream.range(0, built.imports().size())
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> publisher));
    assertThat(Inspection.objectionToBuilt(built.program(), publishers).isEmpty())
        .isEqualTo(attempt instanceof Proof);
  }

  /** The refusal has these words, or it "proves". The built program gets the same answer. */
  static void assertVerdict(String source, String verdict) {
    assertVerdict("Nil", source, verdict);
  }
}
