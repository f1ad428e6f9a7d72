package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;

/** Every fault reaches one receipt, or a receipt says how many were left out. */
class ToldFaultsTest {
  /** Every so many lines a side activation faults, with the line's number in its message. */
  private static final String NOISY =
      """
      param text: String, lines: Nat, step: Int, none: List
      new loop, out(`rho:io:stdout`) in {
        contract loop(@i) = {
          if (i > 0) {
            out!(text) | loop!(i - 1) |
            if (i % step == 0) { new side in { side!() | for (<- side) { out!(none.nth(i)) } } }
          }
        } |
        loop!(lines)
      }""";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @ParameterizedTest
  @CsvSource({"1200, 100", "3000, 10"})
  void howeverMuchARunPrints(int lines, int step) {
    CheckedCut.Entry noisy = noisy(2_000, lines, step);

    List<String> told = faults().stream().map(Effects.Fault::message).toList();
    assertThat(told).hasSize(lines / step).doesNotHaveDuplicates();
    assertThat(exchange.answer(noisy).status()).isEqualTo(Receipt.Status.FAULTED);
    assertThat(exchange.answer(noisy).effects().faults())
        .hasSizeBetween(Math.min(told.size(), CarriedRuns.FAULTS_MAX), CarriedRuns.FAULTS_MAX + 33);
  }

  @Test
  void thoseThatACutHasNoPlaceForAreCounted() {
    noisy(0, 100, 1);

    assertThat(faults()).hasSize(33);
    assertThat(faults().getLast().code()).isEqualTo("more-faults");
    assertThat(faults().getLast().message()).startsWith("68 more");
  }

  private CheckedCut.Entry noisy(int width, int lines, int step) {
    CheckedCut.Entry entry =
        exchange.deploy(
            0,
            NOISY,
            new Data.Text("x".repeat(width)),
            new Data.Int(lines),
            new Data.Int(step),
            new Data.ListOf(List.of()));
    exchange.cut(entry);
    exchange.settle();
    return entry;
  }

  private List<Effects.Fault> faults() {
    return exchange.receipts.stream().flatMap(it -> it.effects().faults().stream()).toList();
  }
}
