package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.receive;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;

/** The collector drops nothing that is still wanted, names what it drops, and cannot be stopped. */
class CollectorTest {
  /** Room is rationed past 8 KiB, and no run burns enough to buy any. */
  static final Tariff SCARCE = new Tariff(1L << 40, Tariff.CAPACITY_BYTES_MIN);

  static final String HOG = "param text: String\n@\"hoard\"!(text)";

  /** {@code archive} passes the state to a private contract, which needs room for a copy. */
  private static final String JOURNAL =
      """
      param text: String
      new add, archive, size, entries, keep, out(`rho:io:stdout`) in {
        publish add | publish archive | publish size | entries!(0, text) |
        contract add() = { for (@n, @t <- entries) { entries!(n + 1, t) } } |
        contract archive(@by: Int) = { for (@n, @t <- entries) { keep!(n, t, by) } } |
        contract keep(@n, @t, @by) = { @"copies"!(t) | entries!(n, t) } |
        contract size() = { for (@n, @t <- entries) { entries!(n, t) | out!(n) } }
      }""";

  private World world;

  @ParameterizedTest
  @EnumSource
  void callsWaitForStateThatWaitsForRoom(Edition first) {
    // No rehearsal follows a call through an open name, so the state is out when room runs short.
    startArchiving(
        first,
        JOURNAL.replace("keep!(n, t, by)", "@\"on\"!() | for (<- @\"on\") { keep!(n, t, by) }"));
    if (first == Edition.RULES_4) {
      // Without a caller in its way, the task would keep its place in the contract's queue.
      call("zoe", "size", "");
      world.switchToRules5();
    }
    Stream.of("ann", "bob", "cy").forEach(who -> call(who, "add", ""));
    finish();
    Hash size = call("dee", "size", "");
    finish();

    assertThat(world.outputOf(size)).containsExactly("3");
  }

  @Test
  void onceThatStateIsLostTheyAreDroppedAndTold() {
    startArchiving(
        Edition.RULES_4,
        JOURNAL
            .replace(
                "| entries!(n, t) }",
                "| lose!(n, t, by) } | contract lose(@n, @t, @by) = { entries!(n / by, t) }")
            .replace("keep, ", "keep, lose, "));
    world.switchToRules5();
    Hash waits = call("ann", "add", "");
    assertThat(world.noticesOf(waits)).isEmpty();
    finish();

    assertThat(world.noticesOf(waits)).extracting(Notice::kind).containsExactly(Notice.Kind.DROP);
    assertThat(world.machine.held(World.address("ann"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new a in { a!() | for (<- a) { keep!(n, by) } }",
        "new a in { a!() | for (<- a) { relay!(n, by) } }",
        "keep!(n, by) at now() + 1",
        "once!(n, by)",
        "both!(n, by)"
      })
  void soTheyAreIfItWasPassedOnFromAnInnerBody(String passesOn) {
    startCounting(passesOn);
    call("eve", "add", "0");
    Hash waits = call("ann", "add", "1");
    finish();

    assertThat(world.noticesOf(waits)).extracting(Notice::kind).containsExactly(Notice.Kind.DROP);
    assertThat(world.machine.held(World.address("ann"))).isZero();
  }

  /** Meanwhile the state is in a receive that does not hold its name. */
  @ParameterizedTest
  @CsvSource({"keep, 0", "keep, 1", "relay, 0", "relay, 1", "both, 0", "both, 1"})
  void butOnlyOnceAnAnswerThatItWaitedForHasLostIt(String next, int by) {
    startCounting("for (<- @\"answer\") { %s!(n, by) }".formatted(next));
    call("eve", "add", "" + by);
    Hash waits = call("ann", "size", "");
    call("bob", "watch", "");
    world.settle();
    assertThat(world.noticesOf(waits)).isEmpty();
    Hash answer = world.deploy("oracle", "@\"answer\"!()");
    world.settle();

    assertThat(world.noticesOf(waits)).hasSize(1 - by);
    assertThat(world.outputOf(answer)).hasSize(by);
  }

  @Test
  void aRetirementLeavesNoRecordOfThatWait() {
    startCounting("for (<- @\"answer\") { relay!(n, by) }");
    call("eve", "add", "1");
    call("ann", "add", "1");
    call("owner", "quit", "");
    world.cutAt(world.timeMs + Leftovers.RETIRED_MEMORY_MS);
    world.settle();
    World used = world;
    startCounting("for (<- @\"answer\") { relay!(n, by) }");
    call("owner", "quit", "");
    world.cutAt(world.timeMs + Leftovers.RETIRED_MEMORY_MS);
    world.settle();

    assertThat(used.records).hasSameSizeAs(world.records);
  }

  /** {@code watch} leaves a receive that holds the state's name, and waits on another. */
  private void startCounting(String passesOn) {
    world = new World().restartingAfterEachCut();
    world.deploy(
        "owner",
        """
        new add, size, watch, quit, state, keep, relay, once, both, step, out(`rho:io:stdout`) in {
          publish add | publish size | publish watch | publish quit | state!(0) | step!(1) |
          contract add(@by: Int) = { for (@n: Int <- state) { %s } } |
          contract size() = { for (@n: Int <- state) { state!(n) | out!(n) } } |
          contract watch() = { for (<- @"never") { for (@n: Int <- state) { state!(n) } } } |
          contract quit() = { retire() } |
          contract relay(@n: Int, @by: Int) = { keep!(n, by) } |
          contract keep(@n: Int, @by: Int) = { state!(n + 1 / by) } |
          for (@n: Int, @by: Int <- once) { keep!(n, by) } |
          for (@s: Int <= step & @n: Int, @by: Int <= both) { step!(s) | keep!(n, by) }
        }"""
            .formatted(passesOn));
    world.settle();
  }

  @Test
  void aCallThatWaitsForStateIsToldIfTheProgramRetires() {
    world = new World();
    world.deploy(
        "owner",
        """
        new add, state in {
          publish add | state!(0) | contract add() = { for (@n <- state) { state!(n + 1) } } |
          for (_ <- state) { for (<- @"never") { state!(0) } until 500 else { retire() } }
        }""");
    world.settle();
    Hash waits = call("ann", "add", "");
    world.cutAt(500);

    assertThat(world.noticesOf(waits)).extracting(Notice::kind).containsExactly(Notice.Kind.DROP);
  }

  @Test
  void aTermThatTakesACutsWholeShareToLoadStopsNoOne() {
    world = new World();
    world.deploy("stranger", heavyGarbage());
    world.settle();
    world.cutAt(2_000);
    world.deploy(
        "ann",
        """
        purse wallet
        new x, y in { x!(draw(wallet, 500)) | for (<- y) { for (_ <- x) { Nil } } until 3000 else { Nil } }
        """);
    world.cut();
    assertThat(world.balance("ann.wallet")).isEqualTo(-500);
    for (int cut = 0; cut < 5; cut++) {
      world.cutAt(3_000 + 100 * cut);
    }

    assertThat(world.balance("ann.wallet")).isZero();
    assertThat(world.machine.census().continuations()).isZero();
  }

  /** {@code Nil} is one object, so one that stands beside {@code retire()} stood for all. */
  @Test
  void aFaultInABodyThatEndsInNilRetiresNothing() {
    world = new World();
    world.deploy(
        "owner",
        """
        param text: String
        new quit, ping, ring in {
          publish quit | publish ping | ring!() at 100 | contract ping() = { Nil } |
          contract quit(@n: Int) = { if (n > 0) { emit(n) } | retire() } |
          for (<- ring) { %s if (now() < 0) { emit(0) } }
        }"""
            .formatted("emit(text) | ".repeat(20)),
        new Data.Text("x".repeat(60_000)));
    world.settle();
    world.cutAt(100);
    world.settle();

    assertThat(world.history).flatMap(Progress::notices).hasSize(1);
    assertThat(world.machine.published(World.address("owner"), "ping")).isPresent();
  }

  private void startArchiving(Edition edition, String journal) {
    world = new World(edition, Budget.DEFAULT, SCARCE).restartingAfterEachCut();
    world.deploy("owner", journal, new Data.Text("x".repeat(20_000)));
    world.deploy("hog", HOG, new Data.Text("x".repeat(9_000)));
    world.takingDeposits().settle();
    Hash archive = call("clerk", "archive", "0");
    assertThat(world.progressOf(archive).getLast().phase()).isEqualTo(Progress.Phase.RUNNING);
  }

  private Hash call(String who, String label, String arguments) {
    Hash id = world.deploy(who, "import %s\n%s!(%s)".formatted(label, label, arguments));
    world.cut();
    return id;
  }

  private void finish() {
    for (int cuts = 0; world.machine.carried() > 0; cuts++) {
      assertThat(cuts).isLessThan(500);
      world.cutAt(world.timeMs + 500);
    }
  }

  /** A receive of 4 MB on a name that only a receive with a deadline in a second also has. */
  private static VerifiedProgram heavyGarbage() {
    Expr[] copies = Collections.nCopies(64, slot(3)).toArray(Expr[]::new);
    Proc heavy =
        receive(bind(slot(1), Shape.plain(0)), Linear.of(1), Collections.nCopies(64, 4), Proc.NIL);
    Proc waits =
        let(text("x".repeat(1000)), binder(3), let(apply(Op.LIST, copies), binder(4), heavy));
    Proc keeps =
        new Proc.Receive(
            0,
            List.of(bind(slot(2), Shape.plain(0))),
            false,
            Linear.of(1),
            new Body(List.of(1), Proc.NIL),
            new Proc.Deadline(number(1000), Proc.NIL));
    Proc body = new Proc.New(1, List.of(ChannelType.PLAIN, ChannelType.PLAIN), par(waits, keeps));
    Program program = new Program(Header.PLAIN, Linear.of(11), body, "");
    return Checker.check(ProgramCodec.encode(program)).orThrow();
  }
}
