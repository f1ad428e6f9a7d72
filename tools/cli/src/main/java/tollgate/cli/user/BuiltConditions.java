package tollgate.cli.user;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Notation;
import tollgate.prover.Inspection.Clearance;
import tollgate.prover.check.Conditions;
import tollgate.prover.check.Conditions.Condition;
import tollgate.schema.Json;

/**
 * What the checks ask of a built program's calls, for a client that cannot run them.
 *
 * @param network the one whose supply they rest on, if they do
 */
record BuiltConditions(Clearance clearance, @Nullable Hash network) {
  Map<String, @Nullable Object> toJson() {
    return Json.object(
        "refusal", refusal(),
        "network", network == null ? null : network.toString(),
        "arguments",
            clearance.conditions().arguments().entrySet().stream()
                .map(it -> toJson(it.getKey(), it.getValue()))
                .toList(),
        "apart", clearance.conditions().apart());
  }

  List<String> lines() {
    return Stream.concat(
            Stream.ofNullable(refusal()).map(it -> "nothing, since " + it),
            clearance.conditions().arguments().entrySet().stream()
                .map(it -> describe(it.getKey(), it.getValue())))
        .toList();
  }

  private @Nullable String refusal() {
    return clearance
        .objection()
        .map(it -> "in line " + it.line() + ", " + it.message() + " (" + it.code() + ")")
        .orElse(null);
  }

  private static Map<String, @Nullable Object> toJson(String name, Condition condition) {
    Map<String, @Nullable Object> json =
        Json.object("name", name, "text", describe(name, condition));
    json.putAll(
        switch (condition) {
          case Conditions.Between(long least, long most) ->
              Json.object("least", Long.toString(least), "most", Long.toString(most));
          case Conditions.Light(long bytes) -> Json.object("weightMax", bytes);
          case Conditions.Exactly(Data value) ->
              Json.object(
                  "encoded",
                  HexFormat.of()
                      .formatHex(new Encoder().list(List.of(value), Data::write).toArray()));
          case Conditions.Unchecked() -> Json.object();
        });
    return json;
  }

  private static String describe(String name, Condition condition) {
    return switch (condition) {
      case Conditions.Between(long least, long most) -> name + " from " + least + " to " + most;
      case Conditions.Light(long bytes) -> name + " of up to " + bytes + " bytes";
      case Conditions.Exactly(Data value) -> name + " = " + Notation.of(value);
      case Conditions.Unchecked() -> "no value of " + name;
    };
  }
}
