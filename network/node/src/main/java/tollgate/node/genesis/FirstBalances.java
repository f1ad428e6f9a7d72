package tollgate.node.genesis;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.node.host.SetupException;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile.Funding;

/** The list of first balances. It lies beside the network file, which holds only its hash. */
public final class FirstBalances {
  public static final String NAME = "balances.bin";

  private FirstBalances() {}

  /** The ledger at height 0 of the network whose file this is. */
  public static Genesis read(Path networkFile, Funding funding) throws IOException {
    List<Amount> listed = List.of();
    if (funding.balancesHash().isPresent()) {
      Path file = networkFile.resolveSibling(NAME);
      byte[] bytes = Files.readAllBytes(file);
      if (!Hash.of(bytes).equals(funding.balancesHash().get())) {
        throw new SetupException(
            "wrong-balances",
            file + " is damaged, or is not the list that " + networkFile + " names");
      }
      listed = Decoder.whole(bytes, Genesis::decode).balances();
    }
    int count = funding.developmentPurses();
    return new Genesis(listed, count == 0 ? null : new DevelopmentPurses(count));
  }

  /** Writes the list into a folder, if there is one, and returns what the network file says. */
  static Funding write(Path folder, Genesis genesis) throws IOException {
    int count = genesis.development() == null ? 0 : genesis.development().count();
    if (genesis.balances().isEmpty()) {
      return new Funding(count, Optional.empty());
    }
    byte[] bytes = Genesis.of(genesis.balances()).encode(new Encoder()).toArray();
    Path file = Files.write(folder.resolve(NAME), bytes);
    // The network file is written next, which syncs the folder.
    try (FileChannel written = FileChannel.open(file, StandardOpenOption.WRITE)) {
      written.force(/* metaData= */ true);
    }
    return new Funding(count, Optional.of(Hash.of(bytes)));
  }
}
