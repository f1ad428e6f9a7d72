package tollgate.node.link;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;

/** Cuts one link's bytes into frames. Memory follows the bytes received, not the length claimed. */
final class Inbox {
  /** Past this much in unfinished large frames, the link whose frame is oldest is broken. */
  static final long ALL_BYTES_MAX = 48 << 20;

  /** A frame up to this size gets its whole array at once, and is not counted. */
  static final int SMALL_BYTES = 32 << 10;

  private static final byte[] NONE = new byte[0];

  /** The large frames that all of a validator's inboxes are receiving, oldest first. */
  static final class Total {
    private final SequencedSet<Inbox> growing = new LinkedHashSet<>();
    private long bytes;
  }

  private final Total total;
  private final Runnable evict;
  private byte[] frame = NONE;
  private int headerBytes;
  private int length;
  private int filledBytes;

  Inbox(Total total, Runnable evict) {
    this.total = total;
    this.evict = evict;
  }

  /** The next frame, or null once the bytes are used up. Throws if a frame is too long. */
  byte @Nullable [] next(ByteBuf in, int frameBytesMax) {
    while (headerBytes < Integer.BYTES) {
      if (!in.isReadable()) {
        return null;
      }
      length = length << 8 | in.readUnsignedByte();
      headerBytes++;
    }
    if (length < 0 || length > frameBytesMax) {
      throw new MalformedException("it sent a frame over the limit of " + frameBytesMax + " bytes");
    }
    int count = Math.min(length - filledBytes, in.readableBytes());
    if (filledBytes + count > frame.length) {
      grow(filledBytes + count);
    }
    in.readBytes(frame, filledBytes, count);
    filledBytes += count;
    if (filledBytes < length) {
      evictOverLimit();
      return null;
    }
    byte[] whole = frame;
    clear();
    return whole;
  }

  void clear() {
    if (length > SMALL_BYTES && total.growing.remove(this)) {
      total.bytes -= frame.length;
    }
    frame = NONE;
    headerBytes = 0;
    length = 0;
    filledBytes = 0;
  }

  private void grow(int neededBytes) {
    int capacity = Math.min(length, Math.max(SMALL_BYTES, 4 * neededBytes));
    if (length > SMALL_BYTES) {
      total.growing.add(this);
      total.bytes += capacity - frame.length;
    }
    frame = Arrays.copyOf(frame, capacity);
  }

  private void evictOverLimit() {
    while (total.bytes > ALL_BYTES_MAX) {
      Inbox oldest = total.growing.getFirst();
      oldest.clear();
      oldest.evict.run();
    }
  }
}
