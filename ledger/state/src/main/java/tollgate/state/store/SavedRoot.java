package tollgate.state.store;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Finds one saved version of a store in its log.
 *
 * @param keepFromOffset neither this version, nor any that the store went on to, reads below this
 */
public record SavedRoot(long place, long keepFromOffset) {
  public static SavedRoot decode(Decoder in) {
    return new SavedRoot(in.nat(), in.nat());
  }

  public Encoder encode(Encoder out) {
    return out.nat(place).nat(keepFromOffset);
  }

  /** This version reads nothing from here on. */
  public long endOffset() {
    return Frames.offset(place) + Frames.length(place);
  }
}
