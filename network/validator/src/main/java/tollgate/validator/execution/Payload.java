package tollgate.validator.execution;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.protocol.Deployment;

/** What a block holds: a version, then each deployment with its length. */
public final class Payload {
  /** The most that the version and count, or one entry's length, add to the entries' bytes. */
  public static final int OVERHEAD_BYTES_MAX = 4;

  public static final int ENTRIES_MAX = 2048;
  private static final int VERSION = 1;

  private Payload() {}

  public static byte[] of(List<byte[]> entries) {
    return Encoder.bytesOf(
        out -> out.u8(VERSION).list(entries, (entry, next) -> next.bytes(entry)));
  }

  public static List<byte[]> decode(Decoder in) {
    in.version(VERSION, "a block's payload");
    return in.list(ENTRIES_MAX, next -> next.bytes(Deployment.BYTES_MAX));
  }
}
