package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.merge.Merge;
import tollgate.protocol.Import;
import tollgate.state.ServiceStory.Published;

/** Calls that each reserve most of a purse, and give it back, run one in a cut. */
class LongWaitsTest {
  private static final String SHOP = "ends never { method look(pay: Stack) { refund(pay) } }";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published shop = story.deploy("shop", SHOP);

  @Test
  void aCrowdThatLacksItsImportsDoesNotSlowThem() {
    Published never = story.draft("never", SHOP);
    exchange.cut(
        IntStream.range(0, 600)
            .mapToObj(i -> story.block(2 + i % 6, "never.look(draw(wallet, 1))", never))
            .toArray(CheckedCut.Entry[]::new));
    String body = "shop.look(draw(wallet, %d))".formatted(MONEY);
    List<CheckedCut.Entry> calls =
        Stream.generate(() -> story.block(1, body, shop)).limit(30).toList();

    exchange.cutOf(List.of(calls));
    for (CheckedCut.Entry call : calls) {
      assertThat(exchange.fate(call)).as("call %d", calls.indexOf(call)).isEqualTo("EXECUTED");
      exchange.cut();
    }
  }

  @Test
  void theyKeepToTheirHalfOfTheQueue() {
    int purses = 24;
    for (int i = 0; i < purses; i++) {
      exchange.cut(exchange.transfer(i % USERS, USERS + i, 200));
    }
    VerifiedProgram look = story.block(1, "shop.look(draw(wallet, 101))", shop).attached();
    Import wanted = new Import(shop.name(), shop.entry().authorized().id());
    exchange.withoutChecks();

    List<Integer> sizes = new ArrayList<>();
    for (int i = 0; i < purses; i++) {
      int user = USERS + i;
      exchange.cut(
          Stream.generate(
                  () -> exchange.deployFrom(wallet(user), user, look, it -> it.importing(wanted)))
              .limit(Merge.DELAYED_PER_PURSE_MAX)
              .toArray(CheckedCut.Entry[]::new));
      sizes.add(exchange.ledger.delayedCount());
    }
    // Ten purses fill its bytes.
    assertThat(sizes.get(9)).isBetween(Merge.DELAYED_MAX / 2, Merge.DELAYED_MAX);
    assertThat(sizes.subList(10, purses)).containsOnly(sizes.get(9));
  }
}
