package tollgate.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;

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
    assertThat(stage.notices).hasSize(terms == HeavyTerms.WRAPPED_QUOTES ? 1 : 0);
  }

  @Test
  @ExpectedToFail("journal/bugs/work-that-cannot-stop.md")
  void aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit() {
    assertThat(play(HeavyTerms.JOINS, Edition.NEWEST).mostTicks).isLessThan(CUT_TICKS_MAX);
  }

  @Test
  @ExpectedToFail("journal/bugs/work-that-cannot-stop.md")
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
