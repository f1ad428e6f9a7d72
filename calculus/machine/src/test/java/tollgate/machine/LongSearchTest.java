package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/** However much that does not match waits on a fresh name, nothing is turned away from it. */
class LongSearchTest {
  private static final int PILE = 6_000;
  private static final int KEYS = 12;

  private static final String BOARD =
      """
      new post, take, rows, turn, out(`rho:io:stdout`) in {
        publish post | publish take | turn!() |
        contract post(@n: Int) = { rows!((n, 0)) } |
        contract take(@n: Int) = { let @key <- (n, 0) in %s }
      }""";

  private World world = new World().recounting(false);

  @Test
  void stateGoesBackPastCallsThatWaitForAnotherPhase() {
    run(
        "owner",
        """
        new pledge, result, state, out(`rho:io:stdout`) in {
          publish pledge | publish result | state!(false, 0) |
          contract pledge() = { for (@false, @n: Int <- state) { state!(false, n + 1) | out!(n) } } |
          contract result() = { for (@true, @n: Int <- state) { state!(true, n) } }
        }""");
    pileUp("eve", "import result", "result!()");
    world.restartingAfterEachCut();

    for (int n = 0; n < 2; n++) {
      Hash pledge = run("ann", "import pledge\npledge!()");
      assertThat(world.noticesOf(pledge)).isEmpty();
      assertThat(world.outputOf(pledge)).containsExactly("" + n);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (@=key <- rows) { out!(n) } until now() else { out!(\"none\") }",
        "for (<- turn & @=key <- rows) { turn!() | out!(n) } until now() else { out!(\"none\") }"
      })
  void anEntryIsFoundBehindOthersThatNoKeyTellsApart(String takes) {
    run("owner", BOARD.formatted(takes));
    pileUp("eve", "import post", "post!(i)");
    run("ann", "import post\npost!(0)");
    world.restartingAfterEachCut();

    assertThat(world.outputOf(run("ann", "import take\ntake!(0)"))).containsExactly("0");
    Hash again = run("ann", "import take\ntake!(0)");
    world.settle();
    assertThat(world.outputOf(again)).containsExactly("\"none\"");
  }

  @Test
  void aPileOnACallersOwnNameHoldsUpNoOtherCaller() {
    run(
        "owner",
        """
        new ask, state in {
          publish ask | state!(0) |
          contract ask(reply) = { for (@n: Int <- state) { reply!(n) | state!(n + 1) } }
        }""");
    Hash eve =
        world.deploy(
            "eve",
            """
            import ask
            new loop, reply, out(`rho:io:stdout`) in {
              loop!(20000) |
              contract loop(@i) = {
                if (i > 0) { for (@[_] <- reply) { Nil } | loop!(i - 1) }
                else { for (@n <- reply) { out!(n) } | for (<- @"go") { ask!(*reply) } }
              }
            }""");
    world.settle();
    Hash go = world.deploy("eve", "@\"go\"!()");
    Hash ann =
        world.deploy(
            "ann",
            "import ask\nnew r, out(`rho:io:stdout`) in { ask!(*r) | for (@n <- r) { out!(n) } }");
    world.cut();

    assertThat(world.outputOf(ann)).containsExactly("1");
    assertThat(world.outputOf(go)).isEmpty();
    world.settle();
    assertThat(world.outputOf(go)).containsExactly("0");
    assertThat(world.noticesOf(eve)).isEmpty();
  }

  /** A search that had stopped past its old place would otherwise never see it. */
  @Test
  void aMessageThatWasHeldUpIsFiledBehindThoseThatPassedIt() {
    run(
        "owner",
        """
        new lend, take, rows, out(`rho:io:stdout`) in {
          publish lend | publish take | contract lend(ret) = { ret!(*rows) } |
          contract take() = { for (@row <- rows) { out!(row) } }
        }""");
    String posts =
        """
        import lend
        param text: String
        new ret, out(`rho:io:stdout`) in { lend!(*ret) | for (r <- ret) { %s r!(%d) } }""";
    Data text = new Data.Text("x".repeat(60_000));
    world.deploy("ann", posts.formatted("out!(text) | ".repeat(20), 1), text);
    world.cut();
    world.deploy("bob", posts.formatted("", 2), text);
    world.settle();

    assertThat(world.outputOf(run("cy", "import take\ntake!() | take!()")))
        .containsExactly("2", "1");
  }

  @Test
  void aSearchThatOutlastsItsProgramFindsNothingMissing() {
    String takes = "for (@=key <<- rows) { out!(n) } until now() else { out!(\"none\") }";
    world = new World(new Budget(1_000, 1_000, 100_000, 1_000, 9, 200)).recounting(false);
    run(
        "owner",
        BOARD
            .formatted(takes)
            .replace("new ", "new quit, ")
            .replace("turn!() |", "publish quit | contract quit() = { retire() } |"));
    run("eve", loop(600, "import post", "post!(i)"));
    IntStream.range(0, 40).forEach(_ -> world.deploy("ann", "import take\ntake!(1)"));
    world.cut();
    world.deploy("owner", "import quit\nquit!()");
    world.cut();
    world.cutAt(world.timeMs + Precedence.PATIENCE_MS);
    do {
      world.cutAt(world.timeMs + 100);
    } while (world.machine.carried() > 0 || world.machine.nextTimerMs().isPresent());

    assertThat(world.history).flatMap(Progress::output).doesNotContain("\"none\"");
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 3));
  }

  /** Slices are so short that most searches stop, and others' messages pass them. */
  @ParameterizedTest
  @MethodSource("seeds")
  void searchesThatStopAndGoOnMissNoPartner(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    int slice = random.nextInt(60, 200);
    world = new World(new Budget(slice, 2 * slice, 8 * slice, 4 * slice, 1_000, 200));
    String takes =
        random.nextBoolean()
            ? "for (@=key <- rows) { emit(n) }"
            : "for (@=key <- rows & <- turn) { turn!() | emit(n) }";
    String lends = "contract lend(ret) = { ret!(*rows) } | publish lend | publish post |";
    run(
        "owner",
        BOARD.formatted(takes).replace("new ", "new lend, ").replace("publish post |", lends));
    run("eve", loop(150, "import post\nimport take", "post!(-i) | take!(100 + i / 3)"));
    int[] posted = new int[KEYS];
    int[] asked = new int[KEYS];
    for (int cut = 0; cut < 60; cut++) {
      boolean posts = random.nextBoolean();
      String calls =
          random
              .ints(random.nextInt(1, 4), 0, KEYS)
              .peek(key -> (posts ? posted : asked)[key]++)
              .mapToObj((posts ? "r!((%d, 0))" : "take!(%d)")::formatted)
              .collect(Collectors.joining(" | "));
      world.deploy(
          "user " + cut % 7,
          posts
              ? "import lend\nnew ret in { lend!(*ret) | for (r <- ret) { %s } }".formatted(calls)
              : "import take\n" + calls);
      world.cutAt(world.timeMs + random.nextInt(10, 6_000));
      if (random.nextInt(4) == 0) {
        world.restart();
      }
    }
    world.settle();

    int pairs = 0;
    for (int key = 0; key < KEYS; key++) {
      pairs += Math.min(posted[key], asked[key]);
    }
    assertThat(world.history).flatMap(Progress::notices).isEmpty();
    assertThat(world.history).flatMap(Progress::events).hasSize(pairs);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "0; false; rows!(key)",
        "3; false; new a in { a!() | for (<- a) { rows!(key) } }",
        "1; true; for (<- turn) { turn!() | rows!(key) }"
      })
  void aBurstOfLongSearchesAddsAMissingEntryOnce(long seed, boolean isUpgraded, String putsBack) {
    assertThat(entriesAddedInABurst(seed, isUpgraded, putsBack)).isEqualTo(3);
  }

  @Test
  void soItDoesIfACallWaitsForOtherStateWhileItHasTheEntry() {
    assertThat(entriesAddedInABurst(3, false, "for (<- turn) { turn!() | rows!(key) }"))
        .isEqualTo(3);
  }

  /** For three keys. The backlog grows far older than anyone's patience. */
  private long entriesAddedInABurst(long seed, boolean isUpgraded, String putsBack) {
    Random random = new Random(new Random(seed).nextLong());
    int slice = random.nextInt(400, 900);
    world =
        new World(new Budget(slice, slice, 8 * slice, 4 * slice, 1_000, 100_000)).recounting(false);
    String visit =
        """
        contract visit(@n) keeps rows, turn = {
          let @key <- (n, 0) in for (@=key <- rows) { %s } until now() else { rows!(key) | emit(n) }
        }"""
            .formatted(putsBack);
    run(
        "owner",
        "new visit, post, rows, turn in { publish visit | publish post | turn!() | upgradable<80> %s | contract post(@n: Int) = { rows!((n, 1)) } }"
            .formatted(visit));
    run("eve", loop(isUpgraded ? 6_000 : 400, "import post", "post!(i)"));
    if (isUpgraded) {
      run("owner", "import visit\nupgrade " + visit);
    }
    for (int call = 0; call < (isUpgraded ? 24 : 120); call++) {
      world.deploy("user " + call % 5, "import visit\nvisit!(%d)".formatted(call % 3));
    }
    int cuts = 0;
    do {
      if (++cuts > 20_000) {
        throw new IllegalStateException("the calls do not end");
      }
      world.cutAt(world.timeMs + 500);
    } while (world.machine.carried() > 0 || world.machine.nextTimerMs().isPresent());

    assertThat(world.history).flatMap(Progress::notices).isEmpty();
    return world.history.stream().mapToLong(it -> it.events().size()).sum();
  }

  private void pileUp(String signer, String imports, String call) {
    run(signer, loop(PILE, imports, call));
  }

  static String loop(int turns, String imports, String body) {
    return "%s\nnew loop in { loop!(%d) | contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } } }"
        .formatted(imports, turns, body);
  }

  private Hash run(String signer, String source) {
    Hash id = world.deploy(signer, source);
    world.settle();
    return id;
  }
}
