package tollgate.cli.network;

import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Option;

/** The regions of a new network that are to give it no leaders. */
final class RemoteOption {
  @Option(
      names = "--remote",
      paramLabel = "REGION",
      description = "A region far from the rest, which never leads. May be repeated.")
  Set<String> regions = new TreeSet<>();
}
