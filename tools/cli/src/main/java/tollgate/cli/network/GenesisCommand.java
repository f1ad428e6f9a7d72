package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.node.genesis.Card;
import tollgate.node.genesis.Founding;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.TextFile;

@Command(name = "genesis", description = "Makes a new network from its validators' public cards.")
final class GenesisCommand implements Action {
  @Parameters(arity = "1..*", paramLabel = "CARD", description = "From validator-key, in order.")
  List<Path> cards;

  @Option(names = "--out", required = true, paramLabel = "D", description = "Where to write it.")
  Path out;

  @Mixin FundingOptions funding;
  @Mixin RemoteOption remote;

  @Override
  public int run(Console console) throws IOException {
    Path file = out.resolve(NetworkFile.NAME);
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    List<Seat> seats = new ArrayList<>();
    for (Path card : cards) {
      seats.add(Card.read(card));
    }
    Genesis genesis = funding.genesis();
    NetworkFile network =
        Founding.found(out, seats, remote.regions, genesis, funding.tariff(genesis));
    TextFile.create(file, network.toText());
    FundingOptions.report(console, out, network, genesis);
    return OK;
  }
}
