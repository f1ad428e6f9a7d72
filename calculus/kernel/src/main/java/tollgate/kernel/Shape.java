package tollgate.kernel;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The messages of one arity on a channel: their fields, and the toll that each carries, over the
 * sizes of those fields.
 *
 * <p>Every send and receive states the shape that its proof assumes. Where the checker knows the
 * channel's type, it compares the two. The machine always does, which is the type test for a name
 * that came out of a message, a collection or a computation.
 */
public record Shape(List<Sort> fields, Linear toll) {
  private static final List<Shape> PLAIN =
      IntStream.rangeClosed(0, Limits.ARITY_MAX)
          .mapToObj(
              n -> new Shape(List.copyOf(Collections.nCopies(n, Sort.Basic.ANY)), Linear.ZERO))
          .toList();

  /** Fields of any value and no toll. */
  public static Shape plain(int arity) {
    return PLAIN.get(arity);
  }

  public int arity() {
    return fields.size();
  }

  public boolean hasStack() {
    return fields.contains(Sort.Basic.STACK);
  }

  /** Whether a sender that assumed that shape pays enough for this one, and sends what it holds. */
  public boolean allowsSend(Shape assumed) {
    return assumed.toll.covers(toll) && assumed.fieldsFit(this);
  }

  /** Whether this shape brings all the toll and the sorts that a receiver assumed. */
  public boolean allowsReceive(Shape assumed) {
    return toll.covers(assumed.toll) && fieldsFit(assumed);
  }

  private boolean fieldsFit(Shape wider) {
    if (arity() != wider.arity()) {
      return false;
    }
    for (int i = 0; i < fields.size(); i++) {
      Sort narrow = fields.get(i);
      Sort wide = wider.fields.get(i);
      if (wide == Sort.Basic.ANY ? narrow == Sort.Basic.STACK : !wide.equals(narrow)) {
        return false;
      }
    }
    return true;
  }
}
