package tollgate.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;

/**
 * Data as JSON, with no two values alike. Nil is null, a list is an array, and a Bool and a String
 * are themselves. Anything else is an object whose one field names its kind. An Int is in digits,
 * which no parser rounds.
 */
public final class DataJson {
  private DataJson() {}

  public static @Nullable Object of(Data data) {
    return switch (data) {
      case Data.Nil _ -> null;
      case Data.Bool bool -> bool.value();
      case Data.Text text -> text.value();
      case Data.Int number -> Map.of("int", Long.toString(number.value()));
      case Data.Uri uri -> Map.of("uri", uri.value());
      case Data.Blob blob -> Map.of("bytes", blob.value());
      case Data.ListOf list -> of(list.items());
      case Data.Tuple tuple -> Map.of("tuple", of(tuple.items()));
      case Data.SetOf set -> Map.of("set", of(set.items()));
      case Data.MapOf map ->
          Map.of(
              "map",
              map.entries().stream().map(each -> of(List.of(each.key(), each.value()))).toList());
    };
  }

  public static Data parse(JsonValue json) {
    return switch (json.plain()) {
      case null -> Data.NIL;
      case Boolean flag -> new Data.Bool(flag);
      case String _ -> new Data.Text(json.text());
      case List<?> _ -> new Data.ListOf(json.list(DataJson::parse));
      case Map<?, ?> map when map.size() == 1 -> parse(json.fields().entrySet().iterator().next());
      default -> throw json.complaint("is not data. An Int is written {\"int\": \"5\"}");
    };
  }

  private static Data parse(Map.Entry<String, JsonValue> tagged) {
    JsonValue json = tagged.getValue();
    return switch (tagged.getKey()) {
      case "int" -> new Data.Int(json.textAs(Long::parseLong));
      case "uri" -> new Data.Uri(json.text());
      case "bytes" -> new Data.Blob(json.hex());
      case "tuple" -> new Data.Tuple(json.list(DataJson::parse));
      case "set" -> new Data.SetOf(json.list(DataJson::parse));
      case "map" -> new Data.MapOf(json.list(DataJson::parseEntry));
      default -> throw json.complaint("is not a kind of data");
    };
  }

  private static Data.Entry parseEntry(JsonValue json) {
    List<Data> pair = json.list(DataJson::parse);
    if (pair.size() != 2) {
      throw json.complaint("must be a key and its value");
    }
    return new Data.Entry(pair.getFirst(), pair.getLast());
  }

  /** A value that may not be data, and then is only its text. */
  public static @Nullable Object of(Optional<Data> data, String text) {
    return data.isPresent() ? of(data.get()) : Map.of("printed", text);
  }

  private static List<@Nullable Object> of(List<Data> items) {
    List<@Nullable Object> json = new ArrayList<>(items.size());
    items.forEach(item -> json.add(of(item)));
    return json;
  }
}
