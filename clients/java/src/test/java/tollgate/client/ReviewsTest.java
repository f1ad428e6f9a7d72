package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.prover.Imports;
import tollgate.prover.Prover;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** A payment to a name that is not published, so that its code cannot be reviewed. */
@Timeout(60)
class ReviewsTest {
  private static final Hash PIN = Hash.ofText("the pool's deployment");
  private static final String POOL =
      "new add in { publish add | contract add(@pay: Stack) = { deposit(pay, deployer()) } }";

  private final MockNetwork network = new MockNetwork(1);
  private final Client client = Client.open(network.file, Options.DEFAULT.withPatienceMs(10_000));

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void isWithheldWhileItsPinIsQueued() {
    assertThat(fateOf(payment(), Receipt.Status.RUNNING)).isInstanceOf(Fate.Unknown.class);
    assertThat(network.get(0).received).isEmpty();
  }

  @Test
  void isSentOnceItsPinHasRunAndGone() {
    assertThat(fateOf(payment(), Receipt.Status.EXECUTED)).isInstanceOf(Fate.Final.class);
  }

  @Test
  void isWithheldIfOnlyThisMachinesClockIsPastItsWindow() {
    long nowMs = System.currentTimeMillis();
    Draft late = payment().window(new Window(nowMs - 10_000, nowMs - 1));

    assertThat(fateOf(late, Receipt.Status.RUNNING)).isInstanceOf(Fate.Unknown.class);
    assertThat(network.get(0).received).isEmpty();
  }

  private Fate fateOf(Draft payment, Receipt.Status ofPin) {
    byte[] receipt = network.receipt(PIN, ofPin, network.quorum()).encode(new Encoder()).toArray();
    MockNetwork.Mock validator = network.get(0);
    new MockLedger(network, 1).serve(validator, page -> page);
    var ledger = validator.routes;
    validator.refuseReads(new Problem(ErrorCode.UNKNOWN, "there is none"));
    validator.routes =
        uri -> uri.getPath().contains(PIN.toString()) ? Optional.of(receipt) : ledger.apply(uri);
    return client.submit(payment.build()).join().fate();
  }

  private Draft payment() {
    var options = tollgate.prover.Options.DEFAULT.withImports(Imports.fromSources(_ -> POOL));
    String source = "import add from \"pool.rho\" add!(draw(payer, 500))";
    return new Draft(network.file.domain(), Prover.prove(source, options).orThrow().program())
        .importing("add", new Import(DevelopmentPurses.purse(0, 0).address(), "add", PIN))
        .signedBy(DevelopmentPurses.key(1));
  }
}
