package tollgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;

final class PartiesTest {
  @Test
  void onlyASignersMainPurseSharesItsAddress() {
    PublicKey first = PublicKey.of(Hash.ofText("first"));
    PublicKey second = PublicKey.of(Hash.ofText("second"));
    List<Purse> purses =
        List.of(
            Purse.of(second),
            Purse.of(first),
            Purse.of(PublicKey.of(Hash.ofText("no signer"))),
            new Purse(Policy.ownedBy(first), "savings"),
            new Purse(new Policy(1, List.of(first), Hash.ZERO), ""),
            new Purse(Policy.of(1, List.of(first, second)), ""));
    Intent.Builder intent =
        Intent.builder(new Domain(Hash.ZERO, 0), Hash.ZERO, new Window(0, 1), 0)
            .signer(first)
            .signer(second);
    purses.forEach(intent::purse);

    Parties parties = Parties.of(intent.build());

    assertThat(parties.signers())
        .containsExactly(Purse.of(first).address(), Purse.of(second).address());
    assertThat(parties.purses()).isEqualTo(purses.stream().map(Purse::address).toList());
  }
}
