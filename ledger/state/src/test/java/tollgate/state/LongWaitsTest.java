package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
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
  private static final int PURSES = 24;

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published shop = story.deploy("shop", SHOP);

  @Test
  void aCrowdThatLacksItsImportsDoesNotSlowThem() {
    assertOneRunsInEachCut(callsBesideACrowd(shop));
  }

  @Test
  void norDoesItSlowThoseWhoseOwnImportCameLate() {
    Published late = story.draft("late", SHOP);
    List<CheckedCut.Entry> calls = callsBesideACrowd(late);
    exchange.cut(late.entry());
    exchange.cut();

    assertOneRunsInEachCut(calls);
  }

  @Test
  void theyKeepToTheirHalfOfTheQueue() {
    List<Integer> sizes = sizesAsPursesCall(_ -> shop);

    // Ten purses fill its bytes.
    assertThat(sizes.get(9)).isBetween(Merge.DELAYED_MAX / 2, Merge.DELAYED_MAX);
    assertThat(sizes.subList(10, PURSES)).containsOnly(sizes.get(9));
  }

  @Test
  void theQueueIsBoundedThoughCutsPassMostOfThemOver() {
    List<Integer> sizes = sizesAsPursesCall(i -> story.deploy("large" + i, largeShop(i)));

    // Nineteen purses fill the bytes of both halves.
    assertThat(Collections.max(sizes))
        .isBetween(Merge.DELAYED_MAX, 19 * Merge.DELAYED_PER_PURSE_MAX);
  }

  private static String largeShop(int number) {
    return "ends never { method look(pay: Stack) { refund(pay) } method is(text: String<8>) { require text == \"%s\" } }"
        .formatted(number + "x".repeat(40_000));
  }

  private List<CheckedCut.Entry> callsBesideACrowd(Published callee) {
    Published never = story.draft("never", SHOP);
    exchange.cut(
        IntStream.range(0, 600)
            .mapToObj(i -> story.block(2 + i % 6, "never.look(draw(wallet, 1))", never))
            .toArray(CheckedCut.Entry[]::new));
    List<CheckedCut.Entry> calls = Stream.generate(() -> look(callee, MONEY)).limit(30).toList();
    exchange.cutOf(List.of(calls));
    return calls;
  }

  private void assertOneRunsInEachCut(List<CheckedCut.Entry> calls) {
    for (CheckedCut.Entry call : calls) {
      assertThat(exchange.fate(call)).as("call %d", calls.indexOf(call)).isEqualTo("EXECUTED");
      exchange.cut();
    }
  }

  /** The queue's size after each cut, in which one more purse sends as many as may wait. */
  private List<Integer> sizesAsPursesCall(IntFunction<Published> calleeOfPurse) {
    List<Published> callees = IntStream.range(0, PURSES).mapToObj(calleeOfPurse).toList();
    for (int i = 0; i < PURSES; i++) {
      exchange.cut(exchange.transfer(i % USERS, USERS + i, 200));
    }
    List<VerifiedProgram> looks = callees.stream().map(it -> look(it, 101).attached()).toList();
    exchange.withoutChecks();

    List<Integer> sizes = new ArrayList<>();
    for (int i = 0; i < PURSES; i++) {
      int user = USERS + i;
      VerifiedProgram look = looks.get(i);
      Import wanted = new Import(callees.get(i).name(), callees.get(i).entry().authorized().id());
      exchange.cut(
          Stream.generate(
                  () -> exchange.deployFrom(wallet(user), user, look, it -> it.importing(wanted)))
              .limit(Merge.DELAYED_PER_PURSE_MAX)
              .toArray(CheckedCut.Entry[]::new));
      sizes.add(exchange.ledger.delayedCount());
    }
    return sizes;
  }

  private CheckedCut.Entry look(Published callee, long tokens) {
    String body = "%s.look(draw(wallet, %d))".formatted(callee.name().label(), tokens);
    return story.block(1, body, callee);
  }
}
