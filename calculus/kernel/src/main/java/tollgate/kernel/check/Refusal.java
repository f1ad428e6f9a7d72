package tollgate.kernel.check;

import java.util.Locale;
import tollgate.kernel.Position;

/**
 * Why a program, or a call of one, is not accepted.
 *
 * @param at the {@link Position} of the term at fault, or of the last one before it
 */
public record Refusal(Cause cause, String message, int at) implements Verdict, Instantiation {
  public enum Cause {
    /** The bytes are not a program within the limits. */
    MALFORMED,
    /** A variable is out of scope, or a binder is out of place. */
    SCOPE,
    /** A stack is copied, hidden or kept where it could be used again, or one is missing. */
    LINEARITY,
    /** A send or receive assumes a shape that its channel does not have. */
    SHAPE,
    /** A cost depends on a size that nothing in hand pays for. */
    UNKNOWN_SIZE,
    /** A body needs more than it has in hand. */
    UNDERFUNDED,
    /** A number of tokens does not fit in 63 bits. */
    OVERFLOW,
    /** Too many variables, stacks or measures are live at once. */
    LIMIT,
    /** The arguments or purses do not fit the program's header. */
    ARGUMENTS,
    /** A value in a service or a block has not the shape that its use needs. */
    TYPE,
    /** A view changes something, or code speaks for someone whom it may not. */
    EFFECT
  }

  /** The stable name of the cause, such as {@code unknown_size}. */
  public String code() {
    return cause.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return at == Position.NONE
        ? message
        : Position.line(at) + ":" + Position.column(at) + ": " + message;
  }
}
