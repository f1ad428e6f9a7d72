package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * A call accepted before a deadline is served before it, one accepted after it is served after, and
 * no one else's work postpones either without bound.
 */
class DeadlineTest {
  private static final long DEADLINE_MS = 5_000;
  private static final String IN_TIME = "\"in time\"";
  private static final String TOO_LATE = "\"too late\"";

  /** It obeys {@code confirm!(1)}, and ignores any other call. */
  private static final String ESCROW =
      """
      new out(`rho:io:stdout`), confirm, delivered, verdict in {
        publish confirm |
        contract confirm(@key: Int) = { if (key == 1) { delivered!() } } |
        %s
      }
      """;

  private static final String UNTIL =
      "for (<- delivered) { out!(\"in time\") } until 5000 else { out!(\"too late\") }";

  private static final String TIMER =
      """
      verdict!("too late") at 5000 | for (<- delivered) { verdict!("in time") } |
      for (@first <- verdict) { out!(first) }
      """;

  /** It passes a call on, after as long a loop as its caller pays for. */
  private static final String AGENT =
      """
      import confirm
      new forward, spin in {
        publish forward |
        contract forward(@key: Int, @turns: Nat) = { spin!(key, turns) } |
        contract spin(@key, @i) = { if (i > 0) { spin!(key, i - 1) } else { confirm!(key) } }
      }
      """;

  private static final String SLOW_CALL =
      """
      param n: Nat
      import confirm
      new loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { confirm!(1) } } | loop!(n) }
      """;

  private static final String BUSY =
      "param n: Nat\nnew loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } } | loop!(n) }";

  private static final String TIMERS =
      """
      param n: Nat, when: Int
      new loop, c in {
        contract c() = { Nil } |
        contract loop(@i) = { if (i > 0) { c!() at when | loop!(i - 1) } } | loop!(n)
      }
      """;

  private final World world = new World();

  @ParameterizedTest
  @ValueSource(strings = {UNTIL, TIMER})
  void aCallGetsPastJunkCallsAndAJamInTheLastCutBeforeTheDeadline(String deadline) {
    open(deadline);
    world.timeMs = DEADLINE_MS - 100;
    jam(50);
    for (int nag = 0; nag < 3; nag++) {
      world.deploy("shipper", "import confirm\nNil" + " | confirm!(0)".repeat(600));
    }
    IntStream.range(0, 8).forEach(_ -> world.cut());
    Hash call = world.deploy("consignee", "import confirm\nconfirm!(1)");
    world.cutAt(DEADLINE_MS - 1);

    assertThat(verdictWithin(1_000)).isEqualTo(IN_TIME);
    assertThat(world.outputOf(call)).containsExactly(IN_TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNTIL, TIMER})
  void aCallThatACrowdedCutHadNoTimeForStillComesFirstThroughASecondContract(String deadline) {
    open(deadline);
    IntStream.range(0, 300)
        .forEach(i -> world.deploy("junk " + i, "import forward\nforward!(0, 2000)"));
    Hash call = world.deploy("consignee", "import forward\nforward!(1, 200)");
    world.cutAt(DEADLINE_MS - 1);
    assertThat(world.outputOf(call)).isEmpty();

    assertThat(verdictWithin(2 * Precedence.PATIENCE_MS)).isEqualTo(IN_TIME);
  }

  @Test
  void aCallThatIsStillInItsOwnCodeHoldsTheDeadline() {
    open(UNTIL);
    jam(300);
    String source =
        """
        import confirm
        new loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { confirm!(1) } } | loop!(300) }
        """;
    Hash call = world.deploy("consignee", source);
    world.cutAt(DEADLINE_MS - 1);
    assertThat(world.outputOf(call)).isEmpty();

    assertThat(verdictWithin(3_000)).isEqualTo(IN_TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNTIL, TIMER})
  void soDoesALongOneThatImportsTheContract(String deadline) {
    open(deadline);
    world.restartingAfterEachCut();
    world.deploy("consignee", SLOW_CALL, new Data.Int(100_000));
    world.cutAt(DEADLINE_MS - 1);
    assertThat(verdictWithin(Precedence.PATIENCE_MS)).isEqualTo(IN_TIME);
  }

  @Test
  void andOneThatImportsWhatHasBeenUpgraded() {
    world.deploy(
        "shipper",
        """
        new confirm, delivered in {
          publish confirm | upgradable<20> contract confirm(@key: Int) keeps delivered = { Nil }
        }""");
    world.cut();
    world.deploy(
        "shipper",
        """
        import confirm
        new out(`rho:io:stdout`), delivered in {
          upgrade contract confirm(@key) keeps unused = { delivered!() } | %s
        }"""
            .formatted(UNTIL));
    world.cut();
    world.deploy("consignee", SLOW_CALL, new Data.Int(100_000));
    world.cutAt(DEADLINE_MS - 1);
    assertThat(verdictWithin(Precedence.PATIENCE_MS)).isEqualTo(IN_TIME);
  }

  @Test
  void aRunThatHasEndedHoldsNoneOfThatPublishersTimers() {
    world.deploy(
        "shipper",
        "new confirm in { publish confirm | upgradable<20> contract confirm(@key: Int) = { Nil } }");
    world.cut();
    world.deploy("consignee", SLOW_CALL, new Data.Int(100_000));
    world.settle();
    Hash timer = world.deploy("shipper", "new out(`rho:io:stdout`) in { out!(1) at now() + 50 }");
    world.cut();
    world.cutAt(world.timeMs + 50);

    assertThat(world.outputOf(timer)).containsExactly("1");
  }

  @Test
  void butOnlyForAWhileAfterItWasAccepted() {
    open(UNTIL);
    world.deploy("vandal", SLOW_CALL, new Data.Int(1 << 24));
    world.cutAt(1_000);
    world.cutAt(1_000 + Precedence.PATIENCE_MS - 1);
    assertThat(verdicts()).isEmpty();
    world.cutAt(1_000 + Precedence.PATIENCE_MS);
    assertThat(verdicts()).containsExactly(TOO_LATE);
  }

  /** What the promise would be without its limit. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/deadline-beats-endless-call.md",
      withExceptions = AssertionError.class)
  void aCallThatWasAcceptedInTimeComesFirstHoweverLongItTakes() {
    open(UNTIL);
    world.deploy("consignee", SLOW_CALL, new Data.Int(100_000));
    world.cutAt(1_000);
    world.cutAt(1_000 + Precedence.PATIENCE_MS);
    world.settle();
    assertThat(verdicts()).containsExactly(IN_TIME);
  }

  @Test
  void andItHoldsUpNoLaterCaller() {
    open(UNTIL);
    world.deploy("vandal", SLOW_CALL, new Data.Int(1 << 24));
    world.cutAt(DEADLINE_MS - 1);
    Hash late = world.deploy("consignee", "import confirm\nconfirm!(1)");
    world.cutAt(DEADLINE_MS);
    assertThat(verdicts()).containsExactly(TOO_LATE);
    assertThat(world.progressOf(late).getLast().phase()).isEqualTo(Progress.Phase.DONE);
  }

  @Test
  void aLongRunThatHasEndedOrCameLateHoldsNoDeadline() {
    open(UNTIL);
    world.deploy("early", SLOW_CALL.replace("confirm!(1)", "confirm!(0)"), new Data.Int(100_000));
    assertThat(world.settle()).isGreaterThan(1);
    world.deploy("late", SLOW_CALL, new Data.Int(1 << 24));
    world.cutAt(DEADLINE_MS);
    assertThat(verdicts()).containsExactly(TOO_LATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNTIL, TIMER})
  void aLateCallComesSecondThoughTheTimersAreFarBehind(String deadline) {
    open(deadline);
    IntStream.range(0, 200).forEach(i -> timers("flooder " + i, 20, DEADLINE_MS + i % 2 * 2L - 1));
    world.settle();
    world.deploy("consignee", "import confirm\nconfirm!(1)");
    world.cutAt(DEADLINE_MS + 1);

    assertThat(world.machine.census().timers()).isGreaterThan(2_000);
    assertThat(verdicts()).containsExactly(TOO_LATE);
  }

  @Test
  void aLateMessageOnAnOpenNameComesSecondToo() {
    world.deploy(
        "shipper",
        "new out(`rho:io:stdout`) in { " + UNTIL.replace("delivered", "@\"done\"") + " }");
    IntStream.range(0, 200).forEach(i -> timers("flooder " + i, 20, DEADLINE_MS + i % 2 * 2L - 1));
    world.settle();
    world.deploy("consignee", "@\"done\"!()");
    world.cutAt(DEADLINE_MS + 1);

    assertThat(verdicts()).containsExactly(TOO_LATE);
    assertThat(world.machine.census().messages()).isOne();
  }

  @Test
  void aLongCallHoldsTheDeadlineButOnlyForAWhile() {
    String source =
        """
        new out(`rho:io:stdout`), work, spin, delivered in {
          publish work | contract work(@n: Nat) = { spin!(n) } |
          contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { delivered!() } } | %s
        }
        """
            .formatted(UNTIL);
    for (int turns : List.of(50_000, 500_000_000)) {
      World alone = new World();
      alone.deploy("host", source);
      alone.cut();
      alone.deploy("caller", "import work\nwork!(" + turns + ")");
      alone.cutAt(DEADLINE_MS - 1);
      while (verdicts(alone).isEmpty()) {
        alone.cutAt(alone.timeMs + 500);
      }
      assertThat(verdicts(alone)).containsExactly(turns == 50_000 ? IN_TIME : TOO_LATE);
      assertThat(alone.timeMs).isLessThan(DEADLINE_MS + Precedence.PATIENCE_MS + 1_000);
    }
  }

  @Test
  void anEndlessCallInASecondContractDelaysOthersOnlyForAWhile() {
    world.deploy("shipper", ESCROW.formatted(UNTIL.replace("5000", "20000")));
    world.cut();
    world.deploy("agent", AGENT);
    world.cut();
    world.deploy("vandal", "import forward\nforward!(0, 500000000)");
    world.cut();
    world.deploy("consignee", "import forward\nforward!(1, 0)");
    while (verdicts().isEmpty()) {
      world.cutAt(world.timeMs + 500);
    }
    assertThat(verdicts()).containsExactly(IN_TIME);
    assertThat(world.timeMs).isLessThan(Precedence.PATIENCE_MS + 2_000);
  }

  @Test
  void norCanItMakeThemMissADeadline() {
    open(UNTIL);
    world.timeMs = DEADLINE_MS - 100;
    world.deploy("vandal", "import forward\nforward!(0, 500000000)");
    world.cut();
    world.deploy("consignee", "import forward\nforward!(1, 0)");
    world.cut();
    assertThat(verdicts()).isEmpty();
    assertThat(verdictWithin(100)).isEqualTo(IN_TIME);
  }

  /**
   * Long runs borrow the timers' bucket, and each of these steps overruns a millisecond's worth.
   */
  @Test
  void aTimerForThePastFiresInTheNextCutBesideALongRun() {
    String prints =
        """
        param text: String
        new loop, out(`rho:io:stdout`) in {
          contract loop(@i) = { if (i > 0) { out!(text) | loop!(i - 1) } } | loop!(100000)
        }""";
    world.recounting(false).deploy("hog", prints, new Data.Text("x".repeat(60_000)));
    for (int cut = 0; cut < 100; cut++) {
      Hash timer = world.deploy("ann", "new out(`rho:io:stdout`) in { out!(1) at 0 }");
      world.cutAt(world.timeMs + 3);
      world.cutAt(world.timeMs + 3);
      assertThat(world.outputOf(timer)).as("timer %d", cut).containsExactly("1");
    }
  }

  @Test
  void aJamDoesNotPostponeADeadline() {
    open(UNTIL);
    jam(200);
    while (world.timeMs < DEADLINE_MS - 100) {
      world.cutAt(world.timeMs + 100);
    }
    world.timeMs = DEADLINE_MS - 10;
    assertThat(verdictWithin(200)).isEqualTo(TOO_LATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shipper", "flooder"})
  void oneProgramsTimersDoNotPostponeAnothersDeadlineWhoeverSignedThem(String signer) {
    open(UNTIL);
    timers(signer, 10_000, DEADLINE_MS - 1);
    world.settle();
    world.timeMs = DEADLINE_MS - 10;

    assertThat(verdictWithin(100)).isEqualTo(TOO_LATE);
    assertThat(world.machine.census().timers()).isGreaterThan(5_000);
  }

  @Test
  void norDoOneSignersManyPrograms() {
    open(UNTIL);
    for (int cut = 0; cut < 100; cut++) {
      IntStream.range(0, 50).forEach(_ -> timers("flooder", 1, DEADLINE_MS - 1));
      world.cut();
    }
    world.settle();
    world.timeMs = DEADLINE_MS - 10;

    assertThat(verdictWithin(100)).isEqualTo(TOO_LATE);
    assertThat(world.machine.census().timers()).isGreaterThan(2_000);
  }

  @Test
  void norDoThoseOfManySigners() {
    open(UNTIL);
    IntStream.range(0, 1_000).forEach(i -> timers("flooder " + i, 5, DEADLINE_MS - 1));
    world.settle();
    world.timeMs = DEADLINE_MS - 10;

    assertThat(verdictWithin(20)).isEqualTo(TOO_LATE);
    assertThat(world.machine.census().timers()).isGreaterThan(4_000);
  }

  @Test
  void aCallerWhoWaitsBehindAFloodOfTimersDoesNotHoldOthersDeadlines() {
    open(UNTIL);
    String source = TIMERS.replace("contract c() =", "publish c | contract c() =");
    world.deploy("flooder", source, new Data.Int(20_000), new Data.Int(DEADLINE_MS - 20));
    world.settle();
    world.deploy("flooder", "import c\nc!()");
    world.cutAt(DEADLINE_MS - 10);

    assertThat(verdictWithin(200)).isEqualTo(TOO_LATE);
    assertThat(world.machine.census().timers()).isGreaterThan(10_000);
  }

  private void open(String deadline) {
    world.deploy("shipper", ESCROW.formatted(deadline));
    world.cut();
    world.deploy("agent", AGENT);
    world.cut();
  }

  private void jam(int payers) {
    IntStream.range(0, payers).forEach(i -> world.deploy("hog " + i, BUSY, new Data.Int(1 << 24)));
  }

  private void timers(String signer, int count, long dueMs) {
    world.deploy(signer, TIMERS, new Data.Int(count), new Data.Int(dueMs));
  }

  /** Runs cuts until the escrow has decided, which it must so soon after its deadline. */
  private String verdictWithin(long lateMs) {
    while (verdicts().isEmpty() && world.timeMs < DEADLINE_MS + lateMs) {
      world.cutAt(world.timeMs + Math.max(10, lateMs / 100));
    }
    assertThat(verdicts()).hasSize(1);
    return verdicts().getFirst();
  }

  private List<String> verdicts() {
    return verdicts(world);
  }

  private static List<String> verdicts(World world) {
    return world.history.stream().flatMap(each -> each.output().stream()).toList();
  }
}
