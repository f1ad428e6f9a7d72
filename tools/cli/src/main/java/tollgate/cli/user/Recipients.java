package tollgate.cli.user;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import picocli.CommandLine.Option;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.codec.Hash;

/**
 * The addresses that a command line gives to a program. They have no checksum, so a mistyped one
 * shows only by having no tokens.
 */
final class Recipients {
  @Option(
      names = "--new-address",
      description =
          "Accept an address in digits that has no tokens. If it is wrong, they are lost.")
  boolean mayBeNew;

  private final Set<Hash> toCheck = new LinkedHashSet<>();

  Hash address(String reference) throws IOException {
    Hash address = References.address(reference);
    if (References.isDigits(reference) && !mayBeNew) {
      toCheck.add(address);
    }
    return address;
  }

  void check(Session session) {
    for (Hash address : toCheck) {
      if (session.read(validator -> validator.balance(address, 0)).proof().balance() == 0) {
        throw Failure.of("new-address", address + " has no tokens, so it may be mistyped")
            .with("address", address)
            .explained("Nothing was sent. Check it with its owner, and then add --new-address.");
      }
    }
  }

  /** For a command that must work with no validator in reach. */
  void warn(Console console) {
    for (Hash address : toCheck) {
      console.progress(address + " was not checked. See if it is in use with: tollgate balance");
    }
  }
}
