package tollgate.soundness.services;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.soundness.services.Values.Tuple;

/** A type as a source has it. Its values are those of {@link Values}. */
record Shape(Kind kind, String name, List<Shape> parts) {
  enum Kind {
    NUMBER,
    BOOL,
    TEXT,
    ENUMERATION,
    OPTION,
    LIST,
    TUPLE
  }

  static final Shape NUMBER = of(Kind.NUMBER);
  static final Shape BOOL = of(Kind.BOOL);
  static final Shape TEXT = of(Kind.TEXT);
  static final int ITEMS_MAX = 2;

  static Shape of(Kind kind, Shape... parts) {
    return new Shape(kind, "", List.of(parts));
  }

  Shape named(String as) {
    return new Shape(kind, as, parts);
  }

  /** The type of one of a value's items or columns. */
  Shape part(int index) {
    return parts.get(kind == Kind.TUPLE ? index : 0);
  }

  /** As a caller with no source has it: texts for members, and lists for optional values. */
  String erased() {
    return switch (kind) {
      case ENUMERATION -> TEXT.erased();
      case OPTION -> "List<" + part(0).erased() + ", 1>";
      default -> definition(parts.stream().map(Shape::erased).toList(), "" + ITEMS_MAX);
    };
  }

  /** {@code path} leads to the file that declares the names, and is empty in that file. */
  String spelled(String path) {
    return name.isEmpty() ? definition(path) : path + name;
  }

  String definition(String path) {
    return definition(parts.stream().map(it -> it.spelled(path)).toList(), path + "ITEMS");
  }

  private String definition(List<String> inner, String itemsMax) {
    return switch (kind) {
      case NUMBER -> "Nat";
      case BOOL -> "Bool";
      case TEXT, ENUMERATION -> "String<24>";
      case OPTION -> "Option<" + inner.getFirst() + ">";
      case LIST -> "List<" + inner.getFirst() + ", " + itemsMax + ">";
      case TUPLE -> "(" + String.join(", ", inner) + ")";
    };
  }

  String literal(Object value, String path) {
    if (parts.isEmpty()) {
      return kind == Kind.ENUMERATION ? path + name + "." + value : printed(value);
    }
    List<?> items = Values.items(value);
    String all =
        IntStream.range(0, items.size())
            .mapToObj(i -> part(i).literal(items.get(i), path))
            .collect(joining(", "));
    return switch (kind) {
      case OPTION -> items.isEmpty() ? "none" : "some(" + all + ")";
      case LIST -> "[" + all + "]";
      default -> "(" + all + ")";
    };
  }

  /** Whether a value of the right form has only these members, by each enumeration's name. */
  boolean admits(Object value, Map<String, List<String>> members) {
    if (parts.isEmpty()) {
      return kind != Kind.ENUMERATION || members.get(name).contains(value);
    }
    List<?> items = Values.items(value);
    return (kind != Kind.OPTION || items.size() <= 1)
        && IntStream.range(0, items.size()).allMatch(i -> part(i).admits(items.get(i), members));
  }

  /** As a receipt shows it, which is also a literal of the {@link #erased} type. */
  static String printed(Object value) {
    return switch (value) {
      case String it -> '"' + it + '"';
      case List<?> it -> it.stream().map(Shape::printed).collect(joining(", ", "[", "]"));
      case Tuple it -> it.fields().stream().map(Shape::printed).collect(joining(", ", "(", ")"));
      default -> value.toString();
    };
  }
}
