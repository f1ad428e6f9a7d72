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
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;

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

  @Test
  void whatDeployWouldRefuseIsNotSigned() {
    Draft draft = pot().argument("rate", 3).argument("parts", 100);
    assertThatThrownBy(draft::build).hasMessageContaining("supply()");
    assertThat(draft.supply(1_000_000_000_000_000L).build().intent().signers()).hasSize(1);
    assertThatThrownBy(draft.argument("rate", 10_000)::build).hasMessageContaining("overflow");
    assertThatThrownBy(draft.argument("parts", 0)::build).hasMessageContaining("divides by 0");
    assertThatThrownBy(draft.argument("due", 1_900_000_000)::build)
        .hasMessageContaining("bad-time");
    assertThat(draft.allowingFaults().build().intent().signers()).hasSize(1);
  }

  @Test
  void norIsItCoSigned() {
    var late = DevelopmentPurses.key(1);
    Draft draft = pot().argument("rate", 1).coSigner(late.publicKey()).allowingFaults();
    Deployment flawed = Deployment.read(draft.argument("parts", 0).build().toBytes()).orThrow();
    assertThatThrownBy(() -> flawed.signedBy(late)).hasMessageContaining("Draft.checked");
    assertThatThrownBy(() -> flawed.fundedBy(late)).hasMessageContaining("Draft.checked");
    assertThatThrownBy(() -> Draft.checked(flawed)).hasMessageContaining("divides by 0");
    Deployment sound = Deployment.read(draft.argument("parts", 2).build().toBytes()).orThrow();
    assertThat(Draft.checked(sound).signedBy(late).awaitedSigners()).isEmpty();
  }

  /** By then most calls are only compared with the program's ranges. */
  @Test
  void norIsItAfterManyThatPassed() {
    Draft draft = pot().argument("rate", 1);
    for (int parts = 1; parts <= 40; parts++) {
      draft.argument("parts", parts).build();
    }
    assertThatThrownBy(draft.argument("rate", 10_000)::build).hasMessageContaining("overflow");
    assertThatThrownBy(draft.argument("rate", 1).argument("parts", 0)::build)
        .hasMessageContaining("divides by 0");
    assertThatThrownBy(draft.argument("parts", 1).argument("due", 1_900_000_000)::build)
        .hasMessageContaining("bad-time");
  }

  @Test
  void aServicesPurseThatIsLeftOutIsNotAlsoAnother() {
    String source = "purse carrier, bank\nservice \"hedge\" ends never { cell n: Nat }";
    Draft draft =
        new Draft(new Domain(Hash.ZERO, 0), Prover.prove(source).orThrow().program())
            .signedBy(DevelopmentPurses.key(0));
    Purse own = DevelopmentPurses.purse(0, 0);
    assertThatThrownBy(draft::build).hasMessageContaining("carrier and bank would be one purse");
    assertThatThrownBy(draft.purse("bank", own)::build).hasMessageContaining("one purse");
    assertThat(draft.purse("bank", PAYEE).build().intent().purses())
        .containsExactly(own, own, PAYEE);
    assertThat(draft.purse("bank", own).purse("carrier", own).build().intent().purses())
        .containsOnly(own);
  }

  private static Draft pot() {
    String source =
        """
        param rate: Nat, parts: Nat, due: Int
        new pay, ring, state in { publish pay | state!(()) | ring!() at due |
          contract pay(@m: Stack) = { for (@pot <- state) { state!(join(pot, m)) } } |
          for (<- ring & @pot <- state) { emit(count(pot) * rate / parts) | deposit(pot, payer) } }""";
    return new Draft(new Domain(Hash.ZERO, 0), Prover.prove(source).orThrow().program())
        .signedBy(DevelopmentPurses.key(0))
        .argument("due", System.currentTimeMillis() + 3_600_000);
  }

  static Draft payment() {
    return new Draft(new Domain(Hash.ZERO, 0), Example.TRANSFER.program())
        .signedBy(DevelopmentPurses.key(0))
        .window(new Window(0, 60_000))
        .argument("amount", 5);
  }
}
