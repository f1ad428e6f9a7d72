package tollgate.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of a receive, such as {@code a, @b <- channel}.
 *
 * @param request what {@code a <- channel!?(request)} sends first
 */
public record Bind(Formals formals, Arrow arrow, Name channel, List<Proc> request) {
  /** The patterns for a message's fields, and perhaps {@code ...@rest}. */
  public record Formals(List<Name> patterns, @Nullable Proc rest) {}

  public enum Arrow {
    /** {@code <-} */
    ONCE,
    /** {@code <=} */
    REPEAT,
    /** {@code <<-} */
    PEEK,
    /** {@code <- channel?!} answers a synchronous send. */
    ACKNOWLEDGE,
    /** {@code <- channel!?(request)} */
    REQUEST
  }
}
