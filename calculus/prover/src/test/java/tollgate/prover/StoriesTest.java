package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;

/**
 * Each story is {@code == title}, a program, {@code --} and what the prover says of it. Run with
 * {@code -Dtollgate.update} to rewrite the answers, and review them as a diff.
 */
class StoriesTest {
  static final Path FILE =
      Path.of(
          System.getProperty("tollgate.root"), "calculus/prover/src/test/resources/stories.txt");

  @Test
  void theProverSaysWhatTheStoriesSay() throws IOException {
    String written = Files.readString(FILE);
    List<String> stories = new ArrayList<>();
    for (String story : written.split("\n(?=== )", -1)) {
      String question = story.split("(?m)^--$", -1)[0];
      stories.add(question + "--\n" + answer(question.substring(question.indexOf('\n') + 1)));
    }
    String told = String.join("\n", stories);
    if (System.getProperty("tollgate.update") != null) {
      Files.writeString(FILE, told);
    }
    assertThat(told).isEqualTo(written);
  }

  private static String answer(String source) {
    return switch (Prover.prove(source)) {
      case Unproved why ->
          "%s at %s:%s: %s\n".formatted(why.code(), why.line(), why.column(), why.message());
      case Proof proof -> {
        Program program = proof.program().program();
        StringBuilder text = new StringBuilder("fuel ");
        text.append(Notation.of(program.fuel(), program.header()));
        program
            .header()
            .publications()
            .forEach(
                it ->
                    text.append('\n')
                        .append(it.label())
                        .append(' ')
                        .append(Notation.of(it.type())));
        yield text + "\n";
      }
    };
  }
}
