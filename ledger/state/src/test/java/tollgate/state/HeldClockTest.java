package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

class HeldClockTest {
  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10));
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void aTurnThatAFullLedgerPutOffPassesNoOtherServicesDeadline() {
    Published hoard =
        story.deploy(
            "hoard",
            """
        ends by 9_000_000_000 to owner {
          cell last: Nat
          table notes: Nat -> Nat
          method add() { last += 1; notes.put(last, 0) }
          method free() { endAt(now()) }
        }""");
    Published market =
        story.deploy(
            "market",
            """
        ends never {
          cell result: Nat
          cell bets: Nat
          on start { close() at 1_150_000 }
          private method close() { result = 7 }
          view known(): Nat { return result }
          method bet(guess: Nat) {
            require now() < 1_150_000 else "betting has closed"
            bets += guess
          }
        }""");
    story.deploy(
        "agent",
        """
        ends by 9_000_000 to owner {
          table marks: Nat -> Nat
          cell fuel: Stack = draw(owner, 900)
          private method note() { () }
          on start { try go() at 1_100_000 }
          private method go() { marks.put(1, 1); note() at 8_000_000 from fuel else (); note() at 8_000_001 from fuel else (); market.bet(market.known()) }
        }""",
        market);
    exchange.cutOf(
        List.of(Stream.generate(() -> story.block(2, "hoard.add()", hoard)).limit(512).toList()));
    passUntil(1_200_000);
    story.call(2, "hoard.free()", hoard);
    passUntil(1_300_000);

    assertThat(story.read(market, new Query.Cell("bets"))).isEqualTo("0");
    assertThat(exchange.receipts.stream().flatMap(it -> it.effects().faults().stream()))
        .anyMatch(it -> it.message().contains("betting has closed"));
  }

  private void passUntil(long untilMs) {
    while (exchange.nowMs < untilMs) {
      exchange.nowMs =
          Math.max(exchange.nowMs, Math.min(untilMs, exchange.ledger.nextTimerMs().orElseThrow()));
      exchange.cut();
    }
  }
}
