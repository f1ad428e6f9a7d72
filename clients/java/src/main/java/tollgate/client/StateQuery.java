package tollgate.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import tollgate.kernel.Data;
import tollgate.protocol.Name;
import tollgate.schema.ContractState;
import tollgate.schema.DataJson;
import tollgate.schema.Json;
import tollgate.schema.WholeText;

/**
 * Which of a contract's waiting messages to read.
 *
 * @param name any that the contract publishes
 * @param channel as its source spells it, in its outermost {@code new}
 * @param key only the messages whose first field is this
 * @param cursor that of the page before
 */
public record StateQuery(
    Name name, Optional<String> channel, Optional<Data> key, Optional<String> cursor, int limit) {
  public static StateQuery of(Name name) {
    return new StateQuery(
        name, Optional.empty(), Optional.empty(), Optional.empty(), ContractState.MESSAGES_MAX);
  }

  public StateQuery on(String value) {
    return new StateQuery(name, Optional.of(value), key, cursor, limit);
  }

  public StateQuery withKey(Data value) {
    return new StateQuery(name, channel, Optional.of(value), cursor, limit);
  }

  public StateQuery from(String value) {
    return new StateQuery(name, channel, key, Optional.of(value), limit);
  }

  String target(Heights heights) {
    return Subject.name(name).path()
        + "/state?"
        + heights.parameters()
        + "&limit="
        + limit
        + parameter("channel", channel)
        + parameter("key", key.map(data -> Json.toText(DataJson.of(WholeText.checked(data)))))
        + parameter("cursor", cursor);
  }

  private static String parameter(String name, Optional<String> value) {
    return value
        .map(
            text ->
                "&"
                    + name
                    + "="
                    + URLEncoder.encode(WholeText.checked(text), StandardCharsets.UTF_8))
        .orElse("");
  }
}
