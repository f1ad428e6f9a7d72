package tollgate.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateEncodingException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.host.Network;

/** One TLS connection: a stranger until its hello is accepted, and then a peer. */
final class Link extends ChannelInboundHandlerAdapter {
  static final int NOBODY = -1;

  /** One TLS record: BoringSSL encrypts no more at a time. */
  private static final int WRITE_BYTES_MAX = 16 << 10;

  /** What a link reports. */
  interface Owner {
    /** Returns the peer that a hello proves, or throws {@link MalformedException}. */
    int authenticate(Link link, byte[] hello, byte[] certificate);

    void onLinked(Link link, byte[] certificate);

    void onFrame(int peer, byte[] frame);

    /** Called once, whether or not the link ever reached a peer. */
    void onClosed(Link link, String reason);
  }

  /** What the links of one validator have in common. */
  record Shared(Owner owner, Tls tls, Bytes hello, Inbox.Total inboxes, Outbox.Total outboxes) {}

  private final Channel channel;
  private final Owner owner;
  private final SslHandler tls;
  private final Inbox inbox;
  private final Outbox outbox;
  private final int dialedPeer;
  private final long openedMicros;
  private int peer = NOBODY;
  private @Nullable Future<?> deadline;
  private boolean closed;
  private boolean flushing;

  /** Takes over a connection, dialed to reach {@code dialedPeer} or accepted from NOBODY. */
  Link(Shared shared, Channel channel, int dialedPeer, long nowMicros) {
    this.channel = channel;
    this.owner = shared.owner();
    this.dialedPeer = dialedPeer;
    this.openedMicros = nowMicros;
    tls = shared.tls().newHandler(isDialed(), channel.alloc());
    inbox = new Inbox(shared.inboxes(), () -> close("its frame took too long to arrive"));
    outbox = new Outbox(shared.outboxes());
    outbox.offer(shared.hello().array());
  }

  void start() {
    channel.closeFuture().addListener(_ -> close("the connection closed"));
    tls.handshakeFuture().addListener(_ -> flush());
    channel.pipeline().addLast(tls, this);
  }

  int peer() {
    return peer;
  }

  int dialedPeer() {
    return dialedPeer;
  }

  boolean isDialed() {
    return dialedPeer != NOBODY;
  }

  long openedMicros() {
    return openedMicros;
  }

  Outbox outbox() {
    return outbox;
  }

  /** Writes queued frames while the socket takes them. */
  void flush() {
    // A write can change writability, which calls back here.
    if (flushing || !tls.handshakeFuture().isSuccess()) {
      return;
    }
    flushing = true;
    while (outbox.bytes() > 0 && channel.isWritable()) {
      int size = Math.min(outbox.bytes(), WRITE_BYTES_MAX);
      ByteBuf buffer = channel.alloc().directBuffer(size, size);
      outbox.drainTo(buffer);
      channel.write(buffer, channel.voidPromise());
      if (outbox.bytes() == 0 || !channel.isWritable()) {
        channel.flush();
      }
    }
    flushing = false;
  }

  /** Sets a deadline, which an accepted hello lifts. */
  void closeAfter(long micros, String reason) {
    deadline = channel.eventLoop().schedule(() -> close(reason), micros, TimeUnit.MICROSECONDS);
  }

  void close(String reason) {
    if (!closed) {
      closed = true;
      liftDeadline();
      inbox.clear();
      outbox.clear();
      // Closing below TLS skips its farewell, which a dead peer would make us wait for.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      (first == null ? channel : first).close();
      owner.onClosed(this, reason);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      while (!closed) {
        byte[] frame = inbox.next(in, peer == NOBODY ? Hello.BYTES_MAX : Network.FRAME_BYTES_MAX);
        if (frame == null) {
          return;
        } else if (peer == NOBODY) {
          peer = owner.authenticate(this, frame, peerCertificate());
          liftDeadline();
          owner.onLinked(this, peerCertificate());
        } else {
          owner.onFrame(peer, frame);
        }
      }
    } catch (MalformedException | SSLPeerUnverifiedException | CertificateEncodingException e) {
      flush();
      close("refused: " + e.getMessage());
    } finally {
      in.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    flush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(String.valueOf(cause.getMessage()));
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }

  /** A timer left to run out would keep in memory every connection of the last minute. */
  private void liftDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  private byte[] peerCertificate() throws SSLPeerUnverifiedException, CertificateEncodingException {
    return tls.engine().getSession().getPeerCertificates()[0].getEncoded();
  }
}
