package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;

/**
 * Generated contracts count each member's visits, and a count of 0 stands for a one-time payment.
 * However their calls overlap, they must answer as if each had been served alone. {@code
 * -Dtollgate.seeds=N} searches further.
 */
class PassedCallsTest {
  private static final int MEMBERS = 6;

  private static final String EMPTY_ENTRY_WITH_NO_TURN =
      """
        new visit, spin, rows, out(`rho:io:stdout`) in {
          publish visit | rows!(1, true) |
          contract visit(@n: Int, @turns: Nat) = {
            rows!(n, false) | for (@=n, @isIn: Bool <- rows) { out!(isIn) | if (isIn) { spin!(n, turns) } }
          } |
          contract spin(@n, @i) = {
            if (i > 0) { spin!(n, i - 1) } else { for (@=n, _ <- rows) { rows!(n, true) } }
          }
        }""";

  private static final String ONE_GIFT =
      """
        new visit, rows, out(`rho:io:stdout`) in {
          publish visit |
          contract visit(@key: Int, @turns: Nat) = {
            for (@=key <- rows) {
              new spin in { spin!(turns) | contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { rows!(key) } } }
            } until DEADLINE else { rows!(key) | out!("gift") }
          }
        }""";

  /** Calls are short on an idle network, and there an empty entry must do as well. */
  enum Strain {
    IDLE,
    BACKLOG,
    RATIONED
  }

  /** Each does {@code NEXT} in a later body. A {@code #} makes its names its own. */
  private static final List<String> DETOURS =
      List.of(
          "new a# in { a#!() | for (<- a#) { NEXT } }",
          "for (<- turn) { turn!() | NEXT }",
          "for (@=key, _ <<- notes) { NEXT }",
          "for (<- turn) { " + spinning("turn!() | NEXT") + " }",
          spinning("NEXT"),
          "new a# in { contract a#() = { NEXT } | a#!() }");

  /** Each puts an entry in place. */
  private static final List<String> ENDS =
      List.of(
          "rows!(key, seen + 1)",
          "keep!(key, seen + 1)",
          "new c# in { c#!(seen + 1) | for (@m#: Int <- c#) { keep!(key, m#) } }",
          "let code# <- { rows!(key, seen + 1) } in { *code# }");

  private static final String KEEP = "contract keep(@key, @seen: Int) = { rows!(key, seen) }";

  private static final String ORACLE =
      "new ask, on in { publish ask | on!() | contract ask(@n: Int, ret) = { for (<<- on) { ret!(n) } } }";

  private final List<String> serially = new ArrayList<>();
  private final int[] visits = new int[MEMBERS];
  private Random random = new Random(0);
  private boolean upgrades;
  private Strain strain = Strain.IDLE;
  private World world = new World();
  private String story = "";
  private String upgrade = "";
  private int names;

  static Stream<Arguments> histories() {
    return IntStream.range(0, Integer.getInteger("tollgate.seeds", 4))
        .boxed()
        .flatMap(seed -> Arrays.stream(Strain.values()).map(strain -> Arguments.of(seed, strain)));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void anEntryIsMissingOnlyOnce(int seed, Strain strain) {
    this.random = new Random(new Random(4L * seed + strain.ordinal()).nextLong());
    this.strain = strain;
    this.upgrades = seed % 2 == 1;
    String body =
        strain == Strain.IDLE && seed % 4 < 2
            ? """
              rows!(key, 0) | for (@=key, @seen: Int <- rows) {
                if (seen == 0) { %s } else { for (@=key, _ <- rows) { %s } }
              }"""
                .formatted(count(), count())
            : "for (@=key, @seen: Int <- rows) { %s } until now() else { let @seen <- 0 in { %s } }"
                .formatted(count(), count());
    story = seed + " " + strain;
    open(body);
    for (int call = 0; call < 30; call++) {
      deploy();
      if (random.nextInt(8) == 0) {
        cut();
      }
    }
    finish();

    assertThat(world.history).flatMap(Progress::notices).as("%s", story).isEmpty();
    assertThat(world.history)
        .flatMap(Progress::output)
        .as(story)
        .containsExactlyInAnyOrderElementsOf(serially);
  }

  /** The loop is endless, and only one of the two ways out of it sends an entry. */
  @ParameterizedTest
  @CsvSource({"'out!(0)', '1 \"none\" 1'", "'rows!(9)', '1 1'"})
  void aLoopHoldsAnElseOnlyIfItCouldSendTheEntryAndHoldsNoOtherCall(String end, String answers) {
    world.deploy(
        "owner",
        """
        new visit, work, spin, rows, out(`rho:io:stdout`) in {
          publish visit | publish work | rows!(1) | contract work(@n: Nat) = { spin!(n) } |
          contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { %s } } |
          contract visit(@n: Int) = {
            for (@=n <- rows) { rows!(n) | out!(n) } until now() else { out!("none") }
          }
        }"""
            .formatted(end));
    world.cut();
    world.deploy("vandal", "import work\nwork!(500000000)");
    for (String calls : List.of("visit!(1) | visit!(2)", "visit!(1)")) {
      world.cut();
      world.deploy("ann", "import visit\n" + calls);
      IntStream.range(0, 12).forEach(_ -> world.cutAt(world.timeMs + 2_000));
    }

    assertThat(world.history).flatMap(Progress::output).containsExactly(answers.split(" "));
  }

  /** It looks in one body and acts in the next, which is right if each call is whole. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anUpgradeToTheSameBodyKeepsShortCallsWhole(int upgrades) {
    String contract =
        """
        contract %s() keeps total = {
          for (@n: Int <<- total) { for (_ <- total) { total!(n + 1) | out!(n) } }
        }""";
    world.deploy(
        "owner",
        """
        new visit, order, total, out(`rho:io:stdout`) in {
          publish visit | publish order | total!(0) | upgradable<40> %s | upgradable<40> %s
        }"""
            .formatted(contract.formatted("visit"), contract.formatted("order")));
    world.settle();
    for (String name : List.of("visit", "order").subList(0, upgrades)) {
      world.deploy(
          "owner",
          "import %s\nnew out(`rho:io:stdout`) in { upgrade %s }"
              .formatted(name, contract.formatted(name)));
      world.settle();
    }
    world.deploy("ann", "import visit\nimport order\nvisit!() | order!() | order!() | visit!()");
    world.settle();

    assertThat(world.history).flatMap(Progress::output).containsExactly("0", "1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new ret in { ask!(n, *ret) | for (_ <- ret) { rows!(n) } }",
        "ask!(n, *answers) | for (@=n <- answers) { rows!(n) } until now() else { out!(0) }",
        "rows!(n) at now()"
      })
  void anEntryThatIsOnItsWayThroughOthersIsStillWaitedFor(String putsBack) {
    world.deploy("oracle", ORACLE);
    world.cut();
    world.deploy("owner", bank(putsBack));
    world.cut();
    world.deploy("ann", "import visit\nvisit!(1) | visit!(1)");
    finish();

    assertThat(world.history).flatMap(Progress::output).containsExactly("1", "1");
  }

  @Test
  void soIsOneThatASecondLookUpHasInHand() {
    assertThat(answersWhileAnEntryIsInHand("visit!(1)")).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-bytes-keep-their-flaws.md",
      withExceptions = AssertionError.class)
  void evenByAnotherSecondLookUp() {
    assertThat(answersWhileAnEntryIsInHand("move!(2, 1)")).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-bytes-keep-their-flaws.md",
      withExceptions = AssertionError.class)
  void aCallThatPassesALongOneDoesNotTakeItsEmptyEntry() {
    world.deploy("owner", EMPTY_ENTRY_WITH_NO_TURN);
    world.cut();
    world.deploy("ann", "import visit\nvisit!(1, 100000)");
    world.deploy("ann", "import visit\nvisit!(1, 0)");
    world.cut();
    world.cutAt(world.timeMs + Precedence.PATIENCE_MS);
    finish();

    assertThat(world.history).flatMap(Progress::output).containsExactly("true", "true");
  }

  @Test
  void aLookUpWaitsForAnEntryThatALongCallHasInHand() {
    assertThat(giftsBesideALongCall("now()")).containsExactly("\"gift\"");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-bytes-keep-their-flaws.md",
      withExceptions = AssertionError.class)
  void soDoesOneWithAShortTimeout() {
    assertThat(giftsBesideALongCall("now() + 50")).containsExactly("\"gift\"");
  }

  @Test
  void noNewContractHasThoseFlaws() {
    assertThat(
            List.of(
                bank("rows!(n)").replace("import ask", ""),
                EMPTY_ENTRY_WITH_NO_TURN,
                ONE_GIFT.replace("DEADLINE", "now() + 50")))
        .map(Prover::prove)
        .allMatch(it -> it instanceof Unproved why && why.code().equals("caller-can-fault"));
    assertThat(Prover.prove(ONE_GIFT.replace("DEADLINE", "now()"))).isInstanceOf(Proof.class);
  }

  private List<String> giftsBesideALongCall(String deadline) {
    world.deploy("owner", ONE_GIFT.replace("DEADLINE", deadline));
    for (int turns : List.of(0, 1_000_000, 0)) {
      world.cutAt(world.timeMs + 100);
      world.deploy("ann", "import visit\nvisit!(1, %d)".formatted(turns));
      world.cutAt(world.timeMs + 100);
    }
    world.cutAt(world.timeMs + Precedence.PATIENCE_MS);
    world.cutAt(world.timeMs + Precedence.PATIENCE_MS);
    finish();
    return world.history.stream().flatMap(it -> it.output().stream()).toList();
  }

  private List<String> answersWhileAnEntryIsInHand(String call) {
    world.deploy("oracle", ORACLE);
    world.cut();
    world.deploy("owner", bank("new ret in { ask!(n, *ret) | for (_ <- ret) { rows!(n) } }"));
    world.cut();
    world.deploy("bob", "import move\nmove!(1, 9) | move!(1, 9)");
    world.deploy("ann", "import move\nimport visit\n" + call);
    finish();
    return world.history.stream()
        .flatMap(it -> it.output().stream())
        .filter(it -> !it.equals("-9"))
        .toList();
  }

  private static String bank(String putsBack) {
    return """
        import ask
        new visit, move, rows, answers, out(`rho:io:stdout`) in {
          publish visit | publish move | rows!(1) | rows!(2) |
          contract visit(@n: Int) = { for (@=n <- rows) { out!(n) | %s } until now() else { out!(-n) } } |
          contract move(@a: Int, @b: Int) = {
            for (@=a <- rows) {
              for (@=b <- rows) { rows!(a) | rows!(b) | out!(b) } until now() else { rows!(a) | out!(-b) }
            } until now() else { out!(-a) }
          }
        }"""
        .formatted(putsBack);
  }

  @Test
  void aLoopHoldsNoLaterDeadlineThoughBothBranchesSendOnItsName() {
    world.deploy(
        "owner",
        """
        new work, spin, status, out(`rho:io:stdout`) in {
          publish work | contract work(@n: Nat) = { spin!(n) } |
          contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { status!(0) } } |
          for (@1 <- status) { status!(2) } until 500 else { status!(3) | out!("refunded") }
        }""");
    world.cut();
    world.deploy("vandal", "import work\nwork!(500000000)");
    world.cut();
    world.cutAt(500 + Precedence.PATIENCE_MS);

    assertThat(world.history).flatMap(Progress::output).containsExactly("\"refunded\"");
  }

  @Test
  void norIfItHasAnotherRowOfThatNameInHand() {
    world.deploy(
        "owner",
        """
        new work, status, out(`rho:io:stdout`) in {
          publish work | status!(0) |
          contract work(@n: Nat) = {
            for (@0 <- status) {
              new spin in { spin!(n) | contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { status!(0) } } }
            }
          } |
          for (@1 <- status) { Nil } until 500 else { status!(3) | out!("refunded") }
        }""");
    world.cut();
    world.deploy("vandal", "import work\nwork!(500000000)");
    world.cut();
    world.cutAt(500 + Precedence.PATIENCE_MS);

    assertThat(world.history).flatMap(Progress::output).containsExactly("\"refunded\"");
  }

  @Test
  void aCallDoesNotWaitForAListenerThatComesLastInItsOwnRun() {
    world = new World(Edition.NEWEST, Budget.DEFAULT, CollectorTest.SCARCE);
    world.deploy(
        "owner",
        """
        new visit, price, out(`rho:io:stdout`) in {
          publish visit | for (@p <- @"news") { price!(p) } |
          upgradable<40> contract visit() keeps price = { out!("served") }
        }""");
    world.deploy("feed", "new post in { publish post | contract post(@p) = { @\"news\"!(p) } }");
    world.deploy("hog", CollectorTest.HOG, new Data.Text("x".repeat(9_000)));
    world.settle();
    world.takingDeposits();
    world.deploy("ann", "import post\nimport visit\npost!(5) | visit!()");
    world.cut();

    assertThat(world.history).flatMap(Progress::output).containsExactly("\"served\"");
  }

  @Test
  void aLoopInAnUpgradeHoldsNoneOfThePublishersOtherPrograms() {
    world.deploy(
        "owner",
        "new work, done in { publish work | upgradable<40> contract work(@fuel: Stack) keeps done = { done!() } }");
    world.deploy(
        "owner",
        """
        new visit, rows, out(`rho:io:stdout`) in {
          publish visit | upgradable<40> contract visit(@n) keeps rows = {
            for (@=n <- rows) { rows!(n) } until now() else { out!("none") }
          }
        }""");
    world.cut();
    world.deploy(
        "owner",
        """
        import work
        upgrade contract work(@fuel: Stack) keeps done = {
          new loop in {
            {% loop!(100000000) %}[fuel] else Nil |
            contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { done!() } }
          }
        }""");
    world.cut();
    Hash loop = world.deploy("vandal", "import work\nwork!(draw(payer, 900000000))");
    world.cut();
    world.cutAt(Precedence.PATIENCE_MS + 100);
    world.deploy("ann", "import visit\nvisit!(1)");
    world.cut();
    world.cut();

    assertThat(world.progressOf(loop).getLast().phase()).isEqualTo(Progress.Phase.RUNNING);
    assertThat(world.history).flatMap(Progress::output).containsExactly("\"none\"");
  }

  private String count() {
    String end = upgrades ? "new keep in { %s | %s }".formatted(KEEP, pick(ENDS)) : pick(ENDS);
    boolean copies = strain == Strain.RATIONED && !upgrades && random.nextBoolean();
    return detours(end + (copies ? " | @\"copies\"!(text)" : "") + " | out!((n, seen))");
  }

  private String detours(String next) {
    String all = next;
    for (int left = random.nextInt(3); left > 0; left--) {
      all = pick(DETOURS).replace("NEXT", all);
    }
    return all;
  }

  private static String spinning(String next) {
    return """
        new a#, b# in {
          contract a#(@i#: Int) = { if (i# > 0) { a#!(i# - 1) } else { b#!() } } |
          if (work == 1) { a#!(200) } else { b#!() } | for (<- b#) { %s }
        }"""
        .formatted(next);
  }

  /** An upgrade takes over {@code visit}, and {@code drop} stays with the first version. */
  private void open(String body) {
    int slice = random.nextInt(300, 900);
    int pile = random.nextInt(MEMBERS, 200);
    Budget slow = new Budget(slice, slice, 8 * slice, 4 * slice, 1_000, 100_000);
    Tariff tariff = strain == Strain.RATIONED ? CollectorTest.SCARCE : Tariff.DEVELOPMENT;
    world = new World(Edition.NEWEST, strain == Strain.IDLE ? Budget.DEFAULT : slow, tariff);
    String key = random.nextInt(4) == 0 ? "n" : "(n, 0)";
    String keyed = "{ let @key <- %s in { %s } }".formatted(key, body);
    String visit = "contract visit(@n, @work) keeps rows, notes, turn = " + keyed;
    String drop =
        random.nextBoolean()
            ? "contract drop(@n, @work) = "
            : "contract drop(@n, @work) = { later!(n, work) at now() + 5 } |"
                + " contract later(@n, @work) = ";
    upgrade = "import visit\nnew out(`rho:io:stdout`) in { upgrade %s }".formatted(visit);
    String first = upgrades ? "upgradable<30000> " + visit : "contract visit(@n, @work) = " + keyed;
    String holds = spinning("turn!()").replace("#", "");
    String club =
        """
      param text: String
      new visit, drop, later, post, hold, keep, rows, notes, turn, out(`rho:io:stdout`) in {
        publish visit | publish drop | publish post | publish hold | turn!() | %s | %s | %s |
        contract post(@n: Int) = { rows!((n, 1), 0) | notes!((%d - n, 0), 0) | notes!(n - 1, 0) } |
        contract hold(@work: Int) = { for (<- turn) { %s } }
      }"""
            .formatted(first, drop + keyed, KEEP, pile, holds);
    story += ": " + drop + keyed;
    world.recounting(false).deploy("owner", club, new Data.Text("x".repeat(3_000)));
    finish();
    world.deploy("eve", LongSearchTest.loop(pile, "import post", "post!(i)"));
    finish();
    if (strain == Strain.RATIONED) {
      world.deploy("hog", CollectorTest.HOG, new Data.Text("x".repeat(9_000)));
      finish();
      world.takingDeposits();
    }
  }

  private void deploy() {
    int work = strain == Strain.IDLE ? 0 : random.nextInt(2);
    String user = "user " + random.nextInt(6);
    if (upgrades && random.nextInt(6) == 0) {
      world.deploy("owner", upgrade);
    } else if (random.nextInt(6) == 0) {
      world.deploy(user, "import hold\nhold!(%d)".formatted(work));
    } else {
      String name = random.nextInt(3) == 0 ? "drop" : "visit";
      List<String> calls = new ArrayList<>();
      do {
        int member = random.nextInt(MEMBERS);
        calls.add("%s!(%d, %d)".formatted(name, member, work));
        serially.add("(%d, %d)".formatted(member, visits[member]++));
      } while (random.nextInt(4) == 0);
      world.deploy(user, "import %s\n%s".formatted(name, String.join(" | ", calls)));
    }
  }

  private void finish() {
    int cuts = 0;
    do {
      assertThat(cuts++).as("the cuts of " + story).isLessThan(20_000);
      cut();
    } while (world.machine.carried() > 0 || world.machine.nextTimerMs().isPresent());
  }

  private void cut() {
    world.cutAt(world.timeMs + random.nextInt(10, strain == Strain.IDLE ? 20 : 4_000));
    if (random.nextInt(20) == 0) {
      world.restart();
    }
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size())).replace("#", "" + names++);
  }
}
