package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Effects;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.protocol.Surcharge;
import tollgate.protocol.Window;
import tollgate.state.Ledger;

/** A history in which the ledger has let too much through. */
class AuthorityCheckTest {
  private static final Checkpoint ANY =
      Ledger.create(Genesis.of(List.of(new Amount(Hash.ZERO, 1)))).checkpoint();
  private static final Owners FIRM = Owners.first(key(0)).replacedBy(2, List.of(key(1), key(2)));

  private final List<Intent> signed = new ArrayList<>();
  private final Findings findings = new Findings();
  private final AuthorityCheck check = new AuthorityCheck(List.of((_, _) -> signed), findings);

  @Test
  void aRevokedKeyTooFewOwnersAndAReplacedOwnerAreFound() {
    assertThat(breaks(by(0).changingTo(FIRM), 0, 0)).isFalse();
    assertThat(breaks(by(0).approvedBy(key(0), FIRM.keys()), 0, 0)).isFalse();
    assertThat(breaks(by(0), 0, 0)).isTrue();
    assertThat(breaks(by(0).approvedBy(key(0), FIRM.keys().subList(0, 1)), 0, 0)).isTrue();
    Owners ann = Owners.first(key(1)).replacedBy(1, List.of(key(3)));
    assertThat(breaks(by(1).changingTo(ann), 0, 0)).isFalse();
    assertThat(breaks(by(0).approvedBy(key(0), FIRM.keys()), 0, 0)).isTrue();
    assertThat(breaks(by(0).approvedBy(key(0), FIRM.keys()).through(key(1), ann.keys()), 0, 0))
        .isFalse();
  }

  @Test
  void soAreAnAllowanceThatIsPassedAndAnExpiredKey() {
    KeyLimits limits =
        new KeyLimits(
            2_500,
            1_000,
            List.of(new KeyLimits.Allowance(Movements.TOKEN, 100)),
            true,
            List.of(),
            List.of());
    breaks(by(0).changingTo(Owners.first(key(0)).allowing(key(5), limits)), 0, 0);
    Owner bot = new Owner(key(5), 1);
    assertThat(breaks(by(0).limitedTo(key(0), bot), 60, 10)).isFalse();
    assertThat(breaks(by(0).limitedTo(key(0), bot), 39, 20)).isTrue();
    assertThat(breaks(by(0).limitedTo(key(0), bot), 99, 1_000)).isFalse();
    assertThat(breaks(by(0).limitedTo(key(0), bot), 1, 2_501)).isTrue();
  }

  @Test
  void andARecoveryThatWasNotDue() {
    Owners guarded = Owners.first(key(0)).guardedBy(1, List.of(key(6)), 3_600_000);
    Owners next = guarded.recoveredBy(1, List.of(key(7)));
    breaks(by(0).changingTo(guarded), 0, 0);
    assertThat(breaks(by(0).changingTo(next).approvedAs(Role.GUARDIANS, key(0), next.keys()), 0, 0))
        .isTrue();
    assertThat(
            breaks(
                by(0)
                    .changingTo(next)
                    .approvedAs(Role.GUARDIANS, key(0), List.of(new Owner(key(6), 0))),
                0,
                5))
        .isFalse();
    assertThat(breaks(by(0), 0, 6)).isFalse();
    assertThat(
            breaks(
                by(0).changingTo(next).approvedAs(Role.SUCCESSORS, key(0), next.keys()),
                0,
                3_600_004))
        .isTrue();
  }

  private static PublicKey key(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }

  private Intent by(int user) {
    return Intent.builder(
            new Domain(Hash.ZERO, 0), EmptyBlock.PROGRAM.hash(), new Window(0, 9), signed.size())
        .signer(key(user))
        .purse(Purse.of(key(user)))
        .build();
  }

  /** It runs alone in a cut, and burns one token. */
  private boolean breaks(Intent intent, long paid, long timeMs) {
    signed.add(intent);
    int before = findings.result().violations().size();
    Movements moved =
        new Movements(
            List.of(new Amount(intent.purses().getFirst().address(), paid + 1)), List.of(), 1);
    check.onCut(
        new Witness.Cut(
            ANY,
            List.of(
                new Receipt(
                    intent.id(),
                    Receipt.Status.EXECUTED,
                    1,
                    timeMs,
                    intent.program(),
                    1,
                    1,
                    Surcharge.NONE,
                    new Charge(1, 0, 0, paid),
                    moved,
                    Effects.NONE,
                    null))));
    return findings.result().violations().size() > before;
  }
}
