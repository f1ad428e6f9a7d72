package tollgate.cli.user;

import java.io.IOException;
import picocli.CommandLine.Parameters;
import tollgate.protocol.Name;

/** The published name that a command is about. */
final class PublishedName {
  @Parameters(index = "0", paramLabel = "PUBLISHER", description = References.ADDRESS_HELP)
  String publisher;

  @Parameters(index = "1", paramLabel = "LABEL", description = "Such as bid/lot-7.")
  String label;

  Name name() throws IOException {
    return new Name(References.address(publisher), label);
  }
}
