package tollgate.compiler;

import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.syntax.Position;

/** What a text or a list stands for in the source. Compiled code knows nothing of it. */
public sealed interface Meaning {
  /** Whether values of the two can stand for each other. */
  default boolean isSameAs(Meaning other) {
    return equals(other);
  }

  /** The meanings that need no declaration. */
  enum Basic implements Meaning {
    PLAIN,
    /** A list of at most one item. */
    OPTION
  }

  /**
   * A text that is one of some members' names.
   *
   * @param path as this source names it: {@code State}, or {@code lib.State}
   */
  record Enumeration(String path, List<String> members) implements Meaning {
    private static final String APART = "of_";

    String name() {
      return path.substring(path.lastIndexOf('.') + 1);
    }

    Enumeration from(String imported) {
      return new Enumeration(imported + "." + path, members);
    }

    /** Under a path that no other enumeration has. */
    Enumeration apart() {
      return new Enumeration(name(), members).from(APART + Hash.ofText(members.toString()));
    }

    /** A message about a source that has such paths, with only their names. */
    public static String byNames(String message) {
      return message.replaceAll(APART + "\\p{XDigit}{64}\\.", "");
    }

    String declaration() {
      return "enum " + path + " { " + String.join(", ", members) + " }";
    }

    void require(String member, Position at) {
      if (!members.contains(member)) {
        throw Rejected.type(
            at,
            "`%s` has no member `%s`".formatted(path, member),
            "It has " + String.join(", ", members) + ".");
      }
    }

    /** One that came by two imports is still one. */
    @Override
    public boolean isSameAs(Meaning other) {
      return other instanceof Enumeration it
          && it.name().equals(name())
          && Set.copyOf(it.members).equals(Set.copyOf(members));
    }
  }
}
