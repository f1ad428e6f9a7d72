package tollgate.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/** Under the standard limits, nothing that waits for free keeps a line from moving. */
class QueueDrainsTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT).copyingOneCutIn(13);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void runsGoOnThoughLookingAtTheCallBehindThemFillsEachCut() {
    List<Published> vast =
        many(
            18,
            i ->
                story.deployPlain(
                    "vast" + i,
                    "new vast%d in { publish vast%1$d | contract vast%1$d(@s: String) = { if (s == \"%s\") { retire() } } }"
                        .formatted(i, "x".repeat(60_000))));
    String loop =
        "@\"gate\"!(1) | for (_ <- @\"gate\") { new go in { go!(2000) | contract go(@n) = { if (n > 0) { go!(n - 1) } } } }";
    String sends =
        String.join("", many(18, "import vast%1$d from \"vast%1$d.rho\"\n"::formatted))
            + String.join(" | ", many(18, "vast%d!(\"\")"::formatted));
    Entry call = story.entry(2, sends, vast.toArray(Published[]::new));

    exchange.cutOf(List.of(many(60, _ -> exchange.deploy(1, loop))));
    exchange.cut(call);
    IntStream.range(0, 100).forEach(_ -> exchange.cut());

    assertThat(exchange.fate(call)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.sizes().running()).isZero();
  }

  /** Each call imports 7 services of 60 KB, and none of those that the call before it does. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2 * Exchange.MONEY})
  void callsThatTakeTurnsAtVastImportsHoldNoLineForLong(long amount) {
    Published desk =
        story.deploy("desk", "ends never { method pay(s: Stack) { deposit(s, owner) } }");
    String members =
        "ends never { method ping() { }\nview text(): String<60000> { return \"%s\" } }"
            .formatted("x".repeat(60_000));
    List<Published> vast = many(21, i -> story.deploy("vast" + i, members));
    List<Entry> calls =
        many(
            90,
            i -> {
              List<Published> imports = new ArrayList<>(vast.subList(i % 3 * 7, i % 3 * 7 + 7));
              String pings =
                  imports.stream().map(it -> it.label() + ".ping()\n").collect(joining());
              imports.add(desk);
              return story.block(
                  1,
                  pings + "desk.pay(draw(wallet, %d))".formatted(amount),
                  imports.toArray(Published[]::new));
            });
    exchange.cutOf(List.of(calls));
    Entry honest = story.block(2, "desk.pay(draw(wallet, 1))", desk);
    exchange.cut(honest);

    IntStream.range(0, 25).forEach(_ -> exchange.cut());

    assertThat(exchange.fate(honest)).isEqualTo("EXECUTED");
    exchange.settle();
    assertThat(calls)
        .extracting(exchange::fate)
        .containsOnly(amount == 1 ? "EXECUTED" : "short-of-funds");
  }

  @Test
  void aVastCallThatIsShutOutOfItsLineDoesNotWaitWithoutBound() {
    CutLimits standard = CutLimits.STANDARD;
    CutLimits.Waiting waiting = new CutLimits.Waiting(4096, 256, 1, 384, 128);
    Exchange small =
        new Exchange(
            Budget.DEFAULT.within(new CutLimits(standard.size(), standard.runs(), waiting)));
    ServiceStory tale = new ServiceStory(small);
    Published mill =
        tale.deploy(
            "mill", "ends never { method grind() { %s } }".formatted(CutSharesTest.HASHING));
    Published desk = tale.deploy("desk", "ends never { method ping() { } }");
    small.cutOf(List.of(many(120, _ -> tale.block(1, "mill.grind()", mill))));
    Entry vast = tale.block(2, "desk.ping()\nmill.grind()", desk, mill);
    small.cut(vast);
    for (int i = 0; i < 4; i++) {
      small.nowMs += 10_000;
      small.cut();
    }

    assertThat(small.fate(vast)).isEqualTo("queue-full");
  }

  /** Doors turn such an entry away, but add up the work of all that a liar's block brings. */
  @Test
  void aNegativeNumberInPlaceOfAListDeclaresNoWork() {
    Entry call =
        story.entry(
            1,
            "param rows: List<Int, 100>\natomic { for row in rows { require row > 0 } }",
            List.of(new Data.Int(-1_000_000)));
    Intent intent = call.authorized().deployment().intent();

    assertThat(Call.workOf(intent, call.attached())).isZero();
    assertThat(Call.boundOf(intent, call.attached())).isZero();
  }

  /** Each imports two services of 60 KB, and assumes a method that the desk does not have. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/free-calls-hold-any-service.md",
      withExceptions = AssertionError.class)
  void norDoCallsOfAWrongTypeThatImportALittleLess() {
    Published desk = story.deploy("desk", "ends never { method pay() { } }");
    Entry honest = story.block(2, "desk.pay()", desk);
    String members =
        "ends never { method ping() { }\nview text(): String<60000> { return \"%s\" } }"
            .formatted("x".repeat(60_000));
    List<Published> large = many(32, i -> story.deploy("large" + i, members));
    story.describe(desk, "ends never { method other() { } }");
    exchange.cutOf(
        List.of(
            many(
                320,
                i -> {
                  Published one = large.get(2 * i % 32);
                  Published two = large.get(2 * i % 32 + 1);
                  String body =
                      "%s.ping()\n%s.ping()\ndesk.other()".formatted(one.label(), two.label());
                  return story.block(1, body, one, two, desk);
                })));
    exchange.cut(honest);

    IntStream.range(0, 10).forEach(_ -> exchange.cut());

    assertThat(exchange.fate(honest)).isEqualTo("EXECUTED");
  }

  @Test
  void aRefusalListsFewOfTheNamesThatItMeantToPublish() {
    String source =
        "purse w\nnew %s in { %s | deposit(draw(w, 5000), payer) }"
            .formatted(
                String.join(", ", many(64, i -> "n" + i)),
                String.join(" | ", many(64, i -> "publish n" + i)));
    Entry overdrawn = exchange.deploy(1, source);

    exchange.cut(overdrawn);

    assertThat(exchange.fate(overdrawn)).isEqualTo("short-of-funds");
    assertThat(exchange.answer(overdrawn).effects().names()).hasSize(4);
  }

  @Test
  void aCutTellsTheWorkThatWaitsInEachLongLine() {
    Published mill =
        story.deploy(
            "mill", "ends never { method grind() { %s } }".formatted(CutSharesTest.HASHING));

    QueueLoad load =
        exchange.cutOf(List.of(many(60, _ -> story.block(1, "mill.grind()", mill)))).queue();

    assertThat(load.ticks()).isGreaterThan(QueueLoad.LONG_LINE_TICKS);
    assertThat(load.ticksByLine())
        .containsOnly(entry(mill.entry().authorized().id(), load.ticks()));
    exchange.settle();
    assertThat(exchange.cut().queue()).isEqualTo(QueueLoad.NONE);
  }

  private static <T> List<T> many(int count, IntFunction<T> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }
}
