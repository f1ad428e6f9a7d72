package tollgate.state.store;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.RecordProof;

/**
 * Names one piece of a record. Records are stored in pieces so that a full leaf of them fits in a
 * chunk. A piece's blob is: whether more follow, this name, and the bytes.
 */
record Part(RecordKind kind, Hash key, int number) {
  static final int PAYLOAD_BYTES_MAX = RecordProof.PIECE_BYTES;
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

  /** A whole record, from the pages where its parts belong. */
  static byte @Nullable [] valueOf(
      RecordKind kind, Hash key, Function<Hash, @Nullable Page> pages, NodeLog log) {
    Part part = new Part(kind, key, 0);
    Hash treeKey = part.treeKey();
    Page page = pages.apply(treeKey);
    int at = page == null || !page.mayHold(treeKey) ? -1 : page.find(treeKey);
    if (page == null || at < 0) {
      return null;
    }
    if (!page.hasChild(at)) {
      return Entry.inlineValue(page.body, at);
    }
    byte[] blob = page.blobAt(at, log);
    if (!isFollowed(blob, 0)) {
      return Arrays.copyOfRange(blob, HEADER_BYTES, blob.length);
    }
    Encoder value = new Encoder(2 * blob.length);
    while (true) {
      value.raw(blob, HEADER_BYTES, blob.length - HEADER_BYTES);
      if (!isFollowed(blob, 0)) {
        return value.toArray();
      }
      part = part.next();
      treeKey = part.treeKey();
      page = Objects.requireNonNull(pages.apply(treeKey));
      blob = page.blobAt(page.find(treeKey), log);
    }
  }
}
