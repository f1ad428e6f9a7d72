package tollgate.node.genesis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.protocol.Amount;
import tollgate.protocol.Genesis;

/** Networks from before rules 4 get these prices too, so they must never change. */
class FoundingTest {
  @Test
  void aFullLedgerHoldsHalfOfTheSupply() {
    assertThat(priceFor(1L << 51)).isEqualTo(1 << 20);
    assertThat(priceFor(1_000_000_000_000L)).isEqualTo(466);
    assertThat(priceFor(Genesis.SUPPLY_MAX)).isEqualTo(1L << 31);
  }

  @Test
  void aUnitCostsOneTokenAtLeastAndJustThatOnADevelopmentNetwork() {
    assertThat(priceFor(1)).isEqualTo(1);
    assertThat(Founding.usualTariff(Genesis.forDevelopment(1000), Tariff.CAPACITY_BYTES_DEFAULT))
        .isEqualTo(new Tariff(1, 256L << 30));
  }

  private static long priceFor(long supply) {
    Genesis genesis = Genesis.of(List.of(new Amount(Hash.ZERO, supply)));
    return Founding.usualTariff(genesis, Tariff.CAPACITY_BYTES_DEFAULT).tokensPerUnit();
  }
}
