package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tollgate.client.Draft;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.load.workload.Example;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Window;

/** The Java client's drafts, tested here because they need a proved program. */
class DraftTest {
  private static final Hash PAYEE = Hash.ofText("payee");

  @Test
  void aChosenNonceAndWindowGiveTheSameIdInEitherFormOfTheAddress() {
    Hash id = payment().argument("to", PAYEE).nonce(7).build().id();
    Draft typed = payment().argument("to", TextForm.ADDRESS.format(PAYEE));
    assertThat(typed.build().id()).isNotEqualTo(id);
    assertThat(typed.nonce(7).build().id()).isEqualTo(id);
    assertThat(typed.nonce(8).build().id()).isNotEqualTo(id);
  }

  @Test
  void aTextThatIsNoCheckedAddressIsRefused() {
    String key = DevelopmentPurses.key(1).publicKey().toText();
    assertThatThrownBy(() -> payment().argument("to", key)).hasMessageContaining("a public key");
    assertThatThrownBy(() -> Draft.address(PAYEE.toString())).hasMessageContaining("no checksum");
  }

  private static Draft payment() {
    return new Draft(new Domain(Hash.ZERO, 0), Example.TRANSFER.program())
        .signedBy(DevelopmentPurses.key(0))
        .window(new Window(0, 60_000))
        .argument("amount", 5);
  }
}
