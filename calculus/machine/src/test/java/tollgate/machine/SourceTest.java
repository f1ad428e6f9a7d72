package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** The machine reads a program's source only to mend the joins that release 0.3.0 built. */
class SourceTest {
  private static final List<String> WORDS =
      List.of(
          "caller()",
          "who",
          "let @who <- caller() in",
          "{",
          "}",
          "(",
          ")",
          "|",
          "\n",
          "\"",
          "\\",
          "/*",
          "*/",
          "//",
          "=",
          ";",
          " ",
          "é",
          "😀");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out!(who == deployer())",
        "for (<- other) { let @who <- caller() in out!(who) } | out!(who == deployer())",
        "code!({ for (<- other) { out!(caller()) } }, who) | for (_, @it <- code) { out!(it == deployer()) }"
      })
  void anEarlierCallerIsNotTakenForAJoinsOwn(String body) {
    assertThat(outputOfAStrangersCall(withItsSource(body))).containsExactly("true");
  }

  @Test
  void aUrlInTheSourceChangesNothing() {
    String source =
        """
        new out(`rho:io:stdout`), open, go, turn in {
          publish open | publish go | turn!() | emit(("terms", `https://kestrel.example`)) |
          contract open() = {
            let @who <- caller() in { for (<- turn & <- go) { out!(who == deployer()) } | emit(caller()) }
          }
        }""";
    assertThat(outputOfAStrangersCall(Prover.prove(source).orThrow().program()))
        .containsExactly("true");
  }

  @Test
  void anyTextIsPartOfTheHashAndGivesOneOfThatProgramsOwnCallers() {
    VerifiedProgram honest = withItsSource("out!(who == deployer())");
    Random random = new Random(4);
    for (int i = 0; i < 50; i++) {
      StringBuilder text = new StringBuilder();
      random.ints(2L * i * i, 0, WORDS.size()).forEach(word -> text.append(WORDS.get(word)));
      VerifiedProgram lying =
          Checker.check(ProgramCodec.encode(honest.program().withSource(text.toString())))
              .orThrow();

      assertThat(lying.hash()).isNotEqualTo(honest.hash());
      assertThat(outputOfAStrangersCall(lying)).singleElement().isIn("true", "false");
    }
  }

  private static VerifiedProgram withItsSource(String body) {
    String source =
        """
        new out(`rho:io:stdout`), open, go, other, state, code in {
          publish open | publish go | publish other | state!(1) |
          contract open() = {
            let @who <- caller() in for (_ <- state & <- go) {
              %s
            }
          }
        }"""
            .formatted(body);
    return Prover.prove(source, Options.DEFAULT).orThrow().program();
  }

  private static List<String> outputOfAStrangersCall(VerifiedProgram program) {
    World world = new World();
    world.deploy("ada", program);
    world.settle();
    world.deploy("ada", "import open\nopen!()");
    world.settle();
    Hash call = world.deploy("bob", "import go\ngo!()");
    world.settle();
    return world.outputOf(call);
  }
}
