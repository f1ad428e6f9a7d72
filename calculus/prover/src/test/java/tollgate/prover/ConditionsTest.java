package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.check.Checks;
import tollgate.prover.check.Conditions;
import tollgate.prover.check.Conditions.Condition;

/** Arguments that meet a built program's conditions pass the checks themselves. */
class ConditionsTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long SUPPLY = 1_000_000_000_000_000L;
  private static final Map<String, Data> GIVEN =
      Map.of(
          "a",
          new Data.Int(9),
          "b",
          new Data.Int(2),
          "s",
          new Data.Text("x"),
          "xs",
          new Data.ListOf(List.of(new Data.Int(3))));

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          emit(a); ''
          emit(count(pot) * a); a Between
          emit(count(pot) * a * b); a Between b Between
          emit(count(pot) / a); a Between
          emit(count(pot) % b); b Between
          emit(now() * (a - b)); a Between b Between
          emit(now() + b); b Between
          emit(count(pot) / (a - 7)); a Exactly
          emit([1, 2, 3].nth(b)); b Exactly
          split pot at a - b into x, y { Nil } else { Nil }; a Exactly b Exactly
          split pot at b into x, y { Nil } else { Nil }; b Between
          emit((s, s, s, count(pot))); s Light
          emit(count(pot) * xs.nth(0)); xs Exactly
          emit(count(pot) * sum(xs)); xs Exactly
          emit(xs.length() * 5); ''
          if (b >= 10) { Nil } else { emit([1, 2, 3].nth(b)) }; b Exactly
          if (a == 5) { emit([1, 2, 3].nth(b)) }; a Exactly b Exactly
          if (a == 5) { emit(count(pot) / b) }; a Exactly b Exactly
          if (a == 5) { split pot at b into x, y { Nil } else { Nil } }; a Exactly b Exactly
          if (a > 0) { emit(count(pot) / a) }; ''
          if (b == 5) { split pot at a into x, y { Nil } else { Nil } }; ''
          """)
  void whatMeetsThemIsNotRefused(String body, String expected) {
    VerifiedProgram program =
        Prover.prove(
                """
                param a: Nat, b: Int, s: String, xs: List
                new go, state in { publish go | state!(draw(payer, 9)) |
                  contract go() = { for (@pot: Stack <- state) { state!(()) | BODY } } }"""
                    .replace("BODY", body))
            .orThrow()
            .program();
    Inspection.Clearance clearance = Inspection.clearance(program, GIVEN, SUPPLY, NOW_MS);
    assertThat(clearance.objection()).isEmpty();
    Map<String, Condition> found = clearance.conditions().arguments();
    assertThat(
            String.join(
                " ",
                found.keySet().stream()
                    .sorted()
                    .map(it -> it + " " + found.get(it).getClass().getSimpleName())
                    .toList()))
        .isEqualTo(expected);
    Random random = new Random(body.hashCode());
    for (int i = 0; i < 60; i++) {
      List<Data> arguments =
          Stream.of("a", "b", "s", "xs").map(it -> within(found.get(it), it, random)).toList();
      var call = program.instantiate(arguments, List.of(Hash.ZERO)).instanceOrThrow();
      assertThat(Inspection.objectionToArguments(call, () -> SUPPLY, NOW_MS))
          .as("%s", arguments.subList(0, 2))
          .isEmpty();
    }
  }

  private static Data within(Condition condition, String name, Random random) {
    long number =
        random.nextBoolean() ? random.nextLong() >> random.nextInt(64) : random.nextInt(9);
    return switch (condition) {
      case Conditions.Between(long least, long most) ->
          new Data.Int(Math.clamp(number, least, most));
      case Conditions.Light(long bytes) -> new Data.Text("x".repeat((int) bytes - 8));
      case Conditions.Exactly(Data value) -> value;
      case null, default ->
          GIVEN.get(name) instanceof Data.Int
              ? new Data.Int(name.equals("a") ? Math.max(0, number) : number)
              : GIVEN.get(name);
    };
  }

  @Test
  void theExamplesNeedNoArgumentsAndNoNetworkToBeBuilt() throws IOException {
    try (Stream<Path> files =
        Files.walk(Path.of(System.getProperty("tollgate.root"), "examples"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".rho")).toList()) {
        Options options =
            Options.DEFAULT.withImports(Imports.fromSources(it -> read(file.resolveSibling(it))));
        var clearance =
            Inspection.clearance(
                Prover.prove(read(file), options).orThrow().program(),
                Map.of(),
                Checks.SUPPLY_MAX,
                NOW_MS);
        assertThat(clearance.objection()).as("%s", file).isEmpty();
        assertThat(clearance.conditions().arguments().values())
            .as("%s: %s", file, clearance)
            .allMatch(
                it ->
                    (it instanceof Conditions.Light(long bytes) && bytes > 10_000)
                        || (it instanceof Conditions.Between(long least, long most)
                            && least <= 1
                            && most > SUPPLY));
      }
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
