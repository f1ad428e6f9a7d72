package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;

class DrawableTest {
  private static final Domain NETWORK = new Domain(Hash.ZERO, 0);
  private static final SigningKey KEY = DevelopmentPurses.key(0);
  private static final Purse FREE = DevelopmentPurses.purse(0, 0);
  private static final Purse FROZEN = DevelopmentPurses.purse(0, 1);
  private static final VerifiedProgram ISSUER =
      proved(
          """
          purse free
          purse frozen
          service "bank" ends never {
            freezable asset coin
            on start { deposit(mint(coin, 5), free); deposit(mint(coin, 5), frozen); freeze(coin, frozen, true) }
          }""");
  private static final VerifiedProgram DRAW =
      proved("param n: Nat, coin: Asset\npurse wallet\natomic { refund(draw<coin>(wallet, n)) }");

  private final Ledger ledger =
      Ledger.create(Genesis.of(List.of(new Amount(FREE.address(), 1000))));

  @Test
  void onlyADrawOfAnAssetThatTheMergeWouldRefuseIsLacking() {
    Intent opening = intent(ISSUER).purse(FREE).purse(FROZEN).build();
    Deployment signed =
        Deployment.unsigned(opening).signedBy(KEY).withProgram(Bytes.wrap(ISSUER.bytes()));
    var entry = new CheckedCut.Entry(Authorized.check(signed, NETWORK).orThrow(), ISSUER);
    ledger.apply(new CheckedCut(1, Hash.ZERO, 0, List.of(new CheckedCut.Lane(0, List.of(entry)))));
    Hash coin = new Service.Asset("coin", true).idIn(opening.id());

    assertThat(lackOf(FREE, 5, coin)).isEmpty();
    assertThat(lackOf(FREE, 6, coin)).isPresent();
    assertThat(lackOf(FROZEN, 1, coin)).isPresent();
    assertThat(lackOf(FREE, 1, Hash.ofText("no asset"))).isPresent();
    assertThat(lackOf(FREE, 6, Hash.ZERO)).isEmpty();
  }

  private Optional<String> lackOf(Purse wallet, long amount, Hash asset) {
    List<Data> arguments =
        List.of(new Data.Int(amount), new Data.Blob(Bytes.wrap(asset.toBytes())));
    Intent intent = intent(DRAW).purse(wallet).arguments(arguments).build();
    return Drawable.of(intent, ledger).lackOf(Call.of(intent, DRAW).orThrow());
  }

  private static Intent.Builder intent(VerifiedProgram program) {
    return Intent.builder(NETWORK, program.hash(), Window.starting(0, 1000), 0)
        .signer(KEY.publicKey())
        .purse(FREE);
  }

  private static VerifiedProgram proved(String source) {
    return Prover.prove(source).orThrow().program();
  }
}
