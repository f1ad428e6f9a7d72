package tollgate.launch;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import tollgate.node.NodeMain;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.schema.NetworkFile;
import tollgate.schema.Tenure;
import tollgate.schema.TextFile;

/** The followers that one folder runs on this machine, each in a folder {@code follower-N}. */
public final class Followers {
  public static final int COUNT_MAX = 64;
  static final String PREFIX = "follower-";

  private final Path folder;
  private final NetworkFile network;

  public Followers(Path folder, NetworkFile network) {
    this.folder = folder;
    this.network = network;
  }

  /** Writes a follower's config into its own folder, and makes its key unless it has one. */
  public static Path prepare(Path own, NodeConfig config) throws IOException {
    Path file = Files.createDirectories(own).resolve(NodeConfig.NAME);
    Path key = own.resolve(config.key());
    if (!Files.exists(key)) {
      ValidatorKeyFile.create(key);
    }
    TextFile.replace(file, config.toText());
    return file;
  }

  /** Makes those of the first so many that do not exist yet. */
  public void create(int count, IntFunction<NodeConfig> configOf) throws IOException {
    for (int index = 0; index < count; index++) {
      if (!Files.exists(folderOf(index).resolve(NodeConfig.NAME))) {
        prepare(folderOf(index), configOf.apply(index));
      }
    }
  }

  /** Comes before the validators start. Lists them there, if there are any or some are wanted. */
  void listAt(Fleet validators, int wanted) throws IOException {
    if (wanted > 0 || !fleet().members().isEmpty()) {
      Listing.admitAt(validators);
    }
  }

  /** Leaves out any that has joined the committee, and so is a validator. */
  public Fleet fleet() throws IOException {
    List<ValidatorProcess> all = new ArrayList<>();
    for (int index = 0; index < COUNT_MAX; index++) {
      Path file = folderOf(index).resolve(NodeConfig.NAME);
      if (Files.exists(file)) {
        NodeConfig config = NodeConfig.read(file);
        NetworkFile.Seat seat =
            NodeFiles.seatOfFollower(config, ValidatorKeyFile.read(config.key()));
        if (network.indexOf(seat.member().identity()).isEmpty()) {
          URI api = HostFolder.localApi(config, seat);
          all.add(new ValidatorProcess(new Tenure(index, seat, false), api, folderOf(index)));
        }
      }
    }
    return new Fleet(all);
  }

  /** Starts those that are not running, on their own cores or else on these, and does not wait. */
  public Fleet start(Cores shared, Fleet validators) throws IOException {
    Fleet fleet = fleet();
    for (ValidatorProcess follower : fleet.members()) {
      Listing.direct(follower, validators);
      fleet.start(
          follower, NodeMain.class, follower.cores().count() > 0 ? follower.cores() : shared);
    }
    return fleet;
  }

  private Path folderOf(int index) {
    return folder.resolve(PREFIX + index);
  }
}
