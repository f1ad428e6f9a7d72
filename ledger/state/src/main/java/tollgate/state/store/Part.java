package tollgate.state.store;

import java.util.Arrays;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Names one piece of a record. Records are stored in pieces so that a full leaf of them fits in a
 * chunk. A piece's blob is: whether more follow, this name, and the bytes.
 */
record Part(RecordKind kind, Hash key, int number) implements Comparable<Part> {
  static final int PAYLOAD_BYTES_MAX = 32 * 1024;
  static final int HEADER_BYTES = 2 + Hash.BYTES + Long.BYTES;

  private static final RecordKind[] KINDS = RecordKind.values();

  static Part of(byte[] blob) {
    Decoder in = new Decoder(blob);
    in.bool();
    return new Part(in.tag(KINDS), in.hash(), (int) in.fixed64());
  }

  static boolean isFollowed(byte[] blob) {
    return blob[0] != 0;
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
  byte[] blob(byte[] value) {
    int start = number * PAYLOAD_BYTES_MAX;
    int length = Math.min(PAYLOAD_BYTES_MAX, value.length - start);
    Encoder header = encode(new Encoder(HEADER_BYTES).bool(isFollowedIn(value)));
    byte[] blob = Arrays.copyOf(header.toArray(), HEADER_BYTES + length);
    System.arraycopy(value, start, blob, HEADER_BYTES, length);
    return blob;
  }

  @Override
  public int compareTo(Part other) {
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    return key.equals(other.key) ? Integer.compare(number, other.number) : key.compareTo(other.key);
  }

  private Encoder encode(Encoder out) {
    return out.tag(kind).hash(key).fixed64(number);
  }
}
