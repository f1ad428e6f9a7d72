package tollgate.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Has all of a loop's links read into one buffer, which TLS empties at once. A new one for each
 * read would be cleared first, and that would cost a small frame more than decrypting it.
 */
final class SharedReads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BYTES = 32 << 10;

  private static final FastThreadLocal<ByteBuf> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  /** A peer that floods gets one read a turn, like everyone else. */
  SharedReads() {
    super(/* maxMessagesPerRead= */ 1);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = OF_LOOP.getIfExists();
        if (buffer == null || buffer.refCnt() > 1) {
          // Whoever has kept the last one may have it.
          OF_LOOP.remove();
          buffer = allocator.directBuffer(BYTES, BYTES);
          OF_LOOP.set(buffer);
        }
        return buffer.clear().retain();
      }
    };
  }
}
