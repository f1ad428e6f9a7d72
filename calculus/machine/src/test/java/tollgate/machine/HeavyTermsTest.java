package tollgate.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.value.Fault;

/** Reading terms back takes a bounded heap under any rules, and bounded work under the newest. */
class HeavyTermsTest {
  private static final long MIB = 1 << 20;
  private static final long CUT_TICKS_MAX = 12_000_000;

  /** The traces are those of release 0.4.0, which was given 12 GiB. */
  @ParameterizedTest
  @CsvSource({
    "WRAPPED_QUOTES, 3802674503abe1a473dabdf2",
    "CHAINED_QUOTES, c1042e3a36b81a8443852ad5",
    "EMPTY_CODE, 55390944ca983c181751ef96",
    "OPEN_NAMES, 7198e025d545039c1e3a3471",
    "CROWD, b4524b1c5e16d51ff840f107",
    "JOINS, 8fb222e56b3eb8be2819fc20",
    "READ_TWICE, b9f2d70701b40224ebd3d843"
  })
  void rules4GiveTheReleasesResultsInASmallHeap(HeavyTerms terms, String trace)
      throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx192m",
                "-XX:+UseSerialGC",
                "-XX:+UseCompactObjectHeaders",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                terms.name())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).startsWith(trace);
    assertThat(jvm.waitFor()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "WRAPPED_QUOTES, 64",
    "CHAINED_QUOTES, 64",
    "EMPTY_CODE, 16",
    "CROWD, 96",
    "FIRINGS, 128",
    "READ_TWICE, 128"
  })
  void theNewestRulesCountWhatACutAllocates(HeavyTerms terms, long cutMibMax) {
    Stage stage = play(terms, Edition.NEWEST);

    assertThat(stage.mostTicks).isLessThan(CUT_TICKS_MAX);
    assertThat(stage.mostBytesByACut).isLessThan(cutMibMax * MIB);
    assertThat(stage.mostBytesByARead).isLessThan(32 * MIB);
    assertThat(stage.notices).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"JOINS, 2", "LIGHTER_JOINS, 0"})
  void aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit(HeavyTerms joins, int turnedAway) {
    Stage stage = play(joins, Edition.NEWEST);
    assertThat(stage.mostTicks).isLessThan(CUT_TICKS_MAX);
    assertThat(stage.notices).hasSize(turnedAway);
    assertThat(stage.notices).allMatch(it -> it.reason() == Fault.Reason.SIZE_LIMIT);
  }

  @Test
  void heavyReceivesOnOpenNamesFaultNoOneWhoSendsThere() {
    assertThat(play(HeavyTerms.SQUATTERS, Edition.NEWEST).notices).isEmpty();
  }

  @Test
  void filingNamesCountsNoneOfTheirOwnersPrograms() {
    assertThat(mostTicksToList(80, "for (<- me) { emit(\"%s\") }")).isLessThan(CUT_TICKS_MAX);
  }

  @Test
  @ExpectedToFail("journal/bugs/filing-names-cannot-stop.md")
  void aListOfManyOwnersNamesKeepsACutWithinItsLimit() {
    assertThat(mostTicksToList(1_600, "for (<- me) { emit(text) }")).isLessThan(CUT_TICKS_MAX);
  }

  /** The dearest cut of a run that gathers the names of so many deployments in one list. */
  private static long mostTicksToList(int guests, String listening) {
    World world = new World().recounting(false);
    world.deploy(
        "club",
        """
        new enter, list, guests in {
          publish enter | publish list | contract enter(who) = { guests!([*who]) } |
          contract list() = { for (@a: List <= guests & @b: List <= guests) { guests!(a ++ b) } }
        }""");
    world.settle();
    String guest =
        "param text: String\nimport enter\nnew me in { enter!(*me) | " + listening + " }";
    Data text = new Data.Text("x".repeat(16_000));
    VerifiedProgram shared = world.prove(guest);
    for (int i = 0; i < guests; i++) {
      String own = guest.replace("%s", (i + "x").repeat(15_000));
      world.deploy("guest", own.equals(guest) ? shared : world.prove(own), text);
    }
    world.settle();
    world.deploy("club", "import list\nlist!()");
    long most = 0;
    do {
      most = Math.max(most, world.cutAt(world.timeMs + 60_000).ticks());
    } while (world.machine.carried() > 0);
    return most;
  }

  @Test
  void theDeadlineOfTheHeaviestReceiveKeepsACutWithinItsLimit() {
    assertThat(play(HeavyTerms.DEADLINES, Edition.NEWEST).mostTicks).isLessThan(CUT_TICKS_MAX);
  }

  public static void main(String[] args) {
    System.out.print(play(HeavyTerms.valueOf(args[0]), Edition.RULES_4).trace);
  }

  private static Stage play(HeavyTerms terms, Edition edition) {
    Stage stage =
        new Stage(
            it ->
                new Machine(edition, Budget.DEFAULT, Tariff.DEVELOPMENT, it, Machine.CACHE_BYTES));
    terms.play(stage);
    return stage;
  }
}
