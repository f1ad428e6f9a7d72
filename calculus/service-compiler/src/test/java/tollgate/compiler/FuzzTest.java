package tollgate.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/** No source crashes the compiler, and the checker finds no fault in what it accepts but size. */
class FuzzTest {
  private static final long SEED = Long.getLong("tollgate.seed", 1);
  private static final int MUTANTS = Integer.getInteger("tollgate.mutants", 20_000);
  private static final Pattern TOKEN = Pattern.compile("\"[^\"\n]*\"|\\w+|[-+<>=!]+|\\S|\n");

  private final Random random = new Random(SEED);

  @Test
  void mutantsGetErrorsOrPassTheChecker() throws IOException {
    List<List<String>> corpus =
        Stream.concat(
                Sources.examples().stream(), Sources.stories().stream().map(Sources.Story::source))
            .map(
                it ->
                    TOKEN
                        .matcher(it.replaceAll("//.*", ""))
                        .results()
                        .map(MatchResult::group)
                        .toList())
            .toList();
    int accepted = 0;
    for (int i = 0; i < MUTANTS; i++) {
      List<String> tokens = new ArrayList<>(pick(corpus));
      do {
        mutate(tokens, random.nextBoolean() ? List.copyOf(tokens) : pick(corpus));
      } while (random.nextInt(3) == 0);
      String text = String.join(" ", tokens);
      try {
        accepted += isAccepted(text) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + SEED + ", mutant " + i + ":\n" + text, e);
      }
    }
    assertThat(accepted).isGreaterThan(MUTANTS / 100);
  }

  private static boolean isAccepted(String text) {
    Compilation result = Sources.compile(text);
    switch (result) {
      case Compilation.Compiled it ->
          assertThat(Checker.check(ProgramCodec.encode(it.program())))
              .isInstanceOf(VerifiedProgram.class);
      case Compilation.Failed it ->
          assertThat(it.errors())
              .isNotEmpty()
              .noneMatch(error -> error.code().equals("checker-refused"));
    }
    return result instanceof Compilation.Compiled;
  }

  private void mutate(List<String> tokens, List<String> donor) {
    int at = random.nextInt(tokens.size());
    int from = random.nextInt(donor.size());
    switch (random.nextInt(6)) {
      case 0 -> tokens.set(at, "");
      case 1 -> tokens.add(at, donor.get(from));
      case 2 -> tokens.set(at, donor.get(from));
      default -> {
        // A phrase that follows the same token elsewhere mostly parses here.
        int[] alike =
            IntStream.range(0, donor.size())
                .filter(i -> donor.get(i).equals(tokens.get(at)))
                .toArray();
        if (alike.length > 0) {
          if (!tokens.get(at).equals("\n")) {
            phrase(tokens, at + 1).clear();
          }
          tokens.addAll(at + 1, phrase(donor, alike[random.nextInt(alike.length)] + 1));
        }
      }
    }
  }

  /** Up to the next comma, line end or closing bracket that is outside its own brackets. */
  private static List<String> phrase(List<String> tokens, int from) {
    int end = from;
    for (int depth = 0;
        end < tokens.size() && (depth > 0 || !",\n)]}".contains(tokens.get(end)));
        end++) {
      depth += "([{".contains(tokens.get(end)) ? 1 : ")]}".contains(tokens.get(end)) ? -1 : 0;
    }
    return tokens.subList(from, end);
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
