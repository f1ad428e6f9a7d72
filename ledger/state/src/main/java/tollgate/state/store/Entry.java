package tollgate.state.store;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * One entry, as it lies in a page. A purse's is its key and its balance. A record's piece is its
 * key, its blob's hash, the blob's length in two bytes, and the blob; or, if that is long, only the
 * blob's {@linkplain Part header}, with the whole in a child of the page.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Entry(byte[] bytes, @Nullable Payload payload) {
  static final int PURSE_BYTES = Section.PURSES.hashedBytes;

  private static final int LENGTH_AT = Section.RECORDS.hashedBytes;
  static final int BLOB_AT = LENGTH_AT + Character.BYTES;

  private static final int INLINE_BYTES_MAX = 1024;

  static Entry ofPurse(Hash key, long balance) {
    byte[] bytes = new byte[PURSE_BYTES];
    key.write(bytes, 0);
    Words.set(bytes, Hash.BYTES, balance);
    return new Entry(bytes, null);
  }

  static Entry ofPiece(Hash key, byte[] blob) {
    return ofPiece(key, blob.length, (to, at) -> System.arraycopy(blob, 0, to, at, blob.length));
  }

  /** Of a blob that is yet to be written, at an offset of an array. */
  static Entry ofPiece(Hash key, int blobBytes, ObjIntConsumer<byte[]> writeBlob) {
    byte[] bytes = new byte[BLOB_AT + inlineBytes(blobBytes)];
    key.write(bytes, 0);
    Words.setShort(bytes, LENGTH_AT, blobBytes);
    if (isInline(blobBytes)) {
      writeBlob.accept(bytes, BLOB_AT);
      Hash.digest(bytes, BLOB_AT, blobBytes, bytes, Hash.BYTES);
      return new Entry(bytes, null);
    }
    byte[] blob = new byte[blobBytes];
    writeBlob.accept(blob, 0);
    Hash.digest(blob, 0, blobBytes, bytes, Hash.BYTES);
    System.arraycopy(blob, 0, bytes, BLOB_AT, Part.HEADER_BYTES);
    return new Entry(bytes, new Payload(blob));
  }

  /** Of the piece at an offset. */
  static int blobBytes(byte[] page, int at) {
    return Words.getShort(page, at + LENGTH_AT);
  }

  static boolean isInline(int blobBytes) {
    return blobBytes <= INLINE_BYTES_MAX;
  }

  static int inlineBytes(int blobBytes) {
    return isInline(blobBytes) ? blobBytes : Part.HEADER_BYTES;
  }

  static byte[] inlineBlob(byte[] page, int at) {
    return Arrays.copyOfRange(page, at + BLOB_AT, at + BLOB_AT + blobBytes(page, at));
  }

  /** The same without its header. */
  static byte[] inlineValue(byte[] page, int at) {
    return Arrays.copyOfRange(
        page, at + BLOB_AT + Part.HEADER_BYTES, at + BLOB_AT + blobBytes(page, at));
  }

  Hash key() {
    return Hash.read(bytes, 0);
  }
}
