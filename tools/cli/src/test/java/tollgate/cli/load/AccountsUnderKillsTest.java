package tollgate.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Draft;
import tollgate.client.Fate;
import tollgate.client.Result;
import tollgate.client.Signatory;
import tollgate.crypto.Domain;
import tollgate.crypto.P256Key;
import tollgate.crypto.SigningKey;
import tollgate.crypto.UserKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.launch.Devnet;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Movements;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.prover.Prover;
import tollgate.schema.JsonValue;

/** An account changes its keys, while validators are killed. Then the audit reads it all. */
@Timeout(400)
class AccountsUnderKillsTest {
  private static final VerifiedProgram PAY =
      Prover.prove(
              "param to: Address, amount: Nat\npurse wallet\natomic { deposit(draw(wallet, amount), to) }")
          .orThrow()
          .program();
  private static final Purse SHOP = Purse.of(SigningKey.generate().publicKey());
  private static final KeyLimits LIMITS =
      new KeyLimits(
          1L << 52,
          1L << 52,
          List.of(new KeyLimits.Allowance(Movements.TOKEN, 1_000)),
          false,
          List.of(SHOP.address()),
          List.of());
  private static final int ROUNDS = 3;

  @TempDir Path dir;

  @Test
  void noAllowanceIsPassedAndNoRevokedKeySpends() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir.resolve("net"), new Devnet.Shape(4, 400, false));
    try (var _ = devnet.lease()) {
      devnet.up(_ -> {});
      try (Client client = Client.open(devnet.network())) {
        Domain domain = client.network().domain();
        Signatory firm = Signatory.of(SigningKey.generate());
        executed(
            client,
            payment(
                domain, Signatory.of(DevelopmentPurses.key(0)), Purse.of(firm.name()), 100_000));
        // The audit reads from the start of the load to the present.
        Call first =
            Call.of(
                "load",
                "--dir",
                devnet.folder(),
                "--history",
                dir.resolve("run"),
                "--rate",
                20,
                "--seconds",
                2,
                "--seed",
                1,
                "--json");
        assertThat(first.exitCode()).as(first.out()).isZero();
        List<Deployment> revoked = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
          UserKey owner = P256Key.generate();
          UserKey bot = SigningKey.generate();
          Signatory next =
              new Signatory(
                  firm.owners().replacedBy(1, List.of(owner.publicKey())), List.of(owner));
          revoked.add(payment(domain, firm, SHOP, 7));
          executed(client, Draft.replacingOwners(domain, firm, next).build());
          Owners allowing = next.owners().allowing(bot.publicKey(), LIMITS);
          executed(client, Draft.replacingOwners(domain, next, allowing).build());
          firm = new Signatory(allowing, List.of(owner));

          Signatory limited = Signatory.limited(allowing, bot);
          revoked.forEach(it -> client.submit(it).isDone());
          List<CompletableFuture<Result>> spends =
              IntStream.range(0, 12)
                  .mapToObj(i -> client.submit(payment(domain, limited, SHOP, 300), List.of(i % 4)))
                  .toList();
          devnet.validator(round).kill();
          assertThat(spends)
              .extracting(it -> receiptOf(it.join().fate()).status())
              .filteredOn(Receipt.Status.EXECUTED::equals)
              .hasSize(3);
          devnet.up(_ -> {});
        }
        long height = executed(client, payment(domain, firm, SHOP, 1)).height();
        assertThat(client.balance(SHOP.address(), height).join().proof().balance())
            .isEqualTo(900 * ROUNDS + 1);
      }
      Call audit =
          Call.of("audit", "--dir", devnet.folder(), "--history", dir.resolve("run"), "--json");
      assertThat(audit.exitCode()).as(audit.out()).isZero();
      JsonValue checked = audit.json().get("checked");
      assertThat(checked.get("keyChanges").nat()).isEqualTo(2 * ROUNDS);
      assertThat(checked.get("authorities").nat()).isEqualTo(5 * ROUNDS + 1);
    }
  }

  private static Deployment payment(Domain domain, Signatory from, Purse to, long amount) {
    return new Draft(domain, PAY)
        .signedBy(from)
        .argument("to", to)
        .argument("amount", amount)
        .build();
  }

  private static Receipt executed(Client client, Deployment deployment) {
    Receipt receipt = receiptOf(client.submit(deployment).join().fate());
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    return receipt;
  }

  private static Receipt receiptOf(Fate fate) {
    assertThat(fate).isInstanceOf(Fate.Final.class);
    return ((Fate.Final) fate).receipt();
  }
}
