package tollgate.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tollgate.schema.NetworkFile;

/** The network under test. */
final class NetworkOption {
  @Option(
      names = {"--dir", "--network"},
      required = true,
      paramLabel = "D",
      description = "A development network's folder, or a network file.")
  Path path;

  NetworkFile read() throws IOException {
    return NetworkFile.read(path);
  }
}
