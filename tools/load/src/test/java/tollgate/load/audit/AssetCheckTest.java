package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Supply;
import tollgate.schema.Asset;

/**
 * 100 are minted for Ann in cut 1. She pays Bob 30 in cut 2, and 5 in cut 3, past the audit's end.
 */
class AssetCheckTest {
  private static final Hash COIN = Hash.ofText("coin");
  private static final Hash ANN = Hash.ofText("ann");
  private static final Hash BOB = Hash.ofText("bob");
  private static final AssetFlow MINT =
      new AssetFlow(COIN, List.of(), List.of(new Amount(ANN, 100)), 100, 0);

  private record Said(long supply, long ann, long bob) implements AssetWitness {
    @Override
    public Balance balance(Hash asset, Hash purse, long minHeight) {
      return purse.equals(ANN) ? new Balance(2, ann) : new Balance(3, bob);
    }

    @Override
    public Asset asset(Hash id, long minHeight) {
      return new Asset("coin", false, new Name(ANN, ""), Hash.ZERO, Hash.ZERO, supply, 0, 3);
    }
  }

  @Test
  void balancesOfDifferentHeightsFitTheReceipts() throws IOException {
    assertThat(broken(new Said(100, 70, 35), cut(1, MINT), cut(2, pay(30)))).isEmpty();
  }

  @Test
  void aBalanceOrASupplyThatIsOffByOneIsFound() throws IOException {
    assertThat(broken(new Said(100, 70, 36), cut(1, MINT), cut(2, pay(30))))
        .containsExactly(Promise.SUPPLY_CONSERVED);
    assertThat(broken(new Said(99, 70, 35), cut(1, MINT), cut(2, pay(30))))
        .containsExactly(Promise.SUPPLY_CONSERVED);
    assertThat(broken(new Said(100, 69, 35), cut(1, MINT), cut(2, pay(30))))
        .containsExactly(Promise.NO_OVERDRAFT);
  }

  @Test
  void spendingWhatArrivesInTheSameCutIsAnOverdraft() throws IOException {
    assertThat(broken(new Said(100, 70, 35), cut(1), cut(2, MINT, pay(30))))
        .containsExactly(Promise.NO_OVERDRAFT);
  }

  private static List<Promise> broken(Said said, Witness.Cut... cuts) throws IOException {
    Findings findings = new Findings();
    AssetCheck check = new AssetCheck(findings);
    List.of(cuts).forEach(check::onCut);
    assertThat(check.read(said, 2)).isEqualTo(3);
    check.onCut(cut(3, pay(5)));
    check.judge();
    return findings.result().violations().stream().map(AuditResult.Violation::promise).toList();
  }

  private static AssetFlow pay(long amount) {
    return new AssetFlow(
        COIN, List.of(new Amount(ANN, amount)), List.of(new Amount(BOB, amount)), 0, 0);
  }

  private static Witness.Cut cut(long height, AssetFlow... flows) {
    Hash none = Hash.ZERO;
    List<Receipt> receipts =
        Stream.of(flows)
            .map(it -> new Movements(List.of(), List.of(), 0, List.of(it)))
            .map(
                it ->
                    new Receipt(
                        none,
                        Receipt.Status.EXECUTED,
                        height,
                        0,
                        none,
                        0,
                        0,
                        Charge.NONE,
                        it,
                        Effects.NONE,
                        null))
            .toList();
    return new Witness.Cut(
        new Checkpoint(height, none, none, 0, none, none, 0, none, new Supply(0, 0, 0, 0)),
        receipts);
  }
}
