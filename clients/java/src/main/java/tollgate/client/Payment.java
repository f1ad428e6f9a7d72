package tollgate.client;

import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Domain;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Movements;
import tollgate.protocol.Reference;
import tollgate.prover.Prover;

/** The standard transfer that carries a {@link Reference}. */
public final class Payment {
  private static final String SOURCE =
      """
      param to: Address, amount: Nat, money: Asset, reference: String<140>
      purse wallet

      atomic {
        deposit(draw<money>(wallet, amount), to)
        emit(to, ("reference", money, amount, reference))
      }
      """;

  private static final class Proved {
    static final VerifiedProgram PROGRAM = Prover.prove(SOURCE).orThrow().program();
  }

  private Payment() {}

  public static VerifiedProgram program() {
    return Proved.PROGRAM;
  }

  /**
   * A transfer that lacks only its signers. The purse {@code wallet} pays.
   *
   * @param to a {@code tg1…}
   * @param asset {@link Movements#TOKEN}, or an asset's id
   */
  public static Draft draft(Domain network, String to, long amount, Hash asset, String reference) {
    if (!Reference.fits(reference)) {
      throw new MalformedException(
          "a reference has 1 to " + Reference.TEXT_BYTES_MAX + " bytes of UTF-8");
    }
    return new Draft(network, program())
        .argument("to", Draft.address(to))
        .argument("amount", amount)
        .argument("money", Draft.asset(asset))
        .argument("reference", new Data.Text(reference));
  }
}
