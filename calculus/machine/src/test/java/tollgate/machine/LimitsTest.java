package tollgate.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.value.Fault;

/** The machine's ceilings, at their edges. */
class LimitsTest {
  private static final int PADDING_BYTES = 50_000;

  @ParameterizedTest
  @ValueSource(strings = {"i", "x.slice(0, 248)", "x.slice(i, 32000)", "[i] ++ items", "items"})
  void aCutStoresLittleHoweverWideTheMessages(String field) {
    World world = new World();
    Hash id = parkWideMessages(field, world);
    do {
      long before = world.storedBytes();
      world.cut();
      assertThat(world.storedBytes() - before).isLessThanOrEqualTo(2 << 20);
    } while (world.machine.carried() > 0);
    assertThat(world.noticesOf(id)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"i", "x.slice(0, 248)", "x.slice(i, 32000)", "items.slice(i, 3000)"})
  void aTokenStoresAtMostOneChunk(String field) {
    World world = new World().recounting(false);
    parkWideMessages(field, world);
    world.settle();
    assertThat(world.storedBytes() / world.machine.totals().spent())
        .isLessThanOrEqualTo(Steps.BULK_CHUNK_BYTES);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/pages-cost-more.md", withExceptions = AssertionError.class)
  void soItDoesWithCopiesOfOneLargeValue() {
    aTokenStoresAtMostOneChunk("items");
  }

  private static Hash parkWideMessages(String field, World world) {
    String source =
        """
        param x: ByteArray, items: List
        new loop in { contract loop(@i) = { if (i > 0) { @"d"!(%s) | loop!(i - 1) } } | loop!(40) }
        """
            .formatted(String.join(", ", Collections.nCopies(Limits.ARITY_MAX, field)));
    Data items = new Data.ListOf(Collections.nCopies(3_000, new Data.Int(Long.MIN_VALUE)));
    return world.deploy("a", source, new Data.Blob(Bytes.wrap(new byte[32_760])), items);
  }

  @Test
  void aTermHoldsQuotesOfOnlySoMuchCodeAndItsContractGoesOn() {
    World world = new World().restartingAfterEachCut();
    world.deploy(
        "club",
        """
        new enter, members, o(`rho:io:stdout`) in {
          publish enter | members!([]) |
          contract enter(who) = {
            for (@all: List <- members) {
              try { members!(all ++ [*who]) | o!(all.length() + 1) } else { members!(all) | o!("full") }
            }
          }
        }
        """);
    world.settle();
    List<String> answers = new ArrayList<>();
    for (String padding : List.of("a", "b", "c", "a", "")) {
      Hash id =
          world.deploy("guest", withPadding("new me in { enter!({ me!() }) }", "enter", padding));
      world.settle();
      answers.addAll(world.outputOf(id));
    }
    assertThat(answers).containsExactly("1", "2", "\"full\"", "3", "4");
  }

  @Test
  void aListHoldsTheNamesOfAnyProgramsAndACallLoadsFewOfThem() {
    World world = new World().restartingAfterEachCut().recounting(false);
    world.deploy(
        "board",
        """
        new subscribe, tell, each, all, o(`rho:io:stdout`) in {
          publish subscribe | publish tell | all!([]) |
          contract subscribe(who) = { for (@names <- all) { all!(names ++ [*who]) } } |
          contract tell(@n: Nat) = { for (@names <<- all) { each!(n, names) } } |
          contract each(@i, @names) = { if (i > 0) { @{names.nth(i - 1)}!() | each!(i - 1, names) } }
        }
        """);
    world.settle();
    String call = "new me in { subscribe!(*me) | for (<- me) { emit(1) } }";
    for (char padding = 'a'; padding <= 'z'; padding++) {
      Hash id = world.deploy("guest", withPadding(call, "subscribe", String.valueOf(padding)));
      do {
        assertThat(world.cut().ticks()).isLessThan(5_000_000);
      } while (world.machine.carried() > 0);
      assertThat(world.noticesOf(id)).isEmpty();
    }

    Hash teller = world.deploy("board", "import tell\ntell!(26)");
    world.settle();
    assertThat(world.progressOf(teller)).flatMap(Progress::events).hasSize(26);
  }

  @Test
  void aCallLoadsFewOfTheProgramsWhoseNamesLieBesideItsEntry() {
    World world = new World();
    world.deploy(
        "book",
        """
        new put, entries in {
          publish put | contract put(@key: String, who) = { entries!(key, *who) }
        }
        """);
    world.settle();
    for (char key = 'a'; key <= 'l'; key++) {
      String call = "new me in { put!(\"%s\", *me) }".formatted(key);
      world.deploy("guest", withPadding(call, "put", String.valueOf(key)));
      world.settle();
    }
    world.deploy("guest", withPadding("new me in { put!(\"z\", *me) }", "put", ""));
    long oneProgram = 8L * PADDING_BYTES;
    assertThat(world.cut().ticks()).isLessThan(3 * oneProgram);
  }

  private static String withPadding(String call, String imported, String padding) {
    return "import %s\n%s | if (now() < 0) { emit(\"%s\") }"
        .formatted(imported, call, padding.repeat(PADDING_BYTES));
  }

  @Test
  void anActivationPastTheWorkLimitFaultsAndTryDoesNotCatchIt() {
    // A comparison of these takes 8,192 ticks, and its steps a few more.
    Data text = new Data.Text("x".repeat(Limits.VALUE_BYTES_MAX - Limits.NODE_BYTES));
    int fits = (int) (Worker.ACTIVATION_TICKS_MAX / Limits.ITEMS_MAX) - 1;
    String source = "param x\nnew o(`rho:io:stdout`) in { try { o!(1) %s } else { o!(2) } }";
    World world = new World();
    Hash under = world.deploy("a", source.formatted("| if (x == x) Nil".repeat(fits)), text);
    Hash over = world.deploy("a", source.formatted("| if (x == x) Nil".repeat(fits + 1)), text);
    world.settle();

    assertThat(world.outputOf(under)).containsExactly("1");
    assertThat(world.outputOf(over)).isEmpty();
    assertThat(world.noticesOf(over))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.WORK_LIMIT);
  }

  @Test
  void oneActivationMakesOnlySoManyLongTexts() {
    Data text = new Data.Text("x".repeat(Limits.VALUE_BYTES_MAX - Limits.NODE_BYTES));
    int fits = Activation.MADE_BYTES_MAX / Limits.VALUE_BYTES_MAX;
    String copy = "| @1!(x.toUtf8Bytes())";
    World world = new World();
    Hash under = world.deploy("a", "param x\nNil" + copy.repeat(fits), text);
    Hash over = world.deploy("a", "param x\nNil" + copy.repeat(fits + 1), text);
    world.settle();

    assertThat(world.noticesOf(under)).isEmpty();
    assertThat(world.noticesOf(over))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.SIZE_LIMIT);
  }

  @Test
  void longOutputIsSpreadOverCutsAndNoneIsLost() {
    int lines = 48;
    String text = "x".repeat(60_000);
    String source = "param x\nnew o(`rho:io:stdout`) in { Nil" + "| o!(x)".repeat(lines) + "}";
    World world = new World();
    Hash id = world.deploy("a", source, new Data.Text(text));
    world.settle();

    assertThat(world.outputOf(id)).hasSize(lines).containsOnly('"' + text + '"');
    assertThat(world.progressOf(id)).allMatch(cut -> cut.output().size() <= 8);
  }

  @Test
  void noticesPastTheLimitAreLeftOutButEveryTokenGoesHome() {
    World world = new World();
    world.deploy("host", "new door in { publish door | contract door(@1, @s: Stack) = { Nil } }");
    world.cut();
    String calls = "| door!(2, join((), ()))".repeat(Report.NOTICES_MAX + 1);
    Hash caller = world.deploy("caller", "import door\nNil" + calls);
    world.cut();
    assertThat(world.noticesOf(caller)).hasSize(Report.NOTICES_MAX + 1);
    assertThat(world.noticesOf(caller).getLast().detail()).startsWith("1 more");
    assertThat(world.machine.held(World.address("caller"))).isZero();
  }

  /**
   * A frame's size depends on how its method was compiled, so each case has a JVM of its own. The
   * second has the largest frames, and a thread has 1,024 KiB.
   */
  @ParameterizedTest
  @CsvSource({"512, -Xint", "768, -XX:TieredStopAtLevel=3 -Xbatch -XX:CompileThresholdScaling=0.1"})
  void theDeepestProgramRunsOnTheDeepestValueWithinASmallStack(String stackKib, String options)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options.split(" ", -1)));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), getClass().getName(), stackKib));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) throws Exception {
    for (int round = 0; round < 2; round++) {
      runTheDeepest(Long.parseLong(args[0]) << 10);
    }
  }

  private static void runTheDeepest(long stackBytes) throws Exception {
    Data deep = Data.NIL;
    for (int depth = 1; depth < Limits.VALUE_DEPTH_MAX; depth++) {
      deep = new Data.MapOf(List.of(new Data.Entry(deep, Data.NIL)));
    }
    Expr text = new Expr.Apply(0, Op.TO_TEXT, List.of(new Expr.Const(deep)));
    Proc nestedTries = sendOnOpenName(new Expr.Const(deep), text);
    for (int depth = 4; depth < Limits.NESTING_MAX; depth++) {
      nestedTries = new Proc.Try(0, nestedTries, Proc.NIL);
      text = new Expr.Apply(0, Op.TO_TEXT, List.of(text));
    }
    Expr name = new Expr.Const(deep);
    List<Proc> bodies =
        List.of(
            nestedTries,
            sendOnOpenName(name, text),
            sendOnOpenName(name, deepestMatch(deep, Patterns.UNORDERED_DEPTH_MAX)),
            sendOnOpenName(name, deepestMatch(deep, Patterns.UNORDERED_DEPTH_MAX + 1)),
            sendOnOpenName(name, deepestMatch(deep, Limits.NESTING_MAX - 4)));

    World world = new World().restartingAfterEachCut();
    for (Proc body : bodies) {
      Program program = new Program(Header.PLAIN, Linear.of(10_000), body, "");
      world.deploy("a", (VerifiedProgram) Checker.check(ProgramCodec.encode(program)));
    }
    FutureTask<Integer> run = new FutureTask<>(world::settle);
    Thread.ofPlatform().stackSize(stackBytes).start(run);
    run.get();
    assertThat(world.machine.census().messages()).isEqualTo(3);
    assertThat(world.history)
        .flatMap(Progress::notices)
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.SIZE_LIMIT, Fault.Reason.SIZE_LIMIT);
  }

  /** So many process patterns, around list rests down to the limit on nesting. */
  private static Expr deepestMatch(Data member, int processLevels) {
    Pattern pattern = Pattern.WILDCARD;
    for (int level = Limits.NESTING_MAX - 4; level > 0; level--) {
      pattern =
          level > processLevels
              ? new Pattern.Compound(Pattern.Form.LIST, List.of(), pattern)
              : new Pattern.Compound(Pattern.Form.PAR, List.of(pattern), Pattern.WILDCARD);
    }
    return new Expr.Matches(0, new Expr.Const(new Data.ListOf(member.children())), pattern);
  }

  private static Proc sendOnOpenName(Expr name, Expr argument) {
    return new Proc.Send(0, name, Shape.plain(2), List.of(name, argument));
  }
}
