package tollgate.node.genesis;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.node.host.SetupException;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile.Funding;
import tollgate.validator.GenesisSource;

/** The list of first balances. It lies beside the network file, which holds only its hash. */
public final class FirstBalances {
  public static final String NAME = "balances.bin";

  private FirstBalances() {}

  /** The ledger at height 0 of the network whose file this is. Its list stays on the disk. */
  public static Genesis read(Path networkFile, Funding funding) throws IOException {
    Collection<Amount> listed = List.of();
    if (funding.balancesHash().isPresent()) {
      Path file = networkFile.resolveSibling(NAME);
      if (!Files.exists(file)) {
        throw new SetupException(
            "wrong-balances", file + " is missing. Copy it from any validator");
      }
      if (!hashOf(file).equals(funding.balancesHash().get())) {
        throw new SetupException(
            "wrong-balances",
            file + " is damaged, or is not the list that " + networkFile + " names");
      }
      listed = new StoredBalances(file);
    }
    int count = funding.developmentPurses();
    return new Genesis(listed, count == 0 ? null : new DevelopmentPurses(count));
  }

  /** The same, but the list is checked and read only when it is first needed. */
  public static GenesisSource readLater(Path networkFile, Funding funding) throws IOException {
    Path file = networkFile.resolveSibling(NAME);
    Supplier<Genesis> reader =
        () -> {
          try {
            return read(networkFile, funding);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    int count = funding.developmentPurses();
    int development = count == 0 ? 0 : new DevelopmentPurses(count).size();
    return funding.balancesHash().isPresent() && Files.isReadable(file)
        ? new GenesisSource(new StoredBalances(file).size() + development, reader)
        : GenesisSource.of(read(networkFile, funding));
  }

  /** Writes the list into a folder, if there is one, and returns what the network file says. */
  static Funding write(Path folder, Genesis genesis) throws IOException {
    int count = genesis.development() == null ? 0 : genesis.development().count();
    if (genesis.balances().isEmpty()) {
      return new Funding(count, Optional.empty());
    }
    Path file = folder.resolve(NAME);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      Encoder next = new Encoder().u8(Genesis.VERSION).nat(genesis.balances().size());
      for (Amount balance : genesis.balances()) {
        balance.encode(next);
        out.write(next.toArray());
        next.reset();
      }
      out.write(next.bool(false).toArray());
    }
    // The network file is written next, which syncs the folder.
    try (FileChannel written = FileChannel.open(file, StandardOpenOption.WRITE)) {
      written.force(/* metaData= */ true);
    }
    return new Funding(count, Optional.of(hashOf(file)));
  }

  private static Hash hashOf(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file);
        var in = new DigestInputStream(bytes, Hash.sha256())) {
      in.transferTo(OutputStream.nullOutputStream());
      return Hash.read(in.getMessageDigest().digest(), 0);
    }
  }
}
