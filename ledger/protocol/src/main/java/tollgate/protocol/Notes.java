package tollgate.protocol;

import java.util.List;
import java.util.regex.Pattern;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What a receipt says of itself. Clients of 0.3.0 know no field for it, so it is encoded as the
 * receipt's last names, under the zero address, which no key has and so none can publish under.
 *
 * @param isTyped whether its output and events are {@link ValueText}. Those of rules 3 are not, and
 *     one text there may stand for several values
 * @param previousHeight of the receipt before it in a run over several cuts, or 0 if it says none
 */
public record Notes(boolean isTyped, long previousHeight) {
  public static final Notes NONE = new Notes(false, 0);

  private static final Name TYPED = new Name(Hash.ZERO, "typed");
  private static final byte[] TYPED_BYTES = Encoder.bytesOf(TYPED::encode);
  private static final String AFTER = "after ";
  private static final Pattern AFTER_HEIGHT = Pattern.compile(AFTER + "[1-9]\\d{0,14}");

  /** Reads the notes at the end of a receipt's names, and takes them off. */
  static Notes takeFrom(List<Name> names) {
    long previousHeight = 0;
    if (!names.isEmpty()
        && names.getLast().publisher().equals(Hash.ZERO)
        && AFTER_HEIGHT.matcher(names.getLast().label()).matches()) {
      previousHeight = Long.parseLong(names.removeLast().label().substring(AFTER.length()));
    }
    boolean isTyped = !names.isEmpty() && names.getLast().equals(TYPED);
    if (isTyped) {
      names.removeLast();
    }
    return new Notes(isTyped, previousHeight);
  }

  int nameCount() {
    return (isTyped ? 1 : 0) + (previousHeight > 0 ? 1 : 0);
  }

  Encoder encodeNames(Encoder out) {
    if (isTyped) {
      out.raw(TYPED_BYTES);
    }
    return previousHeight > 0 ? new Name(Hash.ZERO, AFTER + previousHeight).encode(out) : out;
  }
}
