package tollgate.compiler;

import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Escapes;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.ServiceParser;

/**
 * Copies the types and constants that a source takes from its imports to the end of its text, as
 * declarations such as {@code const lib.FEE = 2}. The text that a program carries then says all
 * that it means, with no other file, and whatever its imports later become.
 */
final class SharedNames {
  private final Globals globals;

  /** By name, each after those that it uses. */
  private final Map<String, String> copies = new LinkedHashMap<>();

  private SharedNames(Globals globals) {
    this.globals = globals;
  }

  /** {@code globals} has the text's declarations, and what its imports offer. */
  static String copiedTo(String text, Globals globals) {
    SharedNames names = new SharedNames(globals);
    ServiceParser.dottedNamesIn(text).forEach(names::copy);
    return names.copies.isEmpty()
        ? text
        : names.copies.values().stream()
            .collect(Collectors.joining("\n", text + "\n// Copied from its imports:\n", "\n"));
  }

  static boolean isCopy(String name) {
    return name.contains(".");
  }

  /** An import's type, with this source's copies of the enumerations in it. */
  static SourceType inOwnTerms(SourceType type, String imported, TypeNames own) {
    if (type.meaning() instanceof Meaning.Enumeration it) {
      return own.find(imported + "." + it.path()).orElse(type);
    }
    return type.withParts(type.parts().stream().map(it -> inOwnTerms(it, imported, own)).toList());
  }

  static Rejected unshared(Node.Name path, Diagnostics errors) {
    return errors.unknown(
        path.at(),
        "shared type or constant",
        path.text(),
        "An imported service shares its types, enumerations and constants, but for those that use its parameters or assets.");
  }

  private void copy(String dotted) {
    String from = dotted.substring(0, dotted.indexOf('.'));
    ImportedService service = globals.imports.get(from);
    if (service == null) {
      return;
    }
    String name = dotted.substring(from.length() + 1).replace("(", "");
    String path = from + "." + name;
    MethodType method = service.offers().methods.get(name);
    SourceType type = service.offers().types.get(name);
    Value constant = service.offers().constants.get(name);
    if (method != null && dotted.endsWith("(")) {
      method.asTuple().enumerations().forEach(it -> copy(it, from));
    } else if (type != null && !hasOwnAsset(type)) {
      String written = copied(type, from);
      add(path, "type " + path + " = " + written);
    } else if (constant != null && isLiteral(constant)) {
      add(path, "const " + path + " = " + written(constant, from));
    }
  }

  private void copy(Meaning.Enumeration shared, String from) {
    Meaning.Enumeration copy = shared.from(from);
    add(copy.path(), copy.declaration());
  }

  private void add(String path, String declaration) {
    if (!globals.has(path)) {
      copies.putIfAbsent(path, declaration);
    }
  }

  /** Copies the enumerations in a type, and gives it as this source would write it. */
  private String copied(SourceType type, String from) {
    type.enumerations().forEach(it -> copy(it, from));
    return qualified(type, from).toString();
  }

  private static SourceType qualified(SourceType type, String from) {
    return type.meaning() instanceof Meaning.Enumeration it
        ? type.meaning(it.from(from))
        : type.withParts(type.parts().stream().map(it -> qualified(it, from)).toList());
  }

  private static boolean hasOwnAsset(SourceType type) {
    return type.is(Kind.STACK)
        ? type.bound() != Type.TOKEN
        : type.parts().stream().anyMatch(SharedNames::hasOwnAsset);
  }

  private static boolean isLiteral(Value constant) {
    return constant.number() != null || constant.term() instanceof Term.Literal;
  }

  private String written(Value constant, String from) {
    SourceType type = constant.type();
    return switch (constant.term()) {
      case Term.Literal(Data.Text(String text)) ->
          type.hasEnumeration() ? copied(type, from) + "." + text : Escapes.quoted(text);
      case Term.Literal(Data.Bool(boolean truth)) -> String.valueOf(truth);
      case Term.Literal(Data.Blob blob) when type.is(Kind.ADDRESS) ->
          "toAddress(\"" + TextForm.ADDRESS.format(Hash.read(blob.value().array(), 0)) + "\")";
      case Term.Literal(Data.Blob blob) ->
          type.is(Kind.ASSET)
              ? "token"
              : "hexToBytes(\"" + HexFormat.of().formatHex(blob.value().array()) + "\")";
      default -> String.valueOf(constant.number());
    };
  }
}
