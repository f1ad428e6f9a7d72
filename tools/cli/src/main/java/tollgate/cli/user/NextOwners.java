package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;
import tollgate.crypto.PublicKey;

/** The options that name an account's next owners, for a replacement or a recovery. */
final class NextOwners {
  @Option(
      names = "--owner",
      required = true,
      paramLabel = "KEY",
      description =
          "A key file, an account file, dev:N or a public key. Repeat it for each owner. Each new one must sign.")
  List<String> owners = List.of();

  @Option(
      names = "--threshold",
      paramLabel = "N",
      description = "How many owners must sign. Default: 1.")
  int threshold = 1;

  @Option(
      names = "--save",
      required = true,
      paramLabel = "FILE",
      description = "The account file to write for the new owners. It must not exist yet.")
  Path save;

  List<PublicKey> keys() throws IOException {
    return References.publicKeys(owners);
  }

  /** Those whose keys are here. */
  List<String> atHand() {
    return owners.stream().filter(it -> !References.isPasted(it)).toList();
  }
}
