package tollgate.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.TextForm;
import tollgate.crypto.SigningKey;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Movements;
import tollgate.protocol.Owners;
import tollgate.protocol.Window;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;

/** A quiet account's old payment, on a network that has pruned. */
@Timeout(60)
class TwinsTest {
  /** A mock checkpoint's time is its height. */
  private static final int OLDEST = 3;

  @Test
  void anOldWindowHasAVerdictIfTheHistoryThatIsKeptBeginsBeforeIt() {
    assertThat(fateIfItBegan(OLDEST + 1)).isInstanceOf(Fate.Final.class);
  }

  @Test
  void butNotIfATwinMayHaveBeenPruned() {
    assertThat(fateIfItBegan(OLDEST - 1))
        .isInstanceOfSatisfying(
            Fate.Unknown.class,
            it -> assertThat(it.lastProblem().code()).isEqualTo(ErrorCode.PRUNED));
  }

  private static Fate fateIfItBegan(long fromMs) {
    try (MockNetwork network = new MockNetwork(1);
        Client client = Client.open(network.file, Options.DEFAULT.withPatienceMs(20_000))) {
      new MockLedger(network, 1, 1, 1, 1)
          .serve(network.get(0), _ -> new History(List.of(), OLDEST + ".0", false, OLDEST));
      SigningKey key = DevelopmentPurses.key(1);
      Owners owners =
          Owners.first(DevelopmentPurses.key(0).publicKey())
              .replacedBy(1, List.of(key.publicKey()));
      String payee = TextForm.ADDRESS.format(MockLedger.PURSE);
      Deployment invoice =
          Payment.draft(network.file.domain(), payee, 6, Movements.TOKEN, "INV-1")
              .signedBy(new Signatory(owners, List.of(key)))
              .window(new Window(fromMs, fromMs + 1000))
              .nonce(1)
              .build();
      Fate sent = new Fate.Final(network.receipt(invoice.id(), network.quorum()));
      return new Twins(client)
          .around(invoice, () -> completedFuture(new Result(sent, 0, 0, 0, 0)))
          .join()
          .fate();
    }
  }
}
