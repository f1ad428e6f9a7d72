package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Purse;
import tollgate.schema.Json;

@Command(
    name = "key",
    description = "Creates and shows users' keys.",
    subcommands = {KeyCommand.New.class, KeyCommand.Show.class})
final class KeyCommand {
  @Command(name = "new", description = "Creates a key, in a file that only you can read.")
  static final class New implements Action {
    @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
    Path file;

    @Override
    public int run(Console console) throws IOException {
      PublicKey key = KeyFile.create(file).publicKey();
      return show(console, "Wrote " + file + ". Keep it secret, and keep a copy.", key);
    }
  }

  @Command(name = "show", description = "Shows a key's public half and its main purse.")
  static final class Show implements Action {
    @Parameters(
        paramLabel = "KEY",
        description = "A key file, dev:N, or a public key in either form.")
    String key;

    @Override
    public int run(Console console) throws IOException {
      return show(console, key, References.publicKey(key));
    }
  }

  private static int show(Console console, String title, PublicKey key) {
    Hash address = Purse.of(key).address();
    String payTo = TextForm.ADDRESS.format(address);
    console.result(
        Json.object(
            "publicKey",
            key.toText(),
            "address",
            payTo,
            "publicKeyHex",
            key,
            "addressHex",
            address),
        String.join(
            "\n",
            title,
            row("address", payTo + "  (to be paid at)"),
            row("public key", key.toText() + "  (to share a purse or co-sign)")));
    return Action.OK;
  }
}
