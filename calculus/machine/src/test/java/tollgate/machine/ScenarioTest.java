package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;

/** Plays every {@link Scenario}. With {@code -Dtollgate.update} it rewrites them, for review. */
class ScenarioTest {
  static final Path RESOURCES =
      Path.of(System.getProperty("tollgate.root"), "calculus/machine/src/test/resources");

  /** Nearly every task is carried, and a cut performs only a few. */
  static final Budget STARVED = new Budget(1, 12, 0, 24, 2, 1_000);

  static List<String> stories() throws IOException {
    try (Stream<Path> files = Files.list(RESOURCES.resolve("scenarios"))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("stories")
  void goesAsTold(String name) throws IOException {
    String told = new Scenario(world(name, Budget.DEFAULT)).play(read(name));
    if (System.getProperty("tollgate.update") != null) {
      Files.writeString(RESOURCES.resolve("scenarios").resolve(name), told);
    }
    assertThat(told).isEqualTo(read(name));
  }

  @ParameterizedTest
  @MethodSource("stories")
  void aRestartAfterEveryCutChangesNothing(String name) throws IOException {
    for (Budget budget : List.of(Budget.DEFAULT, STARVED)) {
      World steady = world(name, budget);
      World restarted = world(name, budget).restartingAfterEachCut();
      assertThat(new Scenario(restarted).play(read(name)))
          .isEqualTo(new Scenario(steady).play(read(name)));
      assertThat(restarted.trace).isEqualTo(steady.trace);
    }
  }

  @Test
  void programsThat030BuiltMeanTheSameIfTheRulesNeverSwitch() throws IOException {
    String story = read("built-before.txt").replace("=== switch\n\n", "");
    assertThat(new Scenario(world("built-before.txt", Budget.DEFAULT)).play(story))
        .isEqualTo(story);
  }

  /** Two of the programs that 0.3.0 built can start only under rules 4, so that story switches. */
  private static World world(String name, Budget budget) {
    Edition edition = name.equals("built-before.txt") ? Edition.RULES_4 : Edition.NEWEST;
    return new World(edition, budget, Tariff.DEVELOPMENT);
  }

  private static String read(String name) throws IOException {
    return Files.readString(RESOURCES.resolve("scenarios").resolve(name));
  }
}
