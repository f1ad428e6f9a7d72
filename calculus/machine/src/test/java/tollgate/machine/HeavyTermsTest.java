package tollgate.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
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
  @ExpectedToFail(
      value = "journal/bugs/filing-names-cannot-stop.md",
      withExceptions = AssertionError.class)
  void aListOfManyOwnersNamesKeepsACutWithinItsLimit() {
    assertThat(mostTicksToList(1_600, "for (<- me) { emit(text) }")).isLessThan(CUT_TICKS_MAX);
  }

  /** Sixteen such messages would have a cut rewrite over 500 MB of their owners' pages. */
  @Test
  void noActivationTakesOrPublishesTheNamesOfMoreOwnersThanTwoTermsHold() {
    int vast = 10_000_000;
    World world = new World(new Budget(vast, vast, vast, vast, 9, 100_000)).recounting(false);
    String merging =
        IntStream.range(0, 10)
            .mapToObj(
                level ->
                    "for (@%1$d, @a: List <= g & @%1$d, @b: List <= g) { g!(%1$d + 1, a ++ b) }"
                        .formatted(level))
            .collect(Collectors.joining(" | "));
    world.deploy(
        "club",
        """
        new enter, two, three, file, g, full, insert(`rho:registry:insertArbitrary`), out(`rho:io:stdout`) in {
          publish file | contract file() = { for (@a, @b <- full) { insert!(a, *out) | insert!(b, *out) } } |
          publish enter | publish two | publish three | contract enter(who) = { g!(0, [*who]) } | %s |
          for (@10, @a: List <= g & @10, @b: List <= g) { full!(a, b) } |
          contract two() = { for (@a, @b <- full & @c, @d <- full) { full!(a, b) | full!(c, d) | out!(2) } } |
          contract three() = { for (_, _ <- full & _, _ <- full & _, _ <- full) { out!(3) } }
        }"""
            .formatted(merging));
    world.settle();
    VerifiedProgram guest = world.prove("import enter\nnew me in { enter!(*me) }");
    IntStream.range(0, 3 * 2_048).forEach(_ -> world.deploy("guest", guest));
    world.settle();

    Hash two = world.deploy("eve", "import two\ntwo!()");
    world.settle();
    Hash three = world.deploy("eve", "import three\nthree!()");
    world.settle();
    assertThat(world.outputOf(two)).containsExactly("2");
    assertThat(world.noticesOf(three))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.SIZE_LIMIT);

    // One activation may load fewer, but the first has loaded half of them for the second.
    Hash filed = world.deploy("eve", "import file\nfile!() | file!() | file!()");
    world.settle();
    List<String> uris = world.outputOf(filed);
    Hash half = world.deploy("eve", HeavyTerms.copying(uris.subList(0, 3)));
    Hash all = world.deploy("eve", HeavyTerms.copying(uris));
    world.settle();
    assertThat(world.noticesOf(half)).isEmpty();
    assertThat(world.noticesOf(all))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.SIZE_LIMIT);
  }

  /** It was parked as well as dropped, and so its reserve was counted twice. */
  @Test
  void aJoinThatIsTooHeavyForItsMessagesIsDroppedIfItComesLast() {
    World world = new World();
    String fields = String.join(", ", Collections.nCopies(16, "text"));
    String binds = String.join(" & ", Collections.nCopies(6, "_, ".repeat(15) + "_ <- c"));
    String source =
        """
        param text: String
        new c, send in {
          send!(6) | contract send(@i) = { if (i > 0) { c!(%s) | send!(i - 1) } else { for (%s) { emit(1) } } }
        }"""
            .formatted(fields, binds);
    Hash id = world.deploy("eve", source, new Data.Text("x".repeat(60_000)));
    world.settle();

    assertThat(world.noticesOf(id))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.SIZE_LIMIT);
    assertThat(world.machine.census().isEmpty()).isTrue();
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

  @Test
  void aStackOfManyPiecesStopsNoJoin() {
    World world = new World();
    String source =
        """
        param turns: Nat
        new mix, state, close in {
          contract mix(@n: Nat, @a: Stack, @b: Stack, @all: Stack) = {
            if (n > 0) {
              split a at 1 into x, a2 {
                split b at 1 into y, b2 { mix!(n - 1, a2, b2, join(all, join(x, y))) } else { Nil }
              } else { Nil }
            } else { state!(all) | close!() }
          } |
          mix!(turns, draw(payer, turns), rehome(draw(payer, turns), deployer()), ()) |
          for (<- close & @pot <- state) { deposit(pot, deployer()) }
        }""";
    Hash id = world.deploy("eve", source, new Data.Int(37_000));
    world.settle();
    assertThat(world.noticesOf(id)).isEmpty();
    assertThat(world.machine.census().isEmpty()).isTrue();
  }
}
