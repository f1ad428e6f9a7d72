package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;

/**
 * A dry run gives the receipt that the deployment then gets, alone in an idle ledger's next cut.
 */
class DryRunTest {
  private static final String COUNTER =
      """
      new add, count in {
        publish add | count!(0) |
        contract add(ret) = { for (@n <- count) { count!(n + 1) | ret!(n + 1) } }
      }""";

  private final Exchange exchange = new Exchange(Budget.DEFAULT, 1L << 40, new Tariff(7, 1 << 30));

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 3));
  }

  @Test
  void aCallThatWaitsForAnAnswerHoldsNothing() {
    assertThat(foretell(callOfCounter("new ret in { add!(*ret) | for (_ <- ret) { Nil } }")))
        .isTrue();
  }

  @Test
  void aPurseThatOpensAndClosesHoldsNothing() {
    String body =
        "deposit(rehome(draw(payer, 5), \"%s\".hexToBytes()), deployer()) | new ret in { add!(*ret) }"
            .formatted(Exchange.wallet(99).address());
    assertThat(foretell(callOfCounter(body))).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsInRandomHistories(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    RandomHistory history = new RandomHistory(exchange, random);
    int compared = 0;
    for (int turn = 0; turn < 150; turn++) {
      exchange.nowMs += random.nextInt(100);
      exchange.cut();
      exchange.settle();
      compared += foretell(random.nextInt(3) > 0 ? history.honest() : history.odd()) ? 1 : 0;
    }
    assertThat(compared).isGreaterThan(100);
  }

  private CheckedCut.Entry callOfCounter(String body) {
    CheckedCut.Entry counter = exchange.deploy(0, COUNTER);
    exchange.cut(counter);
    return exchange.callOf(1, "import add\n" + body, counter, "add");
  }

  /** Whether both ended at once, and so could be compared. */
  private boolean foretell(CheckedCut.Entry entry) {
    Receipt dry = exchange.dryRun(entry);
    exchange.nowMs -= Exchange.CUT_MS;
    exchange.cut(entry);
    if (!dry.status().isFinal() || !exchange.isAnswered(entry)) {
      return false;
    }
    assertThat(dry).isEqualTo(exchange.answer(entry));
    return true;
  }
}
