package tollgate.validator.execution;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * A frame in which a validator says that it has itself verified every signature in these payloads.
 * It is not signed: the link names the sender, and it is never passed on.
 */
public record Endorsement(List<Hash> payloads) {
  /** The frame's first byte, which no frame of consensus or of the peers has. */
  public static final int KIND = 0x60;

  static final int PAYLOADS_MAX = 256;
  private static final int VERSION = 1;

  public static Endorsement decode(Decoder in) {
    in.u8();
    in.version(VERSION, "an endorsement");
    return new Endorsement(in.list(PAYLOADS_MAX, Decoder::hash));
  }

  public byte[] toFrame() {
    return new Encoder(8 + Hash.BYTES * payloads.size())
        .u8(KIND)
        .u8(VERSION)
        .list(payloads, (payload, out) -> out.hash(payload))
        .toArray();
  }
}
