package tollgate.validator.snapshot;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/**
 * A head on its way from one server. It grows by 32 bytes a chunk, so one that no frame holds goes
 * in slices. A server whose first answer is a slice thereby shows that it reads requests for more.
 */
final class HeadSlices {
  /** In the place of a head's version. Releases up to 0.6.0 refuse it as unknown. */
  private static final int SLICE = 3;

  /** So that a slice comes within a head's timeout. */
  private static final int SLICES_PER_PIECE = 4;

  private final int server;
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();

  HeadSlices(int server) {
    this.server = server;
  }

  /** The whole head if it fits, and else its slice from an offset; or nothing, past its end. */
  static byte[] answer(byte[] head, int offset, int pieceBytes) {
    if (offset == 0 && head.length <= pieceBytes) {
      return head;
    }
    if (offset >= head.length) {
      return new byte[0];
    }
    int end = offset + Math.min(head.length - offset, pieceBytes / SLICES_PER_PIECE);
    Encoder out = new Encoder().u8(SLICE).nat(head.length).nat(offset);
    return out.bytes(Arrays.copyOfRange(head, offset, end)).toArray();
  }

  int server() {
    return server;
  }

  int offset() {
    return received.size();
  }

  /**
   * Takes an answer that is not empty, and returns the head once it is whole.
   *
   * @throws MalformedException if it is not the next slice, in full, of a head of at most that size
   */
  Optional<byte[]> add(byte[] answer, StateSizes sizes) {
    if (answer[0] != SLICE) {
      return Optional.of(answer);
    }
    Decoder in = new Decoder(answer);
    in.version(SLICE, "a slice of a head");
    long length = in.nat();
    if (length > sizes.headBytesMax()) {
      throw new MalformedException(
          "its head has %d bytes, and this node's memory allows %d"
              .formatted(length, sizes.headBytesMax()));
    }
    long offset = in.nat();
    byte[] slice = in.bytes(answer.length);
    in.finish();
    long left = length - offset;
    if (offset != offset()
        || slice.length > left
        || slice.length < Math.min(left, sizes.pieceBytes() / SLICES_PER_PIECE)) {
      throw new MalformedException("a slice of its head is out of place");
    }
    received.writeBytes(slice);
    return slice.length == left ? Optional.of(received.toByteArray()) : Optional.empty();
  }
}
