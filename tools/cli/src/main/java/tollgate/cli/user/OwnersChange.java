package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.Signatory;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Owners;

/**
 * One change that an account's owners make. It starts from what the network holds, so all else
 * stays.
 */
abstract class OwnersChange implements Action {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "WHO",
      description = "The account: its owners' account file, or its first key's file or dev:N.")
  String from = "";

  @Mixin Signing signing;

  abstract Owners next(Owners present, Target target) throws IOException;

  /** The account file that the change calls for, if any. */
  Optional<AccountFile.Unwritten> fileFor(Owners next) throws IOException {
    return Optional.empty();
  }

  @Override
  public int run(Console console) throws IOException {
    try (Target target = signing.sending.open()) {
      Party owners = signing.gatherAsOwners(from);
      PublicKey name = owners.keys().getFirst().name();
      Owners next = next(new Ownership(target).of(name).orElse(Owners.first(name)), target);
      Signatory successor = new Signatory(next, List.of());
      Optional<AccountFile.Unwritten> file = fileFor(next);
      return file.isPresent()
          ? signing.change(owners, successor, file.get(), console)
          : signing.change(owners, successor, console);
    }
  }
}
