package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FuzzTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 600);

  /**
   * The prover follows the checker's rules without sharing its code, so this holds them together.
   */
  @Test
  void theCheckerAcceptsEveryProofThatIsFound() {
    int loops = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      String source = new Sketcher(seed).program();
      switch (Prover.prove(source)) {
        case Proof proof -> loops += proof.program().program().fuel().terms().isEmpty() ? 0 : 1;
        case Unproved why ->
            assertThat(why.code()).as("seed %s: %s%n%s", seed, why, source).isEqualTo("unbounded");
      }
    }
    assertThat(loops).isGreaterThan(SEEDS / 100);
  }

  @Test
  void aGarbledExampleIsProvedOrRefusedAtOneOfItsLines() throws IOException {
    List<List<String>> examples = new ArrayList<>();
    Pattern token = Pattern.compile("//.*|\"[^\"]*\"|`[^`]*`|\\w+|\\s+|[-<=>+|]+|.");
    try (Stream<Path> files =
        Files.list(Path.of(System.getProperty("tollgate.root"), "examples"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".rho")).sorted().toList()) {
        examples.add(
            token.matcher(Files.readString(file)).results().map(MatchResult::group).toList());
      }
    }
    Random random = new Random(1);
    int proved = 0;
    for (int i = 0; i < 4 * SEEDS; i++) {
      String source = garble(examples.get(random.nextInt(examples.size())), random);
      switch (Prover.prove(source)) {
        case Proof _ -> proved++;
        case Unproved why -> {
          assertThat(why.code()).as("%s%n%s", why, source).isNotEqualTo("checker-refused");
          assertThat(why.line()).isBetween(1, (int) source.lines().count() + 1);
        }
      }
    }
    assertThat(proved).isGreaterThan(SEEDS / 20);
  }

  /** Mostly a word takes another's place, which gets past the parser more often. */
  private static String garble(List<String> original, Random random) {
    List<String> tokens = new ArrayList<>(original);
    for (int edits = 1 + random.nextInt(2); edits > 0; ) {
      int at = random.nextInt(tokens.size());
      String other = original.get(random.nextInt(original.size()));
      if ((tokens.get(at) + other).matches("\\w+") || random.nextInt(100) == 0) {
        tokens.set(at, other);
        edits--;
      }
    }
    return String.join("", tokens);
  }
}
