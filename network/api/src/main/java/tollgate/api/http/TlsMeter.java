package tollgate.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.function.LongConsumer;

/**
 * Follows the records that go into a TLS engine, whose buffers no one else can see. It keeps them
 * from the first byte of a handshake or a record until the last.
 */
final class TlsMeter extends ChannelInboundHandlerAdapter {
  /** The largest record, in the engine's buffer and in the handler's. */
  static final long UNFINISHED_BYTES = 36 << 10;

  private static final int HEADER_BYTES = 5;

  private final SslHandler tls;
  private final LongConsumer onHeld;
  private int headerBytes;

  /** A header ends with the two bytes of its record's length. */
  private int length;

  TlsMeter(SslHandler tls, LongConsumer onHeld) {
    this.tls = tls;
    this.onHeld = onHeld;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      follow(bytes.duplicate());
    }
    context.fireChannelRead(message);
    onHeld.accept(headerBytes > 0 || !tls.handshakeFuture().isDone() ? UNFINISHED_BYTES : 0);
  }

  private void follow(ByteBuf bytes) {
    while (bytes.isReadable()) {
      if (headerBytes < HEADER_BYTES) {
        length = (length << Byte.SIZE | bytes.readUnsignedByte()) & 0xFFFF;
        headerBytes++;
      } else {
        int skipped = Math.min(length, bytes.readableBytes());
        bytes.skipBytes(skipped);
        length -= skipped;
      }
      if (headerBytes == HEADER_BYTES && length == 0) {
        headerBytes = 0;
      }
    }
  }
}
