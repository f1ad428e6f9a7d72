package tollgate.state.store;

import java.util.Arrays;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Names one piece of a record. Records are stored in pieces so that a full leaf of them fits in a
 * chunk. A piece's blob is: whether more follow, this name, and the bytes.
 */
record Part(RecordKind kind, Hash key, int number) {
  static final int PAYLOAD_BYTES_MAX = 32 * 1024;
  static final int HEADER_BYTES = 2 + Hash.BYTES + Long.BYTES;

  private static final RecordKind[] KINDS = RecordKind.values();

  /** Of the blob that starts at an offset. */
  static Part of(byte[] bytes, int at) {
    Decoder in = new Decoder(bytes, at, bytes.length - at);
    in.bool();
    return new Part(in.tag(KINDS), in.hash(), (int) in.fixed64());
  }

  static boolean isFollowed(byte[] bytes, int at) {
    return bytes[at] != 0;
  }

  static int kindOrdinal(byte[] bytes, int at) {
    return bytes[at + 1];
  }

  Hash treeKey() {
    return encode(new Encoder(HEADER_BYTES)).digest();
  }

  Part next() {
    return new Part(kind, key, number + 1);
  }

  boolean isFollowedIn(byte[] value) {
    return (number + 1L) * PAYLOAD_BYTES_MAX < value.length;
  }

  /** This piece of a whole value. */
  Entry entry(Hash treeKey, byte[] value) {
    int start = number * PAYLOAD_BYTES_MAX;
    int length = Math.min(PAYLOAD_BYTES_MAX, value.length - start);
    Encoder header = encode(new Encoder(HEADER_BYTES).bool(isFollowedIn(value)));
    byte[] blob = Arrays.copyOf(header.toArray(), HEADER_BYTES + length);
    System.arraycopy(value, start, blob, HEADER_BYTES, length);
    return Entry.ofPiece(treeKey, blob);
  }

  private Encoder encode(Encoder out) {
    return out.tag(kind).hash(key).fixed64(number);
  }
}
