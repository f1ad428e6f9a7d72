package tollgate.node.genesis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile.Seat;

/** What an operator hands in to join a new network: public keys, a region and addresses. */
public final class Card {
  private static final String FORMAT = "tollgate-validator-card";
  private static final int VERSION = 1;

  private Card() {}

  public static Seat read(Path file) throws IOException {
    return JsonValue.read(file, json -> Seat.fromJson(json.checkFormat(FORMAT, VERSION)));
  }

  public static String toText(Seat seat) {
    Map<String, @Nullable Object> json = Json.object("format", FORMAT, "version", VERSION);
    json.putAll(seat.toJson());
    return Json.toIndentedText(json);
  }
}
