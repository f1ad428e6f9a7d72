package tollgate.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.State;

/**
 * Racy programs give the committed pairings and records, wherever they run. The programs are
 * committed as bytes, so only a change to the kernel's encoding or to the machine moves the
 * vectors. Those of earlier rules are their releases'. {@code -Dtollgate.update} rewrites the
 * newest rules'.
 */
class DriftTest {
  private static final Path FOLDER = ScenarioTest.RESOURCES.resolve("drift");
  private static final Budget TIGHT = new Budget(180, 2_700, 2_700, 24_000, 5, 1_000, 20);
  private static final int CUTS = 140;
  private static final int RACING_CUTS = 20;

  @BeforeAll
  static void update() throws IOException {
    if (System.getProperty("tollgate.update") != null) {
      Files.writeString(vectorsOf(Edition.NEWEST), race(new World(TIGHT), new TreeSet<>()));
    }
  }

  @Test
  void theRaceGivesTheCommittedHashesAndUsesNearlyEveryTypeOfTerm() throws IOException {
    Set<String> written = new TreeSet<>();
    assertThat(races(world -> world, written)).isEqualTo(vectors());
    assertThat(written)
        .contains(
            "Message",
            "Continuation",
            "Timer",
            "Task",
            "Run",
            "Published",
            "Retired",
            "Registered",
            "Exposed",
            "Placeholder");
  }

  @Test
  void soDoesARestartAfterEveryCut() throws IOException {
    assertThat(races(World::restartingAfterEachCut, new TreeSet<>())).isEqualTo(vectors());
  }

  /**
   * The search for who could refill {@code state} stays within its limit only if it comes to {@code
   * wide} before {@code deep}. Each machine analyses the program anew, with other identity hashes.
   */
  @Test
  void anAnalysisAtItsLimitEndsAlikeOnEveryMachine() {
    List<String> helpers = IntStream.range(0, 15).mapToObj(i -> "h" + i).toList();
    String source =
        """
        new go, state, refill, wide, deep, %s in {
          publish go | contract refill() = { state!() } |
          contract wide() = { refill!() } | contract deep() = { refill!() } | %s
          contract go() = { %s %s Nil }
        }"""
            .formatted(
                String.join(", ", helpers),
                forEach(helpers, "contract %s() = { deep!() } | "),
                "for (<- state) { wide!() } | ".repeat(20),
                forEach(helpers, "for (<- state) { %s!() } | "));
    Set<Hash> traces = new TreeSet<>();
    for (int machine = 0; machine < 24; machine++) {
      World world = new World();
      world.deploy("ada", source);
      world.settle();
      world.deploy("bob", "import go\ngo!()");
      world.settle();
      traces.add(world.trace);
    }
    assertThat(traces).hasSize(1);
  }

  private static String forEach(List<String> names, String form) {
    return names.stream().map(form::formatted).collect(Collectors.joining());
  }

  /** The last option gives every object the same identity hash. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:ActiveProcessorCount=1 -Duser.language=tr -Duser.country=TR -Dfile.encoding=ISO-8859-9",
        "-XX:ActiveProcessorCount=8 -Duser.language=ar -Duser.country=EG -XX:+UnlockExperimentalVMOptions -XX:hashCode=2"
      })
  void soDoesAnotherJvm(String options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options.split(" ")));
    command.add("-Dtollgate.root=" + System.getProperty("tollgate.root"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).isEqualTo(vectors());
    assertThat(jvm.waitFor()).isZero();
  }

  public static void main(String[] args) throws IOException {
    System.out.print(races(world -> world, new TreeSet<>()));
  }

  private static String races(UnaryOperator<World> setUp, Set<String> written) throws IOException {
    StringBuilder all = new StringBuilder();
    for (Edition edition : Edition.values()) {
      all.append(race(setUp.apply(new World(edition, TIGHT, Tariff.DEVELOPMENT)), written));
    }
    return all.toString();
  }

  /** A line for each cut: the tasks carried, the pairing hash, and the hash of all records. */
  private static String race(World world, Set<String> written) throws IOException {
    world.deploy("hub", program("hub"));
    world.settle();
    VerifiedProgram racer = program("racer");
    Random random = new Random(20);
    List<String> lines = new ArrayList<>();
    for (int cut = 0; cut < CUTS; cut++) {
      for (int i = cut < RACING_CUTS ? random.nextInt(4) : 0; i > 0; i--) {
        Data text = new Data.Text("İstanbul ".repeat(random.nextInt(40)));
        world.deploy("racer " + random.nextInt(9), racer, new Data.Int(random.nextInt(12)), text);
      }
      Hash pairings = world.cut().pairings();
      new State(Edition.NEWEST, RecordSource.of(world.records), 0)
          .forEachTerm((term, _) -> written.add(term.getClass().getSimpleName()));
      lines.add(world.machine.carried() + " " + pairings + " " + world.stateHash());
    }
    lines.add("all reports " + world.trace);
    return lines.stream().collect(Collectors.joining("\n", "", "\n"));
  }

  private static VerifiedProgram program(String name) throws IOException {
    String hex = Files.readString(FOLDER.resolve(name + ".hex")).strip();
    return (VerifiedProgram) Checker.check(HexFormat.of().parseHex(hex));
  }

  private static String vectors() throws IOException {
    StringBuilder all = new StringBuilder();
    for (Edition edition : Edition.values()) {
      all.append(Files.readString(vectorsOf(edition)));
    }
    return all.toString();
  }

  private static Path vectorsOf(Edition edition) {
    return FOLDER.resolve("vectors" + edition.version() + ".txt");
  }
}
