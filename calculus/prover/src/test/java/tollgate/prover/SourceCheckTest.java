package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

class SourceCheckTest {
  @Test
  void everyExampleMatchesWithNoneOfItsFilesAtHand() throws IOException {
    try (Stream<Path> all = Files.walk(Path.of(System.getProperty("tollgate.root"), "examples"))) {
      List<Path> files = all.filter(it -> it.toString().endsWith(".rho")).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        Imports beside = Imports.fromSources(name -> read(file.resolveSibling(name)));
        Imports ledger =
            Imports.NONE.withPublishers(
                spec -> Optional.of(prove(read(file.resolveSibling(spec.file())), beside)));
        assertThat(SourceCheck.of(prove(read(file), beside), ledger))
            .as("%s", file)
            .isEqualTo(SourceCheck.MATCHES);
      }
    }
  }

  @Test
  void soDoesOneThatPaidTheTollOfAnOpenName() {
    VerifiedProgram listener = prove("contract @\"x\"(@n) = { emit(n) }", Imports.NONE);
    var type = listener.program().header().opens().getFirst().type();
    VerifiedProgram sender =
        prove("@\"x\"!(1)", Imports.NONE.withOpenNames(_ -> Optional.of(type)));

    assertThat(sender).isNotEqualTo(prove("@\"x\"!(1)", Imports.NONE));
    assertThat(SourceCheck.of(sender, Imports.NONE)).isEqualTo(SourceCheck.MATCHES);
    assertThat(SourceCheck.of(listener, Imports.NONE)).isEqualTo(SourceCheck.MATCHES);
  }

  @Test
  void anyOtherTextDoesNot() {
    assertThat(checkWithText("emit(2)")).isEqualTo(SourceCheck.DIFFERS);
    assertThat(checkWithText("emit(")).isEqualTo(SourceCheck.DIFFERS);
    assertThat(checkWithText("import x from \"x.rho\"\nx!()")).isEqualTo(SourceCheck.DIFFERS);
    assertThat(checkWithText("")).isEqualTo(SourceCheck.ABSENT);
  }

  private static SourceCheck checkWithText(String text) {
    byte[] bytes = ProgramCodec.encode(prove("emit(1)", Imports.NONE).program().withSource(text));
    return SourceCheck.of((VerifiedProgram) Checker.check(bytes), Imports.NONE);
  }

  private static VerifiedProgram prove(String source, Imports imports) {
    return Prover.prove(source, Options.DEFAULT.acceptingTolls().withImports(imports))
        .orThrow()
        .program();
  }

  private static String read(Path file) {
    return contentOf(file.toFile());
  }
}
