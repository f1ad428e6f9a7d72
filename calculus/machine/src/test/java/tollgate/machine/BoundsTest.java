package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;

/** What one cheap step sets off is spread over cuts, and all of it is done in the end. */
class BoundsTest {
  /** A twentieth of the usual buckets, so that a few thousand terms are a burst. */
  private static final Budget SMALL = new Budget(100, 1_000, 6_000, 6_000, 1_000, 100_000);

  private static final long CUT_TICKS_MAX = 200_000;
  private static final int CUT_RECORDS_MAX = 600;
  private static final int MANY = 2_000;

  private static final String LOOP =
      """
      param n: Nat
      new out(`rho:io:stdout`), loop, c, go in {
        publish go | %s |
        contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } } | loop!(n)
      }
      """;

  private final World world = new World(SMALL);

  @Test
  void oneMessageWakesEachOfManyReadersOnce() {
    repeat("for (@x <<- c) { out!(x + i) }", "for (<- go) { c!(1000000) }");
    Hash waker = setOff();
    assertThat(world.outputOf(waker))
        .containsExactlyElementsOf(
            IntStream.range(0, MANY).mapToObj(i -> "" + (1_000_000 + MANY - i)).toList());
  }

  @Test
  void aPersistentMessageMeetsEachReaderOnceThoughMoreComeMeanwhile() {
    // The name is kept in sight, since the search for whether it is garbage is not sliced.
    String second = "if (i % 100 == 0) { for (_ <- c) { out!(-i) } }";
    repeat("for (_ <- c) { out!(i) | " + second + " }", "@\"kept\"!(*c) | for (<- go) { c!!(0) }");
    assertThat(world.outputOf(setOff())).hasSize(MANY + MANY / 100).doesNotHaveDuplicates();
  }

  @Test
  void aPersistentMessageReleasesAJoinsWholeBacklog() {
    repeat("c!(i)", "for (@x <= c & _ <= @\"gate\") { out!(x) } | for (<- go) { @\"gate\"!!(0) }");
    assertThat(world.outputOf(setOff())).hasSize(MANY).doesNotHaveDuplicates();
  }

  @Test
  void aRetirementDropsEverything() {
    repeat("c!(i) | c!(i) at 99999999", "for (<- go) { for (@0 <- c) { Nil } | retire() }");
    setOff();
    assertThat(world.machine.census().isEmpty()).isTrue();
    assertThat(world.machine.held(World.address("host"))).isZero();
  }

  @Test
  void aRunsGarbageGoesAndWhatEscapedStays() {
    String step = "new a, b, d in { a!(*b) | b!(i) | d!(i) | if (i % 2 == 0) { @\"kept\"!(*a) } }";
    world.restartingAfterEachCut();
    world.deploy("host", LOOP.formatted("Nil", step), new Data.Int(400));
    settleWithinBounds();
    assertThat(world.machine.census().messages()).isEqualTo(3 * 200);
  }

  @Test
  void aStackOfManyPursesGoesHome() {
    world.deploy(
        "host",
        """
        new pay, go, pot in {
          publish pay | publish go | pot!(()) |
          contract pay(@more: Stack) = { for (@all <- pot) { pot!(join(all, more)) } } |
          for (<- go) { retire() }
        }
        """);
    world.settle();
    VerifiedProgram pay = world.prove("purse wallet\nimport pay\npay!(draw(wallet, 7))");
    for (int payer = 0; payer < MANY; payer++) {
      world.deploy("payer " + payer, pay);
      if (payer % 50 == 49) {
        world.settle();
      }
    }
    setOff();
    assertThat(world.machine.census().isEmpty()).isTrue();
    assertThat(IntStream.range(0, MANY).mapToLong(i -> world.balance("payer " + i + ".wallet")))
        .containsOnly(0L);
  }

  @Test
  void theDepositsOfAllProgramsThatOneTermKeptGoHome() {
    world.takingDeposits();
    world.deploy(
        "host",
        """
        new keep, go, all in {
          publish keep | publish go | all!([]) |
          contract keep(@name) = { for (@names <- all) { try { all!(names ++ [name]) } else { all!(names) } } } |
          for (<- go) { retire() }
        }
        """);
    world.settle();
    VerifiedProgram guest = world.prove("import keep\nnew mine in { keep!(*mine) }");
    for (int i = 0; i < 400; i++) {
      world.deploy("guest " + i, guest);
      world.settle();
    }
    assertThat(world.machine.held(World.address("guest 399"))).isPositive();
    Hash caller = world.deploy("caller", "import go\ngo!()");
    do {
      assertThat(world.cut().progress()).hasSizeLessThan(60);
    } while (world.machine.carried() > 0);
    assertThat(world.noticesOf(caller)).isEmpty();
    assertThat(world.machine.totals().held()).isZero();
  }

  @Test
  void outputKeepsItsOrderWhereverASliceEnds() {
    Hash id =
        world.deploy(
            "host",
            "new o(`rho:io:stdout`), loop in { loop!(0) | contract loop(@i) = {"
                + " if (i < 3000) { loop!(i + 3) | o!(i, i + 1) | o!(i + 2) } } }");
    settleWithinBounds();
    assertThat(world.outputOf(id))
        .containsExactlyElementsOf(IntStream.range(0, 3000).mapToObj(i -> "" + i).toList());
  }

  @Test
  void carriedWorkAndTimersTakeAQuarterOfAnySecondHoweverQuickTheCuts() {
    World usual = new World();
    String source = LOOP.formatted("contract c() = { Nil }", "c!() at now()");
    IntStream.range(0, 20)
        .forEach(
            i ->
                usual.deploy(
                    "hog " + i, source.replace("publish go |", ""), new Data.Int(1 << 20)));
    usual.cut();
    List<Long> ticks = new ArrayList<>();
    for (int cut = 0; cut < 60; cut++) {
      ticks.add(usual.cutAt(usual.timeMs + 25).ticks());
    }
    long ticksInASecond = 100_000_000;
    for (int from = 5; from + 40 <= ticks.size(); from++) {
      assertThat(ticks.subList(from, from + 40).stream().mapToLong(Long::longValue).sum())
          .isBetween(ticksInASecond / 8, ticksInASecond / 4);
    }
  }

  @Test
  void aPayerWithManyLongRunsGetsNoMoreThanOneWithOne() {
    World usual = new World();
    String source = LOOP.formatted("Nil", "Nil").replace("publish go |", "");
    Data turns = new Data.Int(1 << 24);
    List<Hash> many =
        IntStream.range(0, 10).mapToObj(_ -> usual.deploy("a", source, turns)).toList();
    Hash one = usual.deploy("b", source, turns);
    IntStream.range(0, 200).forEach(_ -> usual.cutAt(usual.timeMs + 20));
    long ofMany = many.stream().mapToLong(id -> steps(usual, id)).sum();
    assertThat((double) ofMany / steps(usual, one)).isBetween(0.8, 1.25);
  }

  @Test
  void aDryRunThatCannotFinishSaysSoAndChangesNothing() {
    VerifiedProgram program = world.prove(LOOP.formatted("Nil", "out!(1 / (i - 1))"));
    Accepted brief = world.prepare("a", program, new Data.Int(1_000));
    Accepted endless = world.prepare("a", program, new Data.Int(1 << 24));

    Progress faulted = world.machine.dryRun(1, 0, brief, World.PURSES);
    assertThat(faulted.phase()).isEqualTo(Progress.Phase.DONE);
    assertThat(faulted.notices()).isNotEmpty();
    Progress open = world.machine.dryRun(1, 0, endless, World.PURSES);
    assertThat(open.phase()).isEqualTo(Progress.Phase.RUNNING);
    assertThat(open.reductions()).isLessThan(400_000);
    assertThat(world.cut().changes()).isEmpty();
  }

  private static long steps(World world, Hash id) {
    return world.progressOf(id).stream().mapToLong(Progress::reductions).sum();
  }

  private void repeat(String step, String beside) {
    world.deploy("host", LOOP.formatted(beside, step), new Data.Int(MANY));
    world.settle();
  }

  private Hash setOff() {
    Hash id = world.deploy("caller", "import go\ngo!()");
    settleWithinBounds();
    return id;
  }

  private void settleWithinBounds() {
    int cuts = 0;
    do {
      Outcome outcome = world.cut();
      assertThat(outcome.ticks()).isLessThan(CUT_TICKS_MAX);
      assertThat(outcome.changes()).hasSizeLessThan(CUT_RECORDS_MAX);
      assertThat(outcome.progress().stream().mapToInt(each -> each.credits().size()).sum())
          .isLessThan(CUT_RECORDS_MAX);
      cuts++;
    } while (world.machine.carried() > 0);
    assertThat(cuts).as("cuts that the burst took").isGreaterThan(3);
  }
}
