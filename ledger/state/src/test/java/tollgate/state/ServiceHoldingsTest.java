package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.machine.Budget;
import tollgate.machine.Holding;
import tollgate.state.ServiceStory.Published;

/** A busy cut's changes wait in a journal. The exchange restarts a copy before every cut. */
class ServiceHoldingsTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published pot =
      story.deploy(
          "pot",
          """
          ends never {
            table boxes: (Address, Nat) -> Stack
            method put(n: Nat, pay: Stack) { boxes.put((caller(), n), pay) }
            method drop(n: Nat) { boxes.remove((caller(), n)) }
            method churn(pay: Stack) {
              let ten = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]
              each _ in ten { each _ in ten { boxes.put((caller(), 0), pay.split(1) else ()) } }
            }
          }
          """);

  @Test
  void whatIsHeldForEachPurseIsThatOfARecountThroughBusyAndQuietCuts() {
    Random random = new Random(36);
    for (int cut = 0; cut < 160; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int i = cut < 90 ? 60 : 4; i > 0; i--) {
        String call = random.nextBoolean() ? "pot.put(%d, draw(wallet, 3))" : "pot.drop(%d)";
        entries.add(story.block(random.nextInt(8), call.formatted(random.nextInt(3)), pot));
      }
      if (cut % 45 < 15) {
        entries.add(story.block(1, "pot.churn(draw(wallet, 100))", pot));
      }
      exchange.cutOf(List.of(entries));
      exchange.dryRun(story.block(2, "pot.put(9, draw(wallet, 7))", pot));

      Map<Hash, Long> recounted = exchange.ledger.census().heldByPurse();
      for (int user = 0; user < Exchange.USERS; user++) {
        check(Exchange.main(user).address(), recounted);
        check(Exchange.wallet(user).address(), recounted);
      }
    }
    assertThat(exchange.receipts).allMatch(it -> it.effects().faults().isEmpty());
  }

  private void check(Hash purse, Map<Hash, Long> recounted) {
    long expected = recounted.getOrDefault(purse, 0L);
    List<Holding> holdings = exchange.ledger.holdings(purse, 10);
    assertThat(exchange.ledger.held(purse)).isEqualTo(expected);
    assertThat(holdings.stream().mapToLong(Holding::amount).sum()).isEqualTo(expected);
  }
}
