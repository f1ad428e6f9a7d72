package tollgate.cli.network;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.crypto.Member;
import tollgate.node.config.Addresses;
import tollgate.node.config.NewKeyMark;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.Card;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.TextFile;

@Command(
    name = "validator-key",
    description = "Makes a validator's secret key, its public card and its config file.")
final class ValidatorKeyCommand implements Action {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "Where to put them.")
  Path dir;

  @Option(names = "--region", required = true, description = "Nearby validators share a name.")
  String region;

  @Option(
      names = "--peer",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where other validators reach it.")
  String peer;

  @Option(
      names = "--api",
      required = true,
      paramLabel = "URL",
      description = "Where clients reach it.")
  String api;

  @Override
  public int run(Console console) throws IOException {
    NodeConfig config = NodeConfig.beside(Path.of(NetworkFile.NAME), NodeConfig.Development.OFF);
    Path keyFile = dir.resolve(config.key());
    Path cardFile = dir.resolve("card.json");
    Path configFile = dir.resolve(NodeConfig.NAME);
    for (Path file : List.of(keyFile, cardFile, configFile)) {
      if (Files.exists(file)) {
        throw new FileAlreadyExistsException(file.toString());
      }
    }
    String peerAddress = Addresses.toText(Addresses.parse(peer));
    URI apiUrl = Addresses.parseUrl(api);
    Files.createDirectories(dir);
    Member member = ValidatorKeyFile.create(keyFile).toMember(region);
    NewKeyMark.issue(keyFile);
    TextFile.create(cardFile, Card.toText(new Seat(member, peerAddress, apiUrl)));
    TextFile.create(configFile, config.toText());
    console.result(
        Json.object(
            "identity", member.identity(), "key", keyFile, "card", cardFile, "config", configFile),
        "Validator %s\nKeep %s secret, and back it up.\nSend %s to whoever runs genesis."
            .formatted(member.identity(), keyFile, cardFile));
    return OK;
  }
}
