package tollgate.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.machine.Contents;
import tollgate.protocol.ValueText;
import tollgate.schema.ContractState;
import tollgate.schema.ContractState.Field;
import tollgate.schema.DataJson;
import tollgate.schema.JsonValue;

/** Between the API's terms for a contract's state and the machine's. */
final class StatePages {
  private static final int MESSAGES_USUAL = 50;
  private static final int FIELD_BYTES = 32;

  private StatePages() {}

  static Contents.Query query(Request request) {
    return new Contents.Query(
        request.find("channel", Function.identity()),
        request.find("key", text -> DataJson.parse(JsonValue.parse(text))),
        request.number("cursor", 0, Long.MAX_VALUE),
        (int) Math.max(1, request.number("limit", MESSAGES_USUAL, ContractState.MESSAGES_MAX)));
  }

  /** The page's values are all parsed before it is written. */
  static Weight weigh(Contents contents) {
    long bytes = 0;
    for (Contents.Row row : contents.rows()) {
      for (Contents.Field field : row.fields()) {
        bytes +=
            FIELD_BYTES + (field instanceof Contents.Field.Printed it ? it.text().length() : 0);
      }
    }
    return Weight.of(2 * bytes, Weights.DECODED_BYTES_PER_BYTE * bytes);
  }

  static ContractState of(Contents contents, long height) {
    List<ContractState.Message> messages =
        contents.rows().stream()
            .map(
                row ->
                    new ContractState.Message(
                        row.channel(), row.fields().stream().map(StatePages::of).toList()))
            .toList();
    Optional<String> cursor = contents.next().stream().mapToObj(Long::toString).findAny();
    return new ContractState(height, contents.deployment(), messages, cursor);
  }

  private static Field of(Contents.Field field) {
    return switch (field) {
      case Contents.Field.Tokens(long count) -> new Field.Tokens(count);
      case Contents.Field.Printed(String text) ->
          ValueText.parse(text)
              .<Field>map(Field.Value::new)
              .orElseGet(() -> new Field.Printed(text));
    };
  }
}
