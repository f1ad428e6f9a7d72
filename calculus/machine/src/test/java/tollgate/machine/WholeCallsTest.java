package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.edition.Edition;

/** A wait for room lets no other call in between what a call found and what it does about that. */
class WholeCallsTest {
  private static final int MEMBERS = 3;

  private static final String BY_AN_EMPTY_ENTRY =
      """
          members!(who, false) | for (@=who, @isIn: Bool <- members) {
            if (isIn) { for (@=who, _ <- members) { members!(who, true) } } else { ADD }
          }""";

  /** Each finds {@code who} among the members, or else adds it. */
  private static final List<String> LOOK_UPS =
      List.of(
          "for (@=who, _ <- members) { members!(who, true) } until now() else { ADD }",
          "for (@=who, _ <- members) { members!(who, true) } until now() + 50 else { ADD }",
          "for (@=who, _ <- members) { members!(who, true) } until now() else { add!(who, large) }",
          """
          for (@=who, _ <- members & <- turn) { members!(who, true) | turn!() }
          until now() else { for (<- turn) { turn!() | ADD } }""",
          BY_AN_EMPTY_ENTRY);

  private World world;

  static Stream<Arguments> histories() {
    return IntStream.range(0, Integer.getInteger("tollgate.seeds", 2))
        .boxed()
        .flatMap(seed -> LOOK_UPS.stream().map(lookUp -> Arguments.of(seed, lookUp)));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void aMissingEntryIsAddedOnce(int seed, String lookUp) {
    Random random = new Random(new Random(seed).nextLong());
    int slice = random.nextInt(40, 400);
    start(
        seed % 2 == 0
            ? Budget.DEFAULT
            : new Budget(slice, 16 * slice, 250 * slice, 8 * slice, 9, 200),
        """
        new enrol, add, members, turn in {
          publish enrol | turn!() | contract add(@who: Int, @large: Bool) = { ADD } |
          contract enrol(@who: Int, @large: Bool) = { %s }
        }"""
            .formatted(lookUp)
            .replace("ADD", "if (large) { @\"copies\"!(text) } | members!(who, true) | emit(who)"));
    for (int call = 0; call < 8 * MEMBERS; call++) {
      boolean isLarge = call < 4 * MEMBERS || random.nextBoolean();
      String enrol = "import enrol\nenrol!(%d, %b)".formatted(call % MEMBERS, isLarge);
      world.deploy("user " + random.nextInt(4), enrol);
      if (random.nextInt(3) == 0) {
        world.cutAt(world.timeMs + random.nextInt(10, 1_000));
      }
    }
    finish();

    assertThat(world.history).flatMap(Progress::notices).isEmpty();
    assertThat(world.history).flatMap(Progress::events).hasSize(MEMBERS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "<- confirmed; Nil",
        "<- confirmed; confirmed!()",
        "<- confirmed & <- turn; for (<- turn) { turn!() }"
      })
  void aDeadlineThatWaitsForRoomStillBeatsALaterCall(String binds, String more) {
    Hash owner =
        start(
            Budget.DEFAULT,
            """
            new confirm, confirmed, turn, out(`rho:io:stdout`) in {
              publish confirm | turn!() | contract confirm() = { confirmed!() } |
              for (%s) { out!("paid") } until 500 else { @"copies"!(text, text) | out!("late") | %s }
            }"""
                .formatted(binds, more));
    world.cutAt(500);
    assertThat(world.outputOf(owner)).isEmpty();
    world.deploy("ann", "import confirm\nconfirm!()");
    finish();

    assertThat(world.history).flatMap(Progress::output).containsExactly("\"late\"");
  }

  /** The rehearsal cannot get past so many rows, so the entry is out when room runs short. */
  @Test
  void anEntryThatGoesBackIsStillOlderThanTheEmptyOne() {
    start(
        new Budget(100, 100, 250_000, 115_000, 9, 200),
        """
        new visit, fill, rows, out(`rho:io:stdout`) in {
          publish visit | publish fill |
          contract fill(@i: Int) = { rows!((i, 0), true) } |
          contract visit(@i: Int) = {
            let @key <- (i, 0) in { rows!(key, false) | for (@=key, @isIn: Bool <- rows) { @"copies"!(text, text) | out!(isIn) |
              for (@=key, _ <- rows) { Nil } } }
          }
        }""");
    String fills =
        """
        param spareBytes: Nat
        import fill
        new loop in { loop!(5000) | contract loop(@i) = { if (i >= 0) { fill!(i) | loop!(i - 1) } } }""";
    world.recounting(false).deploy("eve", fills, new Data.Int(16 << 20));
    finish();
    IntStream.range(0, 4)
        .forEach(i -> world.deploy("ann", "import visit\nvisit!(%d)".formatted(i)));
    finish();

    assertThat(world.history)
        .flatMap(Progress::output)
        .containsExactly("true", "true", "true", "true");
  }

  @Test
  void timersThatSendAnEmptyEntryAddItOnce() {
    start(
        Budget.DEFAULT,
        """
        new enrol, admit, members in {
          publish enrol | contract enrol() = { admit!(1, "%s") at 500 } |
          contract admit(@who: Int, @roomToBegin: String) = { %s }
        }"""
            .formatted("x".repeat(3_000), BY_AN_EMPTY_ENTRY)
            .replace("ADD", "@\"copies\"!(text, text) | members!(who, true) | emit(who)"));
    String enrol = "param spareBytes: Nat\nimport enrol\nenrol!()";
    IntStream.range(0, 3).forEach(_ -> world.deploy("ann", enrol, new Data.Int(8_000)));
    world.cut();
    finish();

    assertThat(world.history).flatMap(Progress::events).hasSize(1);
  }

  @Test
  void aTimerClosesOnTimeThoughItsLaterBodiesMustWait() {
    start(
        Budget.DEFAULT,
        """
        new open, bid, ring, archive, state, out(`rho:io:stdout`) in {
          publish open | publish bid | state!(true) | contract open() = { ring!() at 500 } |
          contract ring() = { for (_ <- state) { state!(false) | archive!() } } |
          contract archive() = { @"copies"!(text, text) } |
          contract bid() = { for (@isOpen: Bool <- state) { state!(isOpen) | out!(isOpen) } }
        }""");
    world.deploy("ann", "import open\nopen!()");
    world.cut();
    world.cutAt(500);
    world.deploy("bob", "import bid\nbid!()");
    world.cut();

    assertThat(world.machine.carried()).isPositive();
    assertThat(world.history).flatMap(Progress::output).containsExactly("false");
  }

  /** A call is not a timer: it has no time to keep, and its payer can put up the room. */
  @ParameterizedTest
  @CsvSource({"0, true", "60000, false"})
  void aCloseThatLacksRoomTakesEffectWholeOnceItHasIt(long spareBytes, boolean isBidInTime) {
    start(
        Budget.DEFAULT,
        """
        new close, bid, archive, state, out(`rho:io:stdout`) in {
          publish close | publish bid | state!(true) |
          contract close() = { for (_ <- state) { state!(false) | archive!() } } |
          contract archive() = { @"copies"!(text, text) } |
          contract bid() = { for (@isOpen: Bool <- state) { state!(isOpen) | out!(isOpen) } }
        }""");
    String closes = "param spareBytes: Nat\nimport close\nclose!()";
    Hash close = world.deploy("owner", closes, new Data.Int(spareBytes));
    world.cut();
    Hash early = world.deploy("bob", "import bid\nbid!()");
    world.cut();
    assertThat(world.progressOf(close).getLast().phase() == Progress.Phase.RUNNING)
        .isEqualTo(isBidInTime);
    finish();
    Hash late = world.deploy("bob", "import bid\nbid!()");
    world.cut();

    assertThat(world.outputOf(early)).containsExactly("" + isBidInTime);
    assertThat(world.outputOf(late)).containsExactly("false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatHasWaitedForRoomPassesNoCallThoughItBeganUnderRules4(boolean switches) {
    start(
        switches ? Edition.RULES_4 : Edition.NEWEST,
        Budget.DEFAULT,
        """
        new archive, work, spin, out(`rho:io:stdout`) in {
          publish archive | publish work |
          contract archive() = { @"copies"!(text, text) | out!("archived") } |
          contract work(@n: Nat) = { spin!(n) } |
          contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { out!("worked") } }
        }""");
    world.deploy("ann", "import archive\narchive!()");
    world.cut();
    if (switches) {
      world.switchToRules5();
    }
    world.cutAt(world.timeMs + Precedence.PATIENCE_MS);
    world.deploy("bob", "import work\nwork!(400000)");
    finish();

    assertThat(world.history)
        .flatMap(Progress::output)
        .containsExactly("\"worked\"", "\"archived\"");
  }

  /** The first of the two receives would be cheap, but takes only a message with a caller. */
  @Test
  void aRehearsalPassesOverWhatTheCallWill() {
    start(
        Budget.DEFAULT,
        """
        new archive, size, state, keep, via, out(`rho:io:stdout`) in {
          publish archive | publish size | state!(7) | @"via"!(*via) |
          contract archive() = { for (@n: Int <- state) { via!(*keep) | for (next <- via) { next!(n) } } } |
          contract keep(@n: Int) = { state!(n) | emit(caller()) } |
          contract keep(@n: Int) = { state!(n) | @"copies"!(text, text) } |
          contract size() = { for (@n: Int <- state) { state!(n) | out!(n) } }
        }""");
    Hash archive = world.deploy("eve", "import archive\narchive!()");
    world.cut();
    world.deploy("ann", "import size\nsize!()");
    world.cut();

    assertThat(world.progressOf(archive).getLast().phase()).isEqualTo(Progress.Phase.RUNNING);
    assertThat(world.history).flatMap(Progress::output).containsExactly("7");
  }

  /** The program puts up nothing, so callers' deposits do not foresee its copies. */
  private Hash start(Budget budget, String source) {
    return start(Edition.NEWEST, budget, source);
  }

  private Hash start(Edition edition, Budget budget, String source) {
    world = new World(edition, budget, CollectorTest.SCARCE).restartingAfterEachCut();
    Data text = new Data.Text("x".repeat(20_000));
    Hash owner = world.deploy("owner", "param text: String\n" + source, text);
    world.settle();
    world.deploy("hog", CollectorTest.HOG, new Data.Text("x".repeat(9_000)));
    world.settle();
    world.takingDeposits();
    return owner;
  }

  private void finish() {
    int cuts = 0;
    do {
      assertThat(cuts++).as("cuts that it took for all to end").isLessThan(9_000);
      // Time leaps for lending, but no call that has room may take as long as others' patience.
      world.cutAt(world.timeMs + (cuts % 4 == 0 ? 4_000 : 10));
    } while (world.machine.carried() > 0 || world.machine.nextTimerMs().isPresent());
  }
}
