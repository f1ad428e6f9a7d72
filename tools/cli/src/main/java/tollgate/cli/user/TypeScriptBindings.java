package tollgate.cli.user;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.schema.Json;

/**
 * A service's outline as a TypeScript module. It is only data, from which the client's {@code
 * bindings.ts} derives the types and the calls. Every name is in a string, so none can be code.
 */
final class TypeScriptBindings {
  private TypeScriptBindings() {}

  static String of(Hash program, Outline outline, Object reviewed) {
    return """
      // Written by `tollgate bindings`. Pass it to `client.service`.
      import type { Bindings } from "@tollgate/client";

      export default {
        program: "%s",
        methods: %s,
        views: %s,
        cells: %s,
        tables: %s,
        reviewed: %s,
      } as const satisfies Bindings;\
      """
        .formatted(
            program,
            methods(outline, false),
            methods(outline, true),
            members(outline.cells().stream().map(it -> member(it.name(), type(it)))),
            members(outline.tables().stream().map(TypeScriptBindings::table)),
            Json.toText(reviewed));
  }

  private static String methods(Outline outline, boolean areViews) {
    return members(
        outline.methods().stream()
            .filter(it -> it.isView() == areViews)
            .map(TypeScriptBindings::method));
  }

  private static String method(Outline.Method method) {
    return member(
        method.name(),
        "{ parameters: %s, result: %s }"
            .formatted(columns(method.parameters()), type(method.result())));
  }

  private static String table(Outline.Table table) {
    return member(
        table.name(), "{ key: %s, row: %s }".formatted(type(table.key()), type(table.row())));
  }

  private static String members(Stream<String> members) {
    String lines = members.collect(joining());
    return lines.isEmpty() ? "{}" : "{\n" + lines + "  }";
  }

  /** Without brackets, {@code __proto__} would set the object's prototype. */
  private static String member(String name, String value) {
    String key = name.equals("__proto__") ? "[" + quoted(name) + "]" : quoted(name);
    return "    " + key + ": " + value + ",\n";
  }

  private static String type(Outline.Named named) {
    return switch (named.type().kind()) {
      case TUPLE -> columns(named.parts());
      case LIST ->
          "{ list: %s, max: %s }".formatted(type(named.parts().getFirst()), named.type().bound());
      default ->
          named.members().isEmpty()
              ? quoted(named.type().toString())
              : named.members().stream()
                  .map(TypeScriptBindings::quoted)
                  .collect(joining(", ", "{ oneOf: [", "] }"));
    };
  }

  private static String columns(List<Outline.Named> columns) {
    return columns.stream()
        .map(it -> "[" + quoted(it.name()) + ", " + type(it) + "]")
        .collect(joining(", ", "[", "]"));
  }

  /** In ASCII, since a built program's names may be any text. */
  private static String quoted(String text) {
    return text.chars()
        .mapToObj(
            c ->
                c < ' ' || c > '~' || c == '"' || c == '\\'
                    ? "\\u%04x".formatted(c)
                    : Character.toString(c))
        .collect(joining("", "\"", "\""));
  }
}
