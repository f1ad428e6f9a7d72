package tollgate.validator.feed;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Tells a source from which height on an archive still wants cuts. It has no answer, and releases
 * before 0.7.0 refuse it.
 *
 * @param folder a random number that the archive draws at its first start
 * @param run it rises at each start, and takes over the hold of the folder's latest run below it
 */
public record HoldRequest(long folder, long run, long fromHeight) {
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
          return new HoldRequest(in.fixed64(), in.fixed64(), in.nat());
        });
  }

  /** With a number for one source alone, which so cannot end the hold at another. */
  public HoldRequest disguisedFor(String source) {
    return new HoldRequest(Hash.ofText(folder + " " + source).w0(), run, fromHeight);
  }

  public byte[] toFrame() {
    return new Encoder()
        .u8(KIND)
        .u8(VERSION)
        .fixed64(folder)
        .fixed64(run)
        .nat(fromHeight)
        .toArray();
  }
}
