package tollgate.prover.draft;

import java.util.List;
import tollgate.kernel.Position;

/**
 * The {@code at} of a draft's term tells one place in the source from all others, and rewrites go
 * by it. A kernel {@link Position} cannot, past its last line or column. There it is negative, and
 * stands for the index of a token.
 *
 * @param tokens where each token of the source is
 */
public record Places(List<tollgate.syntax.Position> tokens) {
  public static final Places NONE = new Places(List.of());

  public static int at(tollgate.syntax.Position place) {
    int packed = Position.of(place.line(), place.column());
    boolean fits =
        Position.line(packed) == place.line() && Position.column(packed) == place.column();
    return fits ? packed : ~place.token();
  }

  /** As a program holds it. */
  public int position(int at) {
    return Position.of(line(at), column(at));
  }

  public int line(int at) {
    return at < 0 ? tokens.get(~at).line() : Position.line(at);
  }

  public int column(int at) {
    return at < 0 ? tokens.get(~at).column() : Position.column(at);
  }
}
