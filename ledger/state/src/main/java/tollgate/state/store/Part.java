package tollgate.state.store;

import tollgate.codec.Decoder;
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
    byte[] header = new byte[HEADER_BYTES];
    writeHeader(false, header, 0);
    return Hash.of(header, 1, HEADER_BYTES - 1);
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
    return Entry.ofPiece(
        treeKey,
        HEADER_BYTES + length,
        (blob, at) -> {
          writeHeader(isFollowedIn(value), blob, at);
          System.arraycopy(value, start, blob, at + HEADER_BYTES, length);
        });
  }

  private void writeHeader(boolean isFollowed, byte[] to, int at) {
    to[at] = (byte) (isFollowed ? 1 : 0);
    to[at + 1] = (byte) kind.ordinal();
    key.write(to, at + 2);
    Words.set(to, at + 2 + Hash.BYTES, number);
  }
}
