package tollgate.schema;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import tollgate.kernel.Data;

/** A question to a service. It is free and unsigned, and changes nothing. */
public sealed interface ServiceQuery {
  /** The answer is what the view returns. */
  record View(String name, List<Data> arguments) implements ServiceQuery {}

  /** The answer maps these cells' names to their values, or those of all if none is named. */
  record Cells(List<String> names) implements ServiceQuery {}

  /**
   * The answer lists pairs of key and value, in the order of their keys.
   *
   * @param under the whole key, or the first fields of one that is a tuple
   * @param after the last key of the page before
   */
  record Rows(String table, List<Data> under, Optional<Data> after, int limit)
      implements ServiceQuery {
    public static final int USUAL = 50;
    public static final int MAX = 1000;
  }

  default Object toJson() {
    return switch (this) {
      case View it ->
          Json.object("view", it.name(), "arguments", Json.each(it.arguments(), DataJson::of));
      case Cells it -> Json.object("cells", it.names());
      case Rows it ->
          Json.object(
              "table", it.table(),
              "under", Json.each(it.under(), DataJson::of),
              "after", it.after().map(DataJson::of),
              "limit", it.limit());
    };
  }

  /** A field that it does not know is refused, since a slip in one would widen the question. */
  static ServiceQuery fromJson(JsonValue json) {
    Set<String> given = json.fields().keySet();
    if (given.equals(Set.of("cells"))) {
      return new Cells(json.get("cells").list(JsonValue::text));
    } else if (given.contains("view") && Set.of("view", "arguments").containsAll(given)) {
      return new View(json.get("view").text(), valuesIn(json, "arguments"));
    } else if (!given.contains("table")
        || !Set.of("table", "under", "after", "limit").containsAll(given)) {
      throw json.complaint("must be {view, arguments}, {cells} or {table, under, after, limit}");
    }
    long limit = json.find("limit").map(JsonValue::nat).orElse((long) Rows.USUAL);
    if (limit < 1 || limit > Rows.MAX) {
      throw json.get("limit").complaint("must be from 1 to " + Rows.MAX);
    }
    return new Rows(
        json.get("table").text(),
        valuesIn(json, "under"),
        json.find("after").map(DataJson::parse),
        (int) limit);
  }

  private static List<Data> valuesIn(JsonValue json, String field) {
    return json.find(field).map(it -> it.list(DataJson::parse)).orElse(List.of());
  }
}
