package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tollgate.client.Draft;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.load.workload.Example;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;

/** The Java client's drafts, tested here because they need a proved program. */
class DraftTest {
  private static final Purse PAYEE = DevelopmentPurses.purse(2, 0);

  @Test
  void aChosenNonceAndWindowGiveTheSameIdInEitherFormOfTheAddress() {
    Hash id = payment().argument("to", PAYEE).nonce(7).build().id();
    Draft typed = payment().argument("to", TextForm.ADDRESS.format(PAYEE.address()));
    assertThat(typed.build().id()).isNotEqualTo(id);
    assertThat(typed.nonce(7).build().id()).isEqualTo(id);
    assertThat(typed.nonce(8).build().id()).isNotEqualTo(id);
  }

  @Test
  void aTextThatIsNoCheckedAddressIsRefused() {
    String key = DevelopmentPurses.key(1).publicKey().toText();
    assertThatThrownBy(() -> payment().argument("to", key)).hasMessageContaining("a public key");
    assertThatThrownBy(() -> Draft.address(PAYEE.address().toString()))
        .hasMessageContaining("no checksum");
  }

  @Test
  void aWindowLastsThirtyDaysAtMost() {
    Window longest = payment().argument("to", PAYEE).validFor(Duration.ofDays(30)).build().window();
    assertThat(longest.untilMs() - longest.fromMs()).isEqualTo(Window.LENGTH_MS_MAX);
    assertThatThrownBy(() -> payment().validFor(Duration.ofDays(31)))
        .hasMessageContaining("30 days");
  }

  static Draft payment() {
    return new Draft(new Domain(Hash.ZERO, 0), Example.TRANSFER.program())
        .signedBy(DevelopmentPurses.key(0))
        .window(new Window(0, 60_000))
        .argument("amount", 5);
  }
}
