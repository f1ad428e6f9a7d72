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

  @Test
  void theChargeSaysThatItCountsOnlyWhatTheDeploymentPutUp() {
    Leg held = new Leg(Leg.Kind.PAYMENT, Movements.TOKEN, ANN, BOB, 15);
    Movements moved =
        new Movements(
            List.of(new Amount(ANN, 30)),
            List.of(new Amount(ANN, 4), new Amount(BOB, 15)),
            26,
            List.of(),
            List.of(held));
    assertThat(textOf(new Charge(26, 0, 4, 0), moved))
        .contains("15 from ann to bob")
        .contains("of the 30 that it put up: 26 spent, 0 held, 4 returned, 0 passed on");
  }

  /** Ann has drawn 40, paid Bob some, and made him the home of the rest. */
  private static List<String> rowsIf(long paid) {
    List<Amount> credits = paid == 0 ? List.of() : List.of(new Amount(BOB, paid));
    List<Leg> legs =
        List.of(
            new Leg(Leg.Kind.PAYMENT, Movements.TOKEN, ANN, BOB, paid),
            new Leg(Leg.Kind.REHOME, Movements.TOKEN, ANN, BOB, 40 - paid));
    Movements moved = new Movements(List.of(new Amount(ANN, 40)), credits, 0, List.of(), legs);
    return textOf(Charge.NONE, moved)
        .lines()
        .filter(it -> it.contains("bob"))
        .map(it -> it.strip().replaceAll(" +", " "))
        .toList();
  }

  private static String textOf(Charge charge, Movements moved) {
    Effects none = new Effects(List.of(), List.of(), List.of(), List.of(), List.of());
    Receipt receipt =
        new Receipt(
            Hash.ZERO, Receipt.Status.EXECUTED, 1, 1, Hash.ZERO, 0, 0, charge, moved, none, null);
    return ReceiptText.of(receipt)
        .replace(TextForm.ADDRESS.format(ANN), "ann")
        .replace(TextForm.ADDRESS.format(BOB), "bob");
  }
}
