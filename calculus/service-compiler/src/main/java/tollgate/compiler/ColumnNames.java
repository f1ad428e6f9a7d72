package tollgate.compiler;

import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Node;

/**
 * Compares the names of columns. Compiled code knows only their places, so two addresses in the
 * wrong order would pay the wrong party.
 */
final class ColumnNames {
  private ColumnNames() {}

  /** Whether a name is that of another column of a tuple than this one. */
  static boolean isElsewhere(SourceType tuple, String name, int column) {
    return !name.isEmpty() && tuple.names().contains(name) && tuple.names().indexOf(name) != column;
  }

  /**
   * The column that an item of a tuple, a prefix or a pattern stands for.
   *
   * @param label the name that is written before the item, or empty
   */
  static SourceType columnFor(SourceType tuple, int index, String label, Node item) {
    String name = label.isEmpty() && item instanceof Node.Name it ? it.text() : label;
    String column = tuple.names().get(index);
    if (isElsewhere(tuple, name, index) || differ(label, column)) {
      throw Rejected.type(
          item.at(),
          misplaced(name, column, tuple),
          "Give the columns in the declared order. If you mean this, write `" + column + ": ...`.");
    }
    return tuple.parts().get(index);
  }

  /** How a copy of a type contradicts the type, in words. */
  static Optional<String> contradiction(SourceType declared, SourceType copy) {
    return difference(declared, copy, ColumnNames::differ);
  }

  /** The same for a type's next version, which also drops no name: a third could then move it. */
  static Optional<String> change(SourceType declared, SourceType next) {
    return difference(declared, next, (was, now) -> !was.isEmpty() && !was.equals(now))
        .or(() -> lostMeaning(declared, next));
  }

  /** What is stored must still be a member, and what was any text must not pass for one. */
  private static Optional<String> lostMeaning(SourceType was, SourceType now) {
    if (was.meaning() instanceof Meaning.Enumeration before
        && now.meaning() instanceof Meaning.Enumeration after
        && before.name().equals(after.name())) {
      return before.members().stream()
          .filter(it -> !after.members().contains(it))
          .findFirst()
          .map(it -> "`%s` has lost its member `%s`".formatted(after.path(), it));
    }
    if (!was.meaning().equals(now.meaning())) {
      return Optional.of(now + " stands in the place of " + was);
    }
    return IntStream.range(0, Math.min(was.parts().size(), now.parts().size()))
        .mapToObj(i -> lostMeaning(was.parts().get(i), now.parts().get(i)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<String> difference(
      SourceType declared, SourceType other, BiPredicate<String, String> isWrong) {
    int size = declared.parts().size();
    if (!other.is(declared.erased().kind()) || other.parts().size() != size) {
      return Optional.empty(); // The kernel compares shapes.
    }
    for (int i = 0; declared.is(Kind.TUPLE) && i < size; i++) {
      String name = other.names().get(i);
      if (isElsewhere(declared, name, i) || isWrong.test(declared.names().get(i), name)) {
        return Optional.of(misplaced(name, declared.names().get(i), declared));
      }
    }
    return IntStream.range(0, size)
        .mapToObj(i -> difference(declared.parts().get(i), other.parts().get(i), isWrong))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static boolean differ(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
  }

  private static String misplaced(String name, String column, SourceType tuple) {
    return "%s stands in the place of %s in %s".formatted(quoted(name), quoted(column), tuple);
  }

  private static String quoted(String name) {
    return name.isEmpty() ? "a column with no name" : "`" + name + "`";
  }
}
