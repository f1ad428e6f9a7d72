package tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Leg;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;

class ReceiptTextTest {
  private static final Hash ANN = new Hash(1, 0, 0, 0);
  private static final Hash BOB = new Hash(2, 0, 0, 0);

  @Test
  void onlyWhatReachedThePayeeIsShownAsAPayment() {
    assertThat(rowsIf(40)).containsExactly("payment 40 from ann to bob");
    assertThat(rowsIf(1))
        .containsExactly(
            "payment 1 from ann to bob", "rehome 39 from ann to bob", "hold 39 from bob");
    assertThat(rowsIf(0)).containsExactly("rehome 40 from ann to bob");
  }

  /** Ann has drawn 40, paid Bob some, and made him the home of the rest. */
  private static List<String> rowsIf(long paid) {
    List<Amount> credits = paid == 0 ? List.of() : List.of(new Amount(BOB, paid));
    List<Leg> legs =
        List.of(
            new Leg(Leg.Kind.PAYMENT, Movements.TOKEN, ANN, BOB, paid),
            new Leg(Leg.Kind.REHOME, Movements.TOKEN, ANN, BOB, 40 - paid));
    Movements moved = new Movements(List.of(new Amount(ANN, 40)), credits, 0, List.of(), legs);
    Effects none = new Effects(List.of(), List.of(), List.of(), List.of(), List.of());
    Receipt receipt =
        new Receipt(
            Hash.ZERO,
            Receipt.Status.EXECUTED,
            1,
            1,
            Hash.ZERO,
            0,
            0,
            Charge.NONE,
            moved,
            none,
            null);
    return ReceiptText.of(receipt)
        .replace(TextForm.ADDRESS.format(ANN), "ann")
        .replace(TextForm.ADDRESS.format(BOB), "bob")
        .lines()
        .filter(it -> it.contains("bob"))
        .map(it -> it.strip().replaceAll(" +", " "))
        .toList();
  }
}
