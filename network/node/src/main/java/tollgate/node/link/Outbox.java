package tollgate.node.link;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import tollgate.host.Network;

/**
 * The frames that wait for room in one link's socket. They stay in the sender's arrays until then,
 * so a broadcast to slow peers is held once.
 */
final class Outbox {
  /** Room for two frames of the largest size. */
  static final int BYTES_MAX = 2 * (Network.FRAME_BYTES_MAX + Integer.BYTES);

  /** Past this much in all outboxes, only those under {@link #SHORT_BYTES} take more frames. */
  static final long ALL_BYTES_MAX = 48 << 20;

  static final int SHORT_BYTES = 128 << 10;

  /** What all of a validator's outboxes hold. */
  static final class Total {
    private long bytes;
  }

  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(4);
  private final Total total;
  private int bytes;

  /** How much of the first frame has left, or -1 if its length has not. */
  private int sentBytes = -1;

  Outbox(Total total) {
    this.total = total;
  }

  /** Queues a frame, or returns false if there is no room. */
  boolean offer(byte[] frame) {
    int size = Integer.BYTES + frame.length;
    if (bytes + size > BYTES_MAX || (bytes >= SHORT_BYTES && total.bytes + size > ALL_BYTES_MAX)) {
      return false;
    }
    frames.add(frame);
    account(size);
    return true;
  }

  int bytes() {
    return bytes;
  }

  /** Moves as much as fits into a buffer that cannot grow. */
  void drainTo(ByteBuf out) {
    int start = out.writerIndex();
    for (byte[] frame = frames.peek(); frame != null; frame = frames.peek()) {
      if (sentBytes < 0) {
        if (out.writableBytes() < Integer.BYTES) {
          break;
        }
        out.writeInt(frame.length);
        sentBytes = 0;
      }
      int count = Math.min(frame.length - sentBytes, out.writableBytes());
      out.writeBytes(frame, sentBytes, count);
      sentBytes += count;
      if (sentBytes < frame.length) {
        break;
      }
      frames.remove();
      sentBytes = -1;
    }
    account(start - out.writerIndex());
  }

  void clear() {
    frames.clear();
    account(-bytes);
  }

  private void account(int change) {
    bytes += change;
    total.bytes += change;
  }
}
