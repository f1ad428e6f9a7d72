package tollgate.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pattern. Its binders take consecutive slots from left to right. Matching has no steps of its
 * own; the machine caps its work. No pattern looks inside a bundle.
 */
public sealed interface Pattern extends Node {
  Pattern WILDCARD = new Wildcard();

  record Wildcard() implements Pattern {}

  record Bind(int slot) implements Pattern {}

  /** Matches an equal value. */
  record Literal(Data value) implements Pattern {}

  /** {@code =x}: matches the value in a slot that was bound before this match or receive. */
  record Same(int slot) implements Pattern {}

  /** Matches every value of a kind. */
  enum Type implements Pattern {
    BOOL,
    INT,
    TEXT,
    URI,
    BYTES
  }

  /**
   * A value made of parts. Without a {@code rest} the items account for all of them. With one, it
   * matches the value of the same form that holds the parts left over.
   */
  record Compound(Form form, List<Pattern> items, @Nullable Pattern rest) implements Pattern {}

  enum Form {
    LIST,
    /** It has no rest. */
    TUPLE,
    /** Each item matches a different member. */
    SET,
    /** Keys and values alternate, and each pair matches a different entry. */
    MAP,
    /** {@code P | Q}: the items share out the parts of a process (see {@link Expr.Quote}). */
    PAR,
    /** {@code c!(v)}: the channel, then the arguments. It has no rest. */
    SEND,
    /** {@code c!!(v)}, likewise. */
    PERSISTENT_SEND
  }

  record And(Pattern left, Pattern right) implements Pattern {}

  /** Neither side binds anything. */
  record Or(Pattern left, Pattern right) implements Pattern {}

  /** It binds nothing. */
  record Not(Pattern negated) implements Pattern {}
}
