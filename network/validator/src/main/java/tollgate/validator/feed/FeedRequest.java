package tollgate.validator.feed;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Asks for the certified cuts from a height on.
 *
 * @param epoch whose committee the asker holds certificates to
 */
public record FeedRequest(long epoch, long fromHeight) {
  /** Far above the kinds that validators send each other. */
  private static final int KIND = 0x70;

  private static final int VERSION = 1;

  public static boolean isFrame(byte[] frame) {
    return frame.length > 0 && frame[0] == KIND;
  }

  public static FeedRequest fromFrame(byte[] frame) {
    return Decoder.whole(
        frame,
        in -> {
          in.version(KIND, "a request for cuts");
          in.version(VERSION, "a request for cuts");
          return new FeedRequest(in.nat(), Math.min(in.nat(), Long.MAX_VALUE / 2));
        });
  }

  public byte[] toFrame() {
    return new Encoder().u8(KIND).u8(VERSION).nat(epoch).nat(fromHeight).toArray();
  }
}
