package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FuzzTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 600);
  private static final Pattern TOKEN =
      Pattern.compile("//.*|\"[^\"]*\"|`[^`]*`|\\w+|\\s+|[-<=>+|]+|.");
  private static final List<String> TIMES = List.of("0", "now()", "now() + 1000");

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
  void anySentenceOfTheGrammarIsProvedOrRefusedAtAPlace() {
    assertThat(proved(2 * SEEDS, seed -> new Grammar(seed).program())).isGreaterThan(SEEDS / 8);
  }

  @Test
  void aMutantOfARealProgramIsProvedOrRefusedAtAPlace() throws IOException {
    List<List<String>> corpus =
        corpus().stream()
            .map(source -> TOKEN.matcher(source).results().map(MatchResult::group).toList())
            .toList();

    assertThat(proved(4 * SEEDS, seed -> mutant(corpus, new Random(new Random(seed).nextLong()))))
        .isGreaterThan(SEEDS / 6);
  }

  /** Counts the proofs. Each must be one that a signer can be told about. */
  private static long proved(int seeds, IntFunction<String> sources) {
    return IntStream.range(0, seeds)
        .parallel()
        .filter(
            seed -> {
              String source = sources.apply(seed);
              try {
                return isProved(source);
              } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + "\n" + source, e);
              }
            })
        .count();
  }

  private static boolean isProved(String source) {
    return switch (Prover.prove(
        source, Options.DEFAULT.withImports(Imports.fromSources(_ -> Grammar.PUBLISHER)))) {
      case Proof proof -> {
        assertThat(proof.explanation()).allMatch(it -> !it.tokens().isEmpty());
        assertThat(Inspection.lockups(proof.program())).allMatch(it -> it.line() > 0);
        yield true;
      }
      case Unproved why -> {
        assertThat(why.code()).as("%s", why).isNotEqualTo("checker-refused");
        assertThat(why.message()).isNotBlank();
        assertThat(why.line()).isBetween(1, (int) source.lines().count() + 1);
        // Only the first token, or a limit on the whole program, is blamed on the very start.
        assertThat(
                why.line() > 1
                    || why.column() > 1
                    || !source.startsWith("param")
                    || why.code().equals("too-large"))
            .as("%s", why)
            .isTrue();
        yield false;
      }
    };
  }

  /** The examples, and the programs of the stories. */
  private static List<String> corpus() throws IOException {
    Path root = Path.of(System.getProperty("tollgate.root"));
    List<String> sources = new ArrayList<>();
    try (Stream<Path> files = Files.list(root.resolve("examples"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".rho")).sorted().toList()) {
        sources.add(Files.readString(file));
      }
    }
    for (String story : Files.readString(StoriesTest.FILE).split("(?m)^== .*\n", -1)) {
      sources.add(story.split("(?m)^--$", -1)[0]);
    }
    sources.removeIf(String::isBlank);
    return sources;
  }

  /** Mostly a word takes another's place, or a block another's, which gets past the parser. */
  private static String mutant(List<List<String>> corpus, Random random) {
    List<String> original = corpus.get(random.nextInt(corpus.size()));
    List<String> tokens = new ArrayList<>(original);
    for (int edits = 1 + random.nextInt(2), tries = 0; edits > 0 && tries < 1000; tries++) {
      int at = random.nextInt(tokens.size());
      int from = random.nextInt(original.size());
      String token = tokens.get(at);
      if (token.equals("{") && original.get(from).equals("{")) {
        tokens.set(at, "{ " + block(original, from) + " | ");
      } else if (token.equals(")") && tokens.subList(Math.max(0, at - 9), at).contains("!")) {
        tokens.set(at, ") at " + TIMES.get(random.nextInt(TIMES.size())));
      } else if (token.equals("}") && random.nextInt(8) == 0) {
        tokens.set(at, "} until " + TIMES.get(random.nextInt(TIMES.size())) + " else { Nil }");
      } else if ((token + original.get(from)).matches("\\w+|[-<=>+*/]+")
          || random.nextInt(200) == 0) {
        tokens.set(at, original.get(from));
      } else {
        continue;
      }
      edits--;
    }
    return String.join("", tokens);
  }

  private static String block(List<String> tokens, int from) {
    int end = from;
    for (int depth = 0; end == from || (depth > 0 && end < tokens.size()); end++) {
      depth += tokens.get(end).equals("{") ? 1 : tokens.get(end).equals("}") ? -1 : 0;
    }
    return String.join("", tokens.subList(from, end));
  }
}
