package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.state.CheckedCut.Entry;

/**
 * A deadline waits for a queued call that does not import its contract. Each cut is also run on a
 * copy that was restored from a snapshot.
 */
@ParameterizedClass
@EnumSource(from = "RULES_8")
class QueuedWaysTest {
  private static final CutLimits SMALL =
      new CutLimits(
          new CutLimits.Size(1024, 256, 8_000_000, 5_000_000, 1_000_000, 1_500_000, 32_000),
          CutLimits.STANDARD.runs(),
          CutLimits.STANDARD.waiting());

  /** More than two cuts take in. */
  private static final int CROWD = 2_250;

  private static final String WAIT =
      "for (@n <- %s) { out!(n) } until now() + 5000 else { out!(0) }";

  private static final String OPEN_ESCROW =
      "new out(`rho:io:stdout`) in { " + WAIT.formatted("@\"confirm\"") + " }";

  private static final String PUBLISHED_ESCROW =
      "new confirm, told, out(`rho:io:stdout`) in { publish confirm | contract confirm(@n: Int) = { told!(n) } | "
          + WAIT.formatted("told")
          + " }";

  private static final String FORWARDER =
      "new %1$s in { publish %1$s | contract %1$s(@n: Int) = { %2$s!(n) } }";

  enum Way {
    OPEN_NAME,
    FORWARDER,
    TWO_FORWARDERS,
    FORWARDER_TO_OPEN_NAME,
    LISTENER_TO_OPEN_NAME,
    LISTENER_TO_IMPORT,
    UPGRADE
  }

  private final Edition rules;
  private final Exchange exchange;

  QueuedWaysTest(Edition rules) {
    this.rules = rules;
    this.exchange =
        new Exchange(rules, Budget.DEFAULT.within(SMALL), Exchange.FUEL, Tariff.DEVELOPMENT);
  }

  @ParameterizedTest
  @EnumSource
  void aDeadlineWaitsForAQueuedCall(Way way) {
    queueBehindACrowd(callsBy(way).apply(1));
    exchange.nowMs += 20_000;
    exchange.runOut();

    assertThat(output()).containsExactly("1");
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesALateOne(Way way) {
    IntFunction<Entry> calls = callsBy(way);
    queueBehindACrowd(calls.apply(1));
    exchange.nowMs += 20_000;
    Entry late = calls.apply(2);
    exchange.cut(late);
    exchange.runOut();

    assertThat(output()).containsExactly("1");
    assertThat(exchange.fate(late)).isEqualTo("EXECUTED");
  }

  @ParameterizedTest
  @EnumSource(names = {"OPEN_NAME", "FORWARDER"})
  void oneThatWasFinalTooLateStillLoses(Way way) {
    IntFunction<Entry> calls = callsBy(way);
    exchange.nowMs += 5_000;
    queueBehindACrowd(calls.apply(1));
    exchange.runOut();

    assertThat(output()).containsExactly("0");
  }

  @Test
  void aLateCallByAForwarderWaitsBehindOneThatImports() {
    Entry escrow = run(exchange.deploy(0, PUBLISHED_ESCROW));
    IntFunction<Entry> forwarded = callsOf(forwarder("pass", escrow, "confirm"), "pass");
    queueBehindACrowd(callsOf(escrow, "confirm").apply(1));
    exchange.nowMs += 20_000;
    exchange.cut(forwarded.apply(2));
    exchange.runOut();

    assertThat(output()).containsExactly("1");
  }

  @Test
  void aDeadlineThatItDoesNotLeadToWentOnOnlyWhileWaysWereSearched() {
    run(exchange.deploy(4, OPEN_ESCROW));
    Entry call = callsBy(Way.FORWARDER).apply(1);
    queueBehindACrowd(call);
    exchange.nowMs += 20_000;
    exchange.cut(exchange.sendTo(2, "@\"confirm\"!(2)"));

    assertThat(exchange.isAnswered(call)).isFalse();
    assertThat(output()).isEqualTo(rules == Edition.RULES_8 ? List.of("0") : List.of());
    exchange.runOut();
    assertThat(output())
        .isEqualTo(rules == Edition.RULES_8 ? List.of("0", "1") : List.of("1", "0"));
  }

  @Test
  void aListenerThatStartsInTheSameCutWaitsToo() {
    Entry escrow = exchange.deploy(0, OPEN_ESCROW);
    Entry call = exchange.deploy(1, "@\"confirm\"!(1)");
    exchange.cutOf(List.of(List.of(escrow), crowdBefore(List.of(call))));
    assertThat(exchange.fate(escrow)).isEqualTo("EXECUTED");
    assertThat(exchange.isAnswered(call)).isFalse();
    exchange.nowMs += 20_000;
    exchange.runOut();

    assertThat(exchange.fate(call)).isEqualTo("EXECUTED");
    assertThat(output()).containsExactly("1");
  }

  @Test
  void soDoesOneForAnEmptyMessage() {
    run(exchange.deploy(0, OPEN_ESCROW.replace("@n <-", "<-").replace("out!(n)", "out!(1)")));
    queueBehindACrowd(exchange.deploy(1, "@\"confirm\"!()"));
    exchange.nowMs += 20_000;
    exchange.runOut();

    assertThat(output()).containsExactly("1");
  }

  /** Loading all eight programs would take almost four million. */
  @Test
  void theSearchesOfOneCutShareARation() {
    String large =
        "new it in { publish it | contract it(@n: Int) = { if (n.toString() == \"TEXT\") { Nil } } }";
    List<Entry> calls =
        IntStream.range(0, Exchange.USERS)
            .mapToObj(i -> run(exchange.deploy(i, large.replace("TEXT", ("" + i).repeat(60_000)))))
            .map(it -> callsOf(it, "it").apply(1))
            .toList();
    long plainTicks = exchange.cutOf(List.of(crowdBefore(List.of()))).workTicks();
    exchange.settle();

    long ticks = exchange.cutOf(List.of(crowdBefore(calls))).workTicks();
    exchange.settle();

    assertThat(ticks - plainTicks).isLessThan(2_000_000);
    assertThat(calls).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  /** Starts an escrow, and gives the call by which a user sends it their number. */
  private IntFunction<Entry> callsBy(Way way) {
    boolean isOpen = way.name().endsWith("OPEN_NAME");
    Entry escrow =
        way == Way.UPGRADE
            ? upgradedToAnEscrow()
            : run(exchange.deploy(0, isOpen ? OPEN_ESCROW : PUBLISHED_ESCROW));
    return switch (way) {
      case OPEN_NAME -> sendsOn("confirm");
      case UPGRADE -> callsOf(escrow, "confirm");
      case FORWARDER -> callsOf(forwarder("pass", escrow, "confirm"), "pass");
      case TWO_FORWARDERS ->
          callsOf(forwarder("again", forwarder("pass", escrow, "confirm"), "pass"), "again");
      case FORWARDER_TO_OPEN_NAME ->
          callsOf(run(exchange.sendTo(3, FORWARDER.formatted("pass", "@\"confirm\""))), "pass");
      case LISTENER_TO_OPEN_NAME -> {
        run(exchange.sendTo(3, "contract @\"pass\"(@n: Int) = { @\"confirm\"!(n) }"));
        yield sendsOn("pass");
      }
      case LISTENER_TO_IMPORT -> {
        String source = "import confirm\ncontract @\"pass\"(@n: Int) = { confirm!(n) }";
        run(exchange.callOf(3, source, escrow, "confirm"));
        yield sendsOn("pass");
      }
    };
  }

  private Entry upgradedToAnEscrow() {
    Entry first =
        run(
            exchange.deploy(
                0,
                "new confirm in { publish confirm | upgradable<20> contract confirm(@n) = { Nil } }"));
    String upgrade =
        "import confirm\nnew told, out(`rho:io:stdout`) in { upgrade contract confirm(@n) = { told!(n) } | "
            + WAIT.formatted("told")
            + " }";
    run(exchange.callOf(0, upgrade, first, "confirm"));
    return first;
  }

  private Entry forwarder(String own, Entry callee, String label) {
    String source = "import " + label + "\n" + FORWARDER.formatted(own, label);
    return run(exchange.callOf(3, source, callee, label));
  }

  private IntFunction<Entry> callsOf(Entry callee, String label) {
    return user ->
        exchange.callOf(user, "import %1$s\n%1$s!(%2$d)".formatted(label, user), callee, label);
  }

  private IntFunction<Entry> sendsOn(String name) {
    return user -> exchange.sendTo(user, "@\"%s\"!(%d)".formatted(name, user));
  }

  private Entry run(Entry entry) {
    exchange.cut(entry);
    assertThat(exchange.fate(entry)).isEqualTo("EXECUTED");
    return entry;
  }

  /** For a call of user 1. */
  private void queueBehindACrowd(Entry call) {
    exchange.cutOf(List.of(crowdBefore(List.of(call))));
    assertThat(exchange.isAnswered(call)).isFalse();
  }

  private List<Entry> crowdBefore(List<Entry> calls) {
    Stream<Entry> crowd = IntStream.range(0, CROWD).mapToObj(_ -> exchange.deploy(1, "Nil"));
    return Stream.concat(crowd, calls.stream()).toList();
  }

  private List<String> output() {
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().output().stream())
        .map(String::valueOf)
        .distinct()
        .toList();
  }
}
