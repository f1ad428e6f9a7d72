package tollgate.cli.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.launch.Followers;
import tollgate.launch.LoopbackPorts;
import tollgate.node.Replay;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.protocol.Checkpoint;
import tollgate.schema.BaseUrl;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;

@Command(
    name = "replay",
    description =
        "Runs an archive's every cut from the genesis, and holds the results to their certificates.")
final class ReplayCommand implements Action {
  @Option(names = "--network", required = true, paramLabel = "F", description = "The network file.")
  Path network;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "URL",
      description = "An archive's API. May be repeated.")
  List<String> sources;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "For the ledger that it builds. A later replay goes on from there.")
  Path dir;

  @Option(
      names = "--to",
      paramLabel = "HEIGHT",
      description = "Default: the greatest height of a source that is current.")
  Optional<Long> to = Optional.empty();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the next cut. Default: 30.")
  int timeoutSeconds = 30;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    Failure.checkRange("--timeout", timeoutSeconds, 1, Integer.MAX_VALUE);
    if (to.orElse(1L) < 1) {
      throw Failure.usage("--to takes a height of 1 or more");
    }
    NetworkFile file = NetworkFile.read(network);
    List<URI> apis = sources.stream().map(BaseUrl::parse).toList();
    requireOwnFolder();
    long height = to.isPresent() ? to.get() : Replay.presentHeight(apis, file);
    NodeConfig config =
        configOf(
            NetworkFile.fileIn(network).toAbsolutePath(),
            apis,
            Addresses.parse("127.0.0.1:" + new LoopbackPorts().take(1)));
    Checkpoint reached =
        Replay.upTo(
            height,
            Followers.prepare(dir, config),
            Duration.ofSeconds(timeoutSeconds),
            console::progress);
    console.result(
        Json.object(
            "height", reached.height(),
            "receipts", reached.receiptCount(),
            "stateHash", reached.stateRoot(),
            "supply", reached.supply()),
        "Ran %,d heights with %,d receipts from the genesis. Every result is the certified one.\nState %s"
            .formatted(reached.height(), reached.receiptCount(), reached.stateRoot()));
    return OK;
  }

  private static NodeConfig configOf(Path network, List<URI> apis, InetSocketAddress listen) {
    return NodeConfig.beside(network, NodeConfig.Development.OFF)
        .following(new NodeConfig.Follow(apis, true, true), listen);
  }

  private static boolean isOfReplay(NodeConfig kept) {
    return kept.follow()
        .map(it -> configOf(kept.network(), it.sources(), kept.listen().api().orElseThrow()))
        .filter(kept::equals)
        .isPresent();
  }

  /** Any other node's state may have come from a snapshot, and its config would be lost. */
  private void requireOwnFolder() throws IOException {
    Path file = dir.resolve(NodeConfig.NAME);
    boolean isOwn =
        Files.exists(file)
            ? isOfReplay(NodeConfig.readAsWritten(file))
            : !Files.exists(dir.resolve("data"));
    if (!isOwn) {
      throw Failure.of("foreign-data", dir + " is not a replay's folder. Choose a new one");
    }
  }
}
