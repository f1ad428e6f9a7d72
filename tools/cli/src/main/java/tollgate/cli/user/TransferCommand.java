package tollgate.cli.user;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Draft;
import tollgate.client.Payment;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.workload.Example;
import tollgate.protocol.Movements;
import tollgate.protocol.Reference;
import tollgate.prover.Prover;

@Command(name = "transfer", description = "Moves tokens, or an asset, from one purse to another.")
final class TransferCommand implements Action {
  private static final String OF_ASSET =
      """
      param to: Address, amount: Nat, money: Asset
      purse wallet

      atomic { deposit(draw<money>(wallet, amount), to) }
      """;

  @Parameters(paramLabel = "AMOUNT", description = "The fuel comes on top.")
  long tokens;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "ADDRESS",
      description = References.ADDRESS_HELP)
  String to;

  @Option(
      names = "--from",
      paramLabel = "PURSE",
      description = References.PURSE_HELP + " It also pays the fuel, unless --payer does.")
  @Nullable String from;

  @Option(
      names = "--asset",
      paramLabel = "ASSET",
      description = AssetNames.HELP + " Default: token.")
  String asset = "token";

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "Up to 140 bytes for the payee's statement. Anyone can read it.")
  @Nullable String reference;

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    if (tokens <= 0) {
      throw Failure.usage("AMOUNT must be above 0");
    }
    if (reference != null && !Reference.fits(reference)) {
      throw Failure.usage("--reference takes 1 to " + Reference.TEXT_BYTES_MAX + " bytes of UTF-8");
    }
    try (Target target = signing.sending.open()) {
      Hash recipient = signing.recipients.address(to);
      Party party = signing.gatherWithWallet(from);
      Hash money = AssetNames.idOf(asset, target);
      String payee = TextForm.ADDRESS.format(recipient);
      if (reference != null) {
        Draft payment = Payment.draft(target.network().domain(), payee, tokens, money, reference);
        return signing.finish(signing.draft(payment, party).build(), party, console);
      }
      Draft draft =
          money.equals(Movements.TOKEN) && !party.isLimited()
              ? signing.draft(Example.TRANSFER.program(), party)
              : signing.draft(ofAsset(), party).argument("money", Draft.asset(money));
      draft.argument("to", payee).argument("amount", tokens);
      return signing.finish(draft.build(), party, console);
    }
  }

  static VerifiedProgram ofAsset() {
    return Prover.prove(OF_ASSET).orThrow().program();
  }
}
