package tollgate.compiler;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;

/** What a client sees of a service, with the names that only its source gives to columns. */
public record Outline(
    List<Method> methods, List<Named> cells, List<Table> tables, Set<String> shared) {
  /** Whether it declares a type, an enumeration or a constant of this name. */
  public boolean shares(String name) {
    return shared.contains(name);
  }

  /** One that it publishes. */
  public Method method(String name) {
    return methods.stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }

  /**
   * A parameter, a cell, a column or a bare type.
   *
   * @param name empty if it has none
   * @param parts a tuple's columns, or a list's item
   * @param meaning whether a text is an enumeration, or a list an optional value
   */
  public record Named(String name, Type type, List<Named> parts, Meaning meaning) {
    public static Named of(Type type) {
      return named("", SourceType.of(type));
    }

    /** With each stack's count in its place. */
    public Named counted() {
      return named(name, inSource().counted());
    }

    /** Those of an enumeration. Any other type has none. */
    public List<String> members() {
      return meaning instanceof Meaning.Enumeration it ? it.members() : List.of();
    }

    /** The declarations that its {@link #spelling} needs, a line each. */
    public Stream<String> declarations() {
      return inSource().enumerations().map(it -> it.apart().declaration() + "\n");
    }

    /** Its type, as a source would write it. */
    public String spelling() {
      if (meaning instanceof Meaning.Enumeration it) {
        return it.apart().path();
      }
      return switch (type.kind()) {
        case LIST ->
            meaning == Meaning.Basic.OPTION
                ? "Option<" + parts.getFirst().spelling() + ">"
                : "List<" + parts.getFirst().spelling() + ", " + type.bound() + ">";
        case TUPLE ->
            parts.stream()
                .map(it -> (it.name.isEmpty() ? "" : it.name + ": ") + it.spelling())
                .collect(Collectors.joining(", ", "(", ")"));
        default -> type.toString();
      };
    }

    /** Its type for a reader, with each enumeration's name. */
    public String shown() {
      return inSource().unnamed().toString();
    }

    private SourceType inSource() {
      return new SourceType(
              type,
              type.kind() == Type.Kind.TUPLE ? parts.stream().map(Named::name).toList() : List.of(),
              parts.stream().map(Named::inSource).toList())
          .meaning(meaning);
    }
  }

  public record Method(String name, boolean isView, List<Named> parameters, Named result) {}

  public record Table(String name, Named key, Named row) {
    /** What {@code rows(countMax)} gives. */
    public Named rows(int countMax) {
      SourceType item = SourceType.tuple(List.of("", ""), List.of(key.inSource(), row.inSource()));
      return named(name, SourceType.list(item.counted(), countMax));
    }
  }

  /** The types are the program's. The source gives names only where it has the same types. */
  public static Outline of(Service service, String source) {
    Globals written = ServiceCompiler.globalsIn(source);
    return new Outline(
        ServiceInterface.of(service, source).methods.values().stream()
            .map(Outline::methodOf)
            .toList(),
        service.cells().stream().map(it -> cell(it, written.cells.get(it.name()))).toList(),
        service.tables().stream().map(it -> table(it, written.tables.get(it.name()))).toList(),
        Stream.concat(
                written.types.declared().keySet().stream(), written.constants.keySet().stream())
            .collect(Collectors.toSet()));
  }

  /** The same for what a block returns. */
  public static Named resultOf(Type type, String source, ServiceImport.Resolver resolver) {
    return namedLike("", type, ServiceCompiler.globalsIn(source, resolver).output);
  }

  /** The same for one of a program's parameters. */
  public static Named parameterOf(String name, Type type, String source) {
    return type.parts().isEmpty() && type.kind() != Type.Kind.TEXT
        ? Named.of(type)
        : namedLike(name, type, ServiceCompiler.globalsIn(source).parameters.get(name));
  }

  private static Method methodOf(MethodType method) {
    List<String> names = method.signature().parameters().stream().map(Field::name).toList();
    return new Method(
        method.name(),
        method.signature().isView(),
        named(names, method.parameters()),
        named("", method.result()));
  }

  private static Named cell(Field cell, Variable.@Nullable Single written) {
    return namedLike(cell.name(), cell.type(), written == null ? null : written.type());
  }

  private static Table table(Service.Table table, Globals.@Nullable Table written) {
    return new Table(
        table.name(),
        namedLike("", table.key(), written == null ? null : written.key()),
        namedLike("", table.value(), written == null ? null : written.row()));
  }

  private static Named namedLike(String name, Type type, @Nullable SourceType written) {
    return named(name, SourceType.of(type, written));
  }

  private static Named named(String name, SourceType type) {
    List<String> names = type.is(Type.Kind.LIST) ? List.of("") : type.names();
    return new Named(name, type.erased(), named(names, type.parts()), type.meaning());
  }

  private static List<Named> named(List<String> names, List<SourceType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> named(names.get(i), types.get(i)))
        .toList();
  }
}
