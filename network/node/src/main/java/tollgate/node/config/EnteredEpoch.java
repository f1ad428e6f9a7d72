package tollgate.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.node.host.DataFolder;
import tollgate.node.host.SetupException;
import tollgate.schema.HandoverList;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.TextFile;

/**
 * The file in a data folder that says which epoch its validator is in. A newer network file must
 * not move it, since it may be the last to hold the state that the next epoch starts from.
 */
public final class EnteredEpoch {
  private static final String NAME = "handovers.json";

  /** No one else knows which epoch this folder is in, so it says so twice. */
  private static final String SPARE = "handovers.spare";

  private static final String FIELD = "handovers";

  private EnteredEpoch() {}

  /** The network in the folder's epoch. An unused folder takes the network file's. */
  static NetworkFile of(Path data, NetworkFile network) throws IOException {
    if (areAlike(data)) {
      return read(data.resolve(NAME), network);
    }
    List<String> complaints = new ArrayList<>();
    for (Path file : Stream.of(NAME, SPARE).map(data::resolve).filter(Files::exists).toList()) {
      try {
        NetworkFile entered = read(file, network);
        var _ = entered.newCommittee();
        return entered;
      } catch (IOException | MalformedException damage) {
        complaints.add(file + " is damaged: " + damage.getMessage());
      }
    }
    if (!complaints.isEmpty()) {
      throw new SetupException(
          "damaged-data", String.join(". ", complaints) + ". Treat the disk as lost.");
    }
    return DataFolder.isUnused(data) ? network : network.atFounding();
  }

  /** Whether both copies are there, and the same. */
  static boolean areAlike(Path data) {
    try {
      return Files.mismatch(data.resolve(NAME), data.resolve(SPARE)) < 0;
    } catch (IOException absentOrDamaged) {
      return false;
    }
  }

  private static NetworkFile read(Path file, NetworkFile network) throws IOException {
    return network.withHandovers(
        JsonValue.read(
            file, NetworkFile.BYTES_MAX, json -> HandoverList.fromJson(json.get(FIELD))));
  }

  /** Moves the folder to the network's last epoch, for good. */
  public static void write(Path data, NetworkFile network) throws IOException {
    String text = Json.toIndentedText(Json.object(FIELD, HandoverList.toJson(network.handovers())));
    TextFile.replace(data.resolve(SPARE), text);
    TextFile.replace(data.resolve(NAME), text);
  }
}
