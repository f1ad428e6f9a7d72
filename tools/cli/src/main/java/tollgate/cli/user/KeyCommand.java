package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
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

    @Option(
        names = "--kind",
        paramLabel = "KIND",
        description = "ed25519, the default, or p256, which needs rules 8.")
    @Nullable String kind;

    @Option(
        names = "--signer",
        paramLabel = "PROGRAM",
        description = "Make no key, but a file that has this program sign, as for a key service.")
    @Nullable Path signer;

    @Override
    public int run(Console console) throws IOException {
      if (signer != null && kind != null) {
        throw Failure.usage("a signer's key has its own kind, so --kind does not go with it");
      }
      if (signer != null) {
        return show(
            console,
            "Wrote " + file + ", which holds no secret.",
            KeyFile.create(file, SignerProgram.of(signer)).publicKey());
      }
      KeyFile.Kind chosen =
          switch (kind) {
            case "p256" -> KeyFile.Kind.P256;
            case "ed25519" -> KeyFile.Kind.ED25519;
            case null -> KeyFile.Kind.ED25519;
            default -> throw Failure.usage("--kind is ed25519 or p256, not " + kind);
          };
      PublicKey key = KeyFile.create(file, chosen).publicKey();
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
