package tollgate.cli.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.launch.Followers;
import tollgate.node.Interposer;
import tollgate.node.NodeMain;
import tollgate.node.config.Addresses;
import tollgate.node.config.NewKeyMark;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.host.DataFolder;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;

@Command(
    name = "follow",
    description =
        "Runs a follower in the foreground: it verifies and serves the ledger, and does not vote.")
final class FollowCommand implements Action {
  private static final String LISTEN_USUAL = "127.0.0.1:8700";

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Holds its config, key and data. What is not given stays as it was there.")
  Path dir;

  @Option(names = "--network", paramLabel = "F", description = "The network file.")
  Optional<Path> network = Optional.empty();

  @Option(
      names = "--source",
      paramLabel = "URL",
      description = "The API of a validator or follower to ask first. May be repeated.")
  List<String> sources = new ArrayList<>();

  @Option(names = "--only-sources", description = "Never fall back on the file's validators.")
  boolean onlySources;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to serve the API. Default: " + LISTEN_USUAL + ".")
  Optional<String> listen = Optional.empty();

  @Option(names = "--archive", description = "Keep every receipt and deployment, from now on.")
  boolean archive;

  @Option(
      names = "--format",
      description = "Once, for a copied key that has never run and is to join the committee.")
  boolean format;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    if (onlySources && sources.isEmpty()) {
      throw Failure.usage("--only-sources needs a --source");
    }
    Path file = dir.resolve(NodeConfig.NAME);
    NodeConfig kept =
        Files.exists(file)
            ? NodeConfig.readAsWritten(file)
            : NodeConfig.beside(
                network.orElseThrow(() -> Failure.usage("a new follower needs --network")),
                NodeConfig.Development.OFF);
    NodeConfig config = updated(kept);
    NetworkFile known = NetworkFile.read(dir.resolve(config.network()).normalize());
    Path key = dir.resolve(kept.key());
    if (kept.follow().isEmpty()
        && Files.exists(key)
        && !isJoining(key, dir.resolve(kept.data()))
        && known.indexOf(ValidatorKeyFile.read(key).identity()).isPresent()) {
      throw Failure.of(
          "is-validator", dir + " is a validator's folder. Run it with: node --config");
    }
    if (Files.exists(key)) {
      // A folder that is in use, or is another network's, must keep its config.
      DataFolder.open(
              dir.resolve(config.data()),
              known.fingerprint(),
              ValidatorKeyFile.read(key).identity())
          .close();
    }
    Followers.prepare(dir, config);
    if (format) {
      NodeFiles.read(NodeConfig.read(file)).format();
    }
    NodeMain.serve(file, Interposer.NONE);
    return OK;
  }

  /** Its handover may have come before its first start. */
  private boolean isJoining(Path key, Path data) {
    return (format || NewKeyMark.isUnspent(key)) && DataFolder.isUnused(data);
  }

  NodeConfig updated(NodeConfig kept) {
    NodeConfig.Follow given =
        new NodeConfig.Follow(
            sources.stream().map(BaseUrl::parse).toList(),
            onlySources || kept.follow().filter(NodeConfig.Follow::onlySources).isPresent(),
            kept.follow().filter(NodeConfig.Follow::everyCut).isPresent());
    InetSocketAddress api =
        listen
            .map(Addresses::parse)
            .or(() -> kept.listen().api())
            .orElse(Addresses.parse(LISTEN_USUAL));
    NodeConfig config =
        kept.following(kept.follow().filter(_ -> sources.isEmpty()).orElse(given), api)
            .withNetwork(
                network.map(NetworkFile::fileIn).map(Path::toAbsolutePath).orElse(kept.network()));
    return archive ? config.asArchive() : config;
  }
}
