package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;

/**
 * Generated contracts count each member's visits, and a count of 0 stands for a one-time payment.
 * However their calls overlap, they must answer as if each had been served alone. {@code
 * -Dtollgate.seeds=N} searches further.
 */
class PassedCallsTest {
  private static final int MEMBERS = 6;

  enum LookUp {
    /** With {@code until now()}. */
    ONE,
    /** A second entry too, while the first is in hand or has yet to be added. */
    TWO,
    /** By an empty entry, with no state in hand. */
    EMPTY
  }

  enum Strain {
    IDLE,
    BACKLOG,
    UPGRADED,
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
          "rows!(KEY, SEEN + 1)",
          "keep!(KEY, SEEN + 1)",
          "new c# in { c#!(SEEN + 1) | for (@m#: Int <- c#) { keep!(KEY, m#) } }",
          "let code# <- { rows!(KEY, SEEN + 1) } in { *code# }");

  private static final String KEEP = "contract keep(@key, @seen: Int) = { rows!(key, seen) }";

  private final List<String> serially = new ArrayList<>();
  private final int[] visits = new int[MEMBERS];
  private Random random = new Random(0);
  private Strain strain = Strain.IDLE;
  private World world = new World();
  private String story = "";
  private String upgrade = "";
  private int names;

  static Stream<Arguments> histories() {
    return IntStream.range(0, Integer.getInteger("tollgate.seeds", 2))
        .boxed()
        .flatMap(
            seed ->
                Arrays.stream(LookUp.values())
                    .flatMap(
                        lookUp ->
                            Arrays.stream(Strain.values())
                                .map(strain -> Arguments.of(seed, lookUp, strain))));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void anEntryIsMissingOnlyOnce(int seed, LookUp lookUp, Strain strain) {
    this.random =
        new Random(new Random(31L * seed + 4L * lookUp.ordinal() + strain.ordinal()).nextLong());
    this.strain = strain;
    String body =
        switch (lookUp) {
          case ONE -> test("key", "seen", this::countOne);
          case TWO -> test("key", "seen", () -> detours(test("other", "its", this::countTwo)));
          case EMPTY ->
              """
              rows!(key, 0) | for (@=key, @seen: Int <- rows) {
                if (seen == 0) { %s } else { for (@=key, _ <- rows) { %s } }
              }"""
                  .formatted(countOne(), countOne());
        };
    story = "%d %s %s".formatted(seed, lookUp, strain);
    open(body);
    for (int call = 0; call < 30; call++) {
      deploy(lookUp == LookUp.TWO);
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

  private String test(String key, String seen, Supplier<String> rest) {
    return "for (@=%1$s, @%2$s: Int <- rows) { %3$s } until now() else { let @%2$s <- 0 in { %4$s } }"
        .formatted(key, seen, rest.get(), rest.get());
  }

  private String countOne() {
    return detours(end("key", "seen") + " | out!((n, seen))");
  }

  private String countTwo() {
    return detours(
        end("key", "seen") + " | " + end("other", "its") + " | out!((n, seen)) | out!((o, its))");
  }

  private String end(String key, String seen) {
    String end = pick(ENDS).replace("KEY", key).replace("SEEN", seen);
    if (strain == Strain.UPGRADED) {
      end = "new keep in { %s | %s }".formatted(KEEP, end);
    }
    boolean copies = strain == Strain.RATIONED && random.nextBoolean();
    return end + (copies ? " | @\"copies\"!(text)" : "");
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
    String keys = random.nextInt(4) == 0 ? "n; @other <- o" : "(n, 0); @other <- (o, 0)";
    String keyed = "{ let @key <- %s in { %s } }".formatted(keys, body);
    String visit = "contract visit(@n, @o, @work) keeps rows, notes, turn = " + keyed;
    String drop =
        random.nextBoolean()
            ? "contract drop(@n, @o, @work) = "
            : "contract drop(@n, @o, @work) = { later!(n, o, work) at now() + 5 } |"
                + " contract later(@n, @o, @work) = ";
    upgrade = "import visit\nnew out(`rho:io:stdout`) in { upgrade %s }".formatted(visit);
    String first =
        strain == Strain.UPGRADED
            ? "upgradable<30000> " + visit
            : "contract visit(@n, @o, @work) = " + keyed;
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

  private void deploy(boolean countsTwo) {
    int work = strain == Strain.IDLE ? 0 : random.nextInt(2);
    String user = "user " + random.nextInt(6);
    if (strain == Strain.UPGRADED && random.nextInt(6) == 0) {
      world.deploy("owner", upgrade);
    } else if (random.nextInt(6) == 0) {
      world.deploy(user, "import hold\nhold!(%d)".formatted(work));
    } else {
      String name = random.nextInt(3) == 0 ? "drop" : "visit";
      List<String> calls = new ArrayList<>();
      do {
        int member = random.nextInt(MEMBERS);
        int other = (member + random.nextInt(1, MEMBERS)) % MEMBERS;
        calls.add("%s!(%d, %d, %d)".formatted(name, member, other, work));
        (countsTwo ? List.of(member, other) : List.of(member))
            .forEach(it -> serially.add("(%d, %d)".formatted(it, visits[it]++)));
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
