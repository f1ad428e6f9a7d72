package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * A page of the messages that wait on a contract's names, oldest first, by one validator's word.
 *
 * @param deployment the one that publishes the name now
 * @param cursor where to go on from, on any validator. Absent on the last page
 */
public record ContractState(
    long height, Hash deployment, List<Message> messages, Optional<String> cursor) {
  public static final int MESSAGES_MAX = 200;

  /** The channel is named as the contract's source spells it. */
  public record Message(String channel, List<Field> fields) {}

  public sealed interface Field {
    record Value(Data data) implements Field {}

    record Tokens(long count) implements Field {}

    /** A value with a name or a process in it. */
    record Printed(String text) implements Field {}
  }

  public static ContractState fromJson(JsonValue json) {
    return new ContractState(
        json.get("height").nat(),
        json.get("deployment").hash(),
        json.get("messages")
            .list(
                each ->
                    new Message(
                        each.get("channel").text(),
                        each.get("fields").list(ContractState::fieldOf))),
        json.find("cursor").map(JsonValue::text));
  }

  public Object toJson() {
    List<?> each =
        messages.stream()
            .map(
                message ->
                    Json.object(
                        "channel",
                        message.channel(),
                        "fields",
                        message.fields().stream().map(ContractState::toJson).toList()))
            .toList();
    return Json.object(
        "height", height, "deployment", deployment, "messages", each, "cursor", cursor);
  }

  public static @Nullable Object toJson(Field field) {
    return switch (field) {
      case Field.Value(Data data) -> DataJson.of(data);
      case Field.Tokens(long count) -> Map.of("tokens", Long.toString(count));
      case Field.Printed(String text) -> DataJson.of(Optional.empty(), text);
    };
  }

  private static Field fieldOf(JsonValue json) {
    Map<String, JsonValue> tagged = json.plain() instanceof Map ? json.fields() : Map.of();
    if (tagged.containsKey("tokens")) {
      return new Field.Tokens(json.get("tokens").textAs(Long::parseLong));
    }
    return tagged.containsKey("printed")
        ? new Field.Printed(json.get("printed").text())
        : new Field.Value(DataJson.parse(json));
  }
}
