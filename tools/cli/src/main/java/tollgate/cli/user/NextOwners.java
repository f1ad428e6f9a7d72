package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Owners;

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
      description = "How many owners must sign. Default: as many as now.")
  @Nullable Integer threshold;

  @Option(
      names = "--save",
      required = true,
      paramLabel = "FILE",
      description = "The account file to write for the new owners. It must not exist yet.")
  Path save;

  /** It changes only when it is given. */
  int thresholdAfter(Owners present) {
    if (threshold == null && present.threshold() > owners.size()) {
      throw Failure.usage(
          "%d owners must sign now, and fewer are named. Say how many must then, with --threshold"
              .formatted(present.threshold()));
    }
    return threshold == null ? present.threshold() : threshold;
  }

  /** Keys have been lost by then, so guardians who name one owner mean that one alone. */
  int thresholdAfterRecovery(Owners present) {
    return threshold == null && owners.size() == 1 ? 1 : thresholdAfter(present);
  }

  List<PublicKey> keys() throws IOException {
    return References.publicKeys(owners);
  }

  /** Those whose keys are here. */
  List<String> atHand() {
    return owners.stream().filter(it -> !References.isPasted(it)).toList();
  }
}
