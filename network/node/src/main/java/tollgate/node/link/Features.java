package tollgate.node.link;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import tollgate.validator.peers.Message;

/**
 * The kinds of frame that one end of a link reads. A frame's kind is its first byte, and every new
 * message gets a new one.
 *
 * <p>On the wire it is a name and then a bit for each kind. Later releases may add to the end.
 */
final class Features {
  private static final byte[] NAME = "~tollgate/features".getBytes(StandardCharsets.US_ASCII);
  private static final int BYTES = NAME.length + 256 / Byte.SIZE;

  static final Features OURS = upTo(tollgate.consensus.Message.LAST_TAG, Message.LAST_KIND);

  /** Those of a peer that has stated none, as release 0.5.0 does not. */
  static final Features UNSTATED = upTo(16, 0x47);

  private final BitSet kinds;

  private Features(BitSet kinds) {
    this.kinds = kinds;
  }

  static Features upTo(int lastOfConsensus, int lastOfValidator) {
    BitSet kinds = new BitSet();
    kinds.set(1, lastOfConsensus + 1);
    kinds.set(Message.FIRST_KIND, lastOfValidator + 1);
    return new Features(kinds);
  }

  static boolean isFrame(byte[] frame) {
    return frame.length >= BYTES && Arrays.equals(frame, 0, NAME.length, NAME, 0, NAME.length);
  }

  /** For a frame that {@link #isFrame} accepts. */
  static Features fromFrame(byte[] frame) {
    return new Features(BitSet.valueOf(Arrays.copyOfRange(frame, NAME.length, BYTES)));
  }

  byte[] toFrame() {
    byte[] frame = Arrays.copyOf(NAME, BYTES);
    byte[] bits = kinds.toByteArray();
    System.arraycopy(bits, 0, frame, NAME.length, bits.length);
    return frame;
  }

  /** Whether it keeps the frames of an epoch that it has yet to reach, as 0.5.0 does not. */
  boolean keepsEarlyFrames() {
    return !equals(UNSTATED);
  }

  boolean has(int kind) {
    return kinds.get(kind);
  }
}
