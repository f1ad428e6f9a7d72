package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;

class InspectionTest {
  private static final Domain NETWORK = new Domain(Hash.ZERO, 0);
  private static final SigningKey KEY = DevelopmentPurses.key(0);
  private static final Purse PAYER = DevelopmentPurses.purse(0, 0);
  private static final VerifiedProgram NOTHING = Prover.prove("Nil").orThrow().program();
  private static final Tariff SMALL = new Tariff(1, Tariff.CAPACITY_BYTES_MIN);
  private static final long DAY_MS = 24 * 60 * 60_000L;

  private final Ledger ledger =
      Ledger.create(Genesis.forDevelopment(8), Rulebook.from(Edition.NEWEST.version(), SMALL));

  @Test
  void longWindowsDoNotTakeTheLedgerPastItsCapacity() {
    for (int nonce = 0; nonce < 300; nonce++) {
      Deployment next = signed(DAY_MS, nonce);
      if (passes(next)) {
        var entry = new CheckedCut.Entry(Authorized.check(next, NETWORK).orThrow(), NOTHING);
        var lanes = List.of(new CheckedCut.Lane(0, List.of(entry)));
        ledger.apply(new CheckedCut(ledger.checkpoint().height() + 1, Hash.ZERO, nonce, lanes));
      }
    }

    assertThat(ledger.keptBytes()).isBetween(SMALL.nearlyFullBytes(), SMALL.capacityBytes());
    assertThat(passes(signed(60_000, 0))).isTrue();
  }

  private boolean passes(Deployment deployment) {
    var submission =
        new Submission(0, Bytes.EMPTY, deployment, PAYER.address(), Optional.empty(), 0, _ -> {});
    return Inspection.against(ledger, List.of(submission), false).getFirst()
        instanceof Inspection.Fresh;
  }

  private static Deployment signed(long windowMs, long nonce) {
    Intent intent =
        Intent.builder(NETWORK, NOTHING.hash(), Window.starting(0, windowMs), nonce)
            .signer(KEY.publicKey())
            .purse(PAYER)
            .build();
    return Deployment.unsigned(intent).signedBy(KEY).withProgram(Bytes.wrap(NOTHING.bytes()));
  }
}
