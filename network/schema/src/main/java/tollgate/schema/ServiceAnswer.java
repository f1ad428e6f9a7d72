package tollgate.schema;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * The answer to a {@link ServiceQuery}.
 *
 * @param deployment the service that has the name at that height
 * @param value with its count in place of each stack
 * @param more whether a table has further rows
 */
public record ServiceAnswer(long height, Hash deployment, Data value, boolean more) {
  public static ServiceAnswer fromJson(JsonValue json) {
    return new ServiceAnswer(
        json.get("height").nat(),
        json.get("deployment").hash(),
        DataJson.parse(json.get("value")),
        json.get("more").bool());
  }

  public Map<String, @Nullable Object> toJson() {
    return Json.object(
        "height", height, "deployment", deployment, "value", DataJson.of(value), "more", more);
  }
}
