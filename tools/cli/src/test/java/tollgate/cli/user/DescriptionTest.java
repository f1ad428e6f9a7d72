package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.client.Draft;
import tollgate.client.Payment;
import tollgate.client.Signatory;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Movements;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.schema.TextFile;

/** A signer is shown all that is signed, and signs only for whom they mean. No validator runs. */
class DescriptionTest {
  private static final Domain NETWORK = new Domain(Hash.ofText("network"), 0);
  private static final UserKey CY = DevelopmentPurses.key(1);
  private static final UserKey DI = DevelopmentPurses.key(2);
  private static final Owners FIRM = Owners.first(name(3)).replacedBy(2, List.of(name(1), name(2)));
  private static final Owners CLUB = Owners.first(name(4)).replacedBy(1, List.of(name(2)));
  private static final KeyLimits LIMITS =
      new KeyLimits(
          4_000_000_000_000L,
          86_400_000,
          List.of(new KeyLimits.Allowance(Movements.TOKEN, 1000)),
          false,
          List.of(Hash.ofText("shop")),
          List.of(new KeyLimits.Method(Hash.ofText("service"), "bid")));

  @TempDir Path folder;

  static Stream<Draft> drafts() {
    Owners moved = Owners.first(name(1)).replacedBy(1, List.of(name(5))).renewed();
    Signatory seated = Signatory.of(FIRM, List.of(new Signatory(moved, List.of())));
    Owners rich = FIRM.allowing(name(6), LIMITS).guardedBy(1, List.of(name(7), name(8)), 3_600_000);
    Signatory heir = new Signatory(rich.recoveredBy(1, List.of(name(9))), List.of());
    return Stream.of(
        payment().signedBy(seated).ceiling(2),
        payment().signedBy(Signatory.limited(rich, DevelopmentPurses.key(6))),
        payment().coSigner(name(2)).signedBy(seated).purse("wallet", Purse.of(FIRM.name())),
        Draft.replacingOwners(NETWORK, seated, rich.renewed()),
        Draft.proposingOwners(NETWORK, rich, List.of(), heir).purse(Draft.PAYER, Purse.of(name(7))),
        Draft.finishingRecovery(NETWORK, heir));
  }

  @ParameterizedTest
  @MethodSource("drafts")
  void noBitOfAnIntentChangesUnseen(Draft draft) {
    Call call =
        DeploymentFile.callOf(draft.nonce(1).window(new Window(1 << 20, 1 << 20 | 60_000)).build());
    String shown = shown(call);
    List<String> others = new ArrayList<>();
    for (int bit = 0; bit < call.intent().toBytes().length() * Byte.SIZE; bit++) {
      byte[] bytes = call.intent().toBytes().array().clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      if (decoded(bytes).map(it -> Call.of(it, call.program())).orElse(null)
          instanceof Verdict.Valid<Call>(Call other)) {
        others.add(shown(other));
        assertThat(others.getLast()).as("bit " + bit).isNotEqualTo(shown);
      }
    }
    assertThat(others).hasSizeGreaterThan(500);
  }

  @Test
  void anOwnersKeyDoesNotAlsoSignForItsHolderUnasked() throws IOException {
    Deployment trap =
        plain().coSigner(DI.publicKey()).signedBy(new Signatory(FIRM, List.of(CY))).build();
    Desk desk = deskWith(trap);
    assertThat(desk.run("sign given.json").out())
        .contains(
            "caller      " + address(name(2)),
            "for " + address(name(2)) + " and for " + address(name(3)));
    for (String key : List.of("dev:2", "firm.account")) {
      assertThat(desk.run("sign given.json --json --allow-draws --key " + key).errorCode())
          .isEqualTo("signs-for-another");
    }
    assertThat(desk.run("sign given.json --allow-draws --key dev:2 --key firm.account").out())
        .contains("All have signed");

    Deployment received = Deployment.read(trap.toBytes()).orThrow().allowingFaults();
    assertThatThrownBy(() -> received.fundedBy(DI)).hasMessageContaining("was not named");
    assertThat(received.fundedBy(DI, List.of(name(2), name(3))).awaitedSigners()).isEmpty();
  }

  @Test
  void oneAccountsFileDoesNotSignForAnotherAccountOfTheSameOwner() throws IOException {
    Desk desk =
        deskWith(
            plain()
                .signedBy(new Signatory(CLUB, List.of()))
                .purse(Draft.PAYER, Purse.of(CLUB.name()))
                .ceiling(99)
                .build());
    assertThat(desk.run("sign given.json --json --allow-draws --key firm.account").errorCode())
        .isEqualTo("signs-for-another");
    assertThat(desk.run("sign given.json --allow-draws --key dev:2").out())
        .contains("All have signed");
  }

  @Test
  void theLibraryKeepsGuardiansOnlyIfTold() {
    Owners guarded = FIRM.guardedBy(1, List.of(name(7)), 3_600_000);
    Signatory firm = new Signatory(guarded, List.of(CY, DI));
    Owners next = guarded.replacedBy(1, List.of(name(1)));
    assertThatThrownBy(() -> Draft.replacingOwners(NETWORK, firm, next).build())
        .hasMessageContaining("keepingGuardians");
    assertThat(
            Draft.replacingOwners(NETWORK, firm, next).keepingGuardians().build().intent().change())
        .contains(next);
    assertThat(
            Draft.replacingOwners(NETWORK, firm, next.withoutGuardians()).build().intent().change())
        .hasValueSatisfying(it -> assertThat(it.guardians()).isEmpty());
  }

  private Desk deskWith(Deployment given) throws IOException {
    DeploymentFile.create(folder.resolve("given.json"), given);
    Path account = folder.resolve("firm.account");
    TextFile.create(account, AccountFile.of(account, FIRM, List.of("dev:2")).text());
    return new Desk(folder);
  }

  private static Optional<Intent> decoded(byte[] bytes) {
    try {
      return Optional.of(Decoder.whole(bytes, Intent::decode));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  /** Without the id, which tells a person nothing. */
  private static String shown(Call call) {
    return new Description(call, Optional.empty(), Powers.draws(call, Hash::toString))
        .text(_ -> "key")
        .replace(call.id().toString(), "");
  }

  private static Draft payment() {
    return Payment.draft(NETWORK, address(name(9)), 5, Movements.TOKEN, "INV-1");
  }

  private static Draft plain() {
    return new Draft(NETWORK, Prover.prove("Nil").orThrow().program())
        .purse(Draft.PAYER, Purse.of(FIRM.name()));
  }

  private static PublicKey name(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }

  private static String address(PublicKey name) {
    return TextForm.ADDRESS.format(Purse.of(name).address());
  }
}
