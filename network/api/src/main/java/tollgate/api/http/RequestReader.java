package tollgate.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses one connection's requests a part at a time, and only when asked. In a pipeline, Netty's
 * decoder would turn all that has arrived into objects, which take far more room than their bytes.
 */
final class RequestReader extends HttpRequestDecoder {
  private static final int HEAD_BYTES_MAX = 8 << 10;

  /** A head's text is held as parsed, as decoded, and in the parser's own buffer. */
  private static final int HEAD_COPIES = 3;

  /** The objects that hold one header or query parameter. */
  private static final int FIELD_BYTES = 160;

  /** A browser's head weighs less, so a client that only waits is never dropped to free memory. */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private final List<Object> parts = new ArrayList<>(2);
  private ByteBuf unread = Unpooled.EMPTY_BUFFER;
  private long headBytes;

  /** The parser's buffer never shrinks, so the heaviest head counts until the connection ends. */
  private long heaviestHeadBytes;

  RequestReader(int bodyBytesMax) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HEAD_BYTES_MAX)
            .setMaxHeaderSize(HEAD_BYTES_MAX)
            .setMaxChunkSize(bodyBytesMax));
  }

  /** Takes over a buffer. The last part that was handed out must have been released. */
  void add(ByteBuf bytes) {
    if (unread.isReadable()) {
      unread.discardSomeReadBytes();
    }
    unread = MERGE_CUMULATOR.cumulate(bytes.alloc(), unread, bytes);
  }

  /** Takes a request with no body that was parsed elsewhere. */
  void add(HttpRequest head) {
    HttpRequest bare =
        new DefaultHttpRequest(head.protocolVersion(), head.method(), head.uri(), head.headers());
    parts.add(bare);
    parts.add(LastHttpContent.EMPTY_LAST_CONTENT);
    heaviestHeadBytes = weigh(head.uri());
    int textBytes = head.uri().length();
    for (Map.Entry<String, String> field : head.headers()) {
      heaviestHeadBytes += FIELD_BYTES + weigh(field.getKey()) + weigh(field.getValue());
      textBytes += field.getKey().length() + field.getValue().length();
    }
    if (textBytes > HEAD_BYTES_MAX) {
      bare.setDecoderResult(DecoderResult.failure(new TooLongHttpHeaderException()));
    }
  }

  /** Hands over the bytes that have not been parsed, and forgets all else. */
  ByteBuf surrender() {
    ByteBuf rest = unread.retain();
    clear();
    return rest;
  }

  /** The next part, which the caller must release, or null if more bytes are needed. */
  @Nullable HttpObject next(ChannelHandlerContext context) {
    boolean isAdvancing = true;
    while (parts.isEmpty() && unread.isReadable() && isAdvancing) {
      isAdvancing = parse(context);
    }
    if (!unread.isReadable()) {
      releaseUnread();
    }
    return parts.isEmpty() ? null : (HttpObject) parts.removeFirst();
  }

  /** Whether part of a head has come. */
  boolean isInHead() {
    return headBytes > 0 || hasUnread();
  }

  boolean hasUnread() {
    return unread.isReadable();
  }

  /** An estimate of the memory held. One unread byte keeps its whole buffer. */
  long heldBytes() {
    return unread.capacity() + Math.max(0, heaviestHeadBytes - UNCOUNTED_BYTES);
  }

  void clear() {
    parts.forEach(ReferenceCountUtil::release);
    parts.clear();
    releaseUnread();
  }

  /** Returns whether any bytes were used. */
  private boolean parse(ChannelHandlerContext context) {
    int from = unread.readerIndex();
    try {
      decode(context, unread, parts);
    } catch (Exception e) {
      throw new DecoderException(e);
    }
    if (parts.isEmpty() || !(parts.getFirst() instanceof HttpContent)) {
      weighHead(from, unread.readerIndex());
    }
    if (!parts.isEmpty()) {
      headBytes = 0;
    }
    return unread.readerIndex() > from;
  }

  private void weighHead(int from, int to) {
    unread.forEachByte(
        from,
        to - from,
        next -> {
          headBytes += weigh(next);
          return true;
        });
    heaviestHeadBytes = Math.max(heaviestHeadBytes, headBytes);
  }

  private static int weigh(String text) {
    return text.chars().map(RequestReader::weigh).sum();
  }

  private static int weigh(int next) {
    return next == '\n' || next == '&' || next == ';' ? FIELD_BYTES : HEAD_COPIES;
  }

  private void releaseUnread() {
    unread.release();
    unread = Unpooled.EMPTY_BUFFER;
  }
}
