package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.client.Draft;
import tollgate.client.Published;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;

/** The Java library is shown the code of a running contract that the command would not pay. */
class FlawedCalleeTest {
  private static final String SHOP =
      """
      purse owner
      service "shop" ends never {
        cell sold: Nat
        method buy(pay: Stack) { sold += 1; deposit(pay.split(100) else (), owner) }
      }""";
  private static final String BUY =
      """
      import service shop from "shop.rho"
      purse wallet
      atomic as wallet { shop.buy(draw(wallet, 100)) }""";

  private final Options careless =
      Options.DEFAULT.allowingFaults().withImports(Imports.fromSources(_ -> SHOP));
  private final VerifiedProgram shop = Prover.prove(SHOP, careless).orThrow().program();

  @Test
  void itsFlawShowsInItsBytes() {
    assertThat(Inspection.objectionToBuilt(shop, Map.of()).map(Unproved::code))
        .contains("stack-misuse");
  }

  @Test
  void soNoPaymentToItIsSigned() {
    Hash pin = Hash.ofText("the shop's deployment");
    Published running =
        new Published(
            pin,
            ChannelType.of(new Shape(List.of(), Linear.of(0))),
            Bytes.wrap(shop.bytes()),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            Bytes.EMPTY,
            Optional.empty());
    Draft payment =
        new Draft(new Domain(Hash.ZERO, 0), Prover.prove(BUY, careless).orThrow().program())
            .signedBy(DevelopmentPurses.key(1))
            .importing("shop", new Import(DevelopmentPurses.purse(0, 0).address(), "shop", pin))
            .against(running);

    assertThatThrownBy(payment::build).hasMessageContaining("stack-misuse");
  }
}
