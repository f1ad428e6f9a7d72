package tollgate.validator.feed;

import java.util.function.LongUnaryOperator;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Tells a source from which height on an archive still wants cuts. It has no answer, and releases
 * before 0.7.0 refuse it.
 *
 * @param run a random number that it draws at each start, so that copies of a folder differ
 * @param formerRun that of its folder's last run, whose hold it takes over
 */
public record HoldRequest(long run, long formerRun, long fromHeight) {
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

  /** With numbers for one source alone, which so cannot end the hold at another. */
  public HoldRequest disguisedFor(String source) {
    LongUnaryOperator disguise = number -> Hash.ofText(number + " " + source).w0();
    return new HoldRequest(disguise.applyAsLong(run), disguise.applyAsLong(formerRun), fromHeight);
  }

  public byte[] toFrame() {
    return new Encoder()
        .u8(KIND)
        .u8(VERSION)
        .fixed64(run)
        .fixed64(formerRun)
        .nat(fromHeight)
        .toArray();
  }
}
