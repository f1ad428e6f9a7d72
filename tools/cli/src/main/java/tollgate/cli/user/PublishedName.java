package tollgate.cli.user;

import java.io.IOException;
import picocli.CommandLine.Parameters;
import tollgate.codec.Hash;
import tollgate.protocol.Name;

/** The published name that a command is about. */
final class PublishedName {
  @Parameters(
      index = "0",
      paramLabel = "PUBLISHER",
      description = {
        References.ADDRESS_HELP,
        "Add @ID to insist on the deployment that published it."
      })
  String publisher;

  @Parameters(index = "1", paramLabel = "LABEL", description = "Such as bid/lot-7.")
  String label;

  Name name() throws IOException {
    return new Name(References.publisher(publisher), label);
  }

  /** Refuses an answer about another deployment than the one that the user pinned. */
  void requirePin(Hash found) {
    References.requirePin(publisher, found);
  }
}
