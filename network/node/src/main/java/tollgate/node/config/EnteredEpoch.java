package tollgate.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.node.host.DataFolder;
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
  private static final String FIELD = "handovers";

  private EnteredEpoch() {}

  /** The network in the folder's epoch. An unused folder takes the network file's. */
  static NetworkFile of(Path data, NetworkFile network) throws IOException {
    Path file = data.resolve(NAME);
    if (Files.exists(file)) {
      return network.withHandovers(
          JsonValue.read(
              file, NetworkFile.BYTES_MAX, json -> HandoverList.fromJson(json.get(FIELD))));
    }
    return DataFolder.isUnused(data) ? network : network.atFounding();
  }

  /** Moves the folder to the network's last epoch, for good. */
  public static void write(Path data, NetworkFile network) throws IOException {
    TextFile.replace(
        data.resolve(NAME),
        Json.toIndentedText(Json.object(FIELD, HandoverList.toJson(network.handovers()))));
  }
}
