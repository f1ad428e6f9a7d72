package tollgate.validator.feed;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Tells a source from which height on an archive still wants cuts. It has no answer, and releases
 * before 0.7.0 refuse it.
 *
 * @param archive a random number that its data folder keeps, since archives may share a login
 */
public record HoldRequest(long archive, long fromHeight) {
  private static final int KIND = 0x72;
  private static final int VERSION = 1;

  public static boolean isFrame(byte[] frame) {
    return frame.length > 0 && frame[0] == KIND;
  }

  public static HoldRequest fromFrame(byte[] frame) {
    return Decoder.whole(
        frame,
        in -> {
          in.version(KIND, "a request to hold cuts");
          in.version(VERSION, "a request to hold cuts");
          return new HoldRequest(in.nat(), in.nat());
        });
  }

  public byte[] toFrame() {
    return new Encoder().u8(KIND).u8(VERSION).nat(archive).nat(fromHeight).toArray();
  }
}
