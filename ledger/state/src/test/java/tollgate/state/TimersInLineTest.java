package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.machine.Budget;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/** Services' timers keep their times and places among calls that strangers keep waiting. */
class TimersInLineTest {
  private static final String GRIND = "method grind() { %s }\n".formatted(CutSharesTest.HASHING);

  private static final String HEAVY_TIMERS =
      "method arm(ms: Int) { tick() at ms }\nprivate method tick() { %s }\n"
          .formatted(CutSharesTest.HASHING);

  private final Exchange exchange = new Exchange(Budget.DEFAULT).copyingOneCutIn(5);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void aLotIsNotCalledRetiredWhileAnotherServicesTimerMayExtendIt() {
    Published mill = story.deploy("mill", "ends never { %s method ping() { } }".formatted(GRIND));
    Published lot =
        story.deploy(
            "lot",
            """
            ends by 2000000 to owner {
              on start { endAt(1003000) }
              method extend() { endAt(now() + 60000) }
              method bid() { }
            }""");
    Published keeper =
        story.deploy(
            "keeper",
            """
            ends by 2000000 to owner {
              method arm() { try wake() at 1002000 }
              private method wake() { mill.ping(); lot.extend() }
            }""",
            mill,
            lot);
    story.call(0, "keeper.arm()", keeper);
    burst(60, "mill.grind()", mill);
    exchange.nowMs = 1_002_000;
    exchange.cut();

    exchange.nowMs = 1_004_000;
    Entry bid = story.block(1, "lot.bid()", lot);
    exchange.cut(bid);
    exchange.settle();

    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
  }

  @Test
  void aLateBidThatWaitedForLongStillWaitsForTheTimersBeforeTheClose() {
    Published tender =
        story.deploy(
            "tender",
            """
            ends never {
              cell isClosed: Bool
              %s%s
              method open() { close() at 1005001 }
              private method close() { isClosed = true }
              method bid() { require not isClosed else "too late" }
            }"""
                .formatted(GRIND, HEAVY_TIMERS));
    story.call(0, "tender.open()", tender);
    burst(30, "tender.arm(1005000)", tender);
    exchange.settle();
    burst(60, "tender.grind()", tender);

    exchange.nowMs = 1_006_000;
    Entry bid = story.block(1, "tender.bid()", tender);
    exchange.cut(bid);
    exchange.nowMs += 20_000;
    exchange.settle();

    assertThat(exchange.fate(bid)).isEqualTo("FAULTED");
  }

  @Test
  void aFloodOfOneServicesTimersLeavesAnothersTheirTimes() {
    Published hog = story.deploy("hog", "ends never { %s }".formatted(HEAVY_TIMERS));
    Published desk =
        story.deploy(
            "desk",
            "ends never { %s method arm() { ring() at 1005100 }\nprivate method ring() { emit(now()) } }"
                .formatted(GRIND));
    story.call(0, "desk.arm()", desk);
    burst(20, "hog.arm(1005200)", hog);
    exchange.settle();
    exchange.nowMs = 1_004_950;

    burst(100, "desk.grind()", desk);
    IntStream.range(0, 5).forEach(_ -> exchange.cut());
    burst(1, "desk.grind()", desk);
    exchange.runOut();

    assertThat(exchange.receipts.stream().flatMap(it -> it.effects().events().stream()))
        .extracting(it -> it.value())
        .contains("1005100");
  }

  private void burst(int count, String body, Published service) {
    exchange.cutOf(
        List.of(Stream.generate(() -> story.block(2, body, service)).limit(count).toList()));
  }
}
