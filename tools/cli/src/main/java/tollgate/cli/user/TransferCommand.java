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
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.load.workload.Example;

@Command(name = "transfer", description = "Moves tokens from one purse to another.")
final class TransferCommand implements Action {
  @Parameters(paramLabel = "TOKENS", description = "The fuel comes on top.")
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

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    if (tokens <= 0) {
      throw Failure.usage("TOKENS must be above 0");
    }
    try (var _ = signing.sending.open()) {
      Hash recipient = signing.recipients.address(to);
      Signing.Party party = signing.gatherWithWallet(from);
      Draft draft =
          signing
              .draft(Example.TRANSFER.program(), party)
              .argument("to", TextForm.ADDRESS.format(recipient))
              .argument("amount", tokens);
      return signing.finish(draft.build(), party, console);
    }
  }
}
