package tollgate.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.host.Network;
import tollgate.node.link.Allowances.Allowance;

/** One TLS connection: a stranger until its hello is accepted, and then a peer. */
final class Link extends ChannelInboundHandlerAdapter {
  static final int NOBODY = -1;

  private static final long TIDINGS_MICROS_MAX = 2_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** One TLS record: BoringSSL encrypts no more at a time. */
  private static final int WRITE_BYTES_MAX = 16 << 10;

  private static final long RESUME_MICROS_MAX = 10_000_000;

  /** Says that the sender has left the epoch, and that its next frame is a hello in a later one. */
  private static final byte[] FAREWELL = "~tollgate/farewell".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] PING = "~tollgate/ping".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] PONG = "~tollgate/pong".getBytes(StandardCharsets.US_ASCII);

  /** How long a caller that we refuse has to show that it is we who are behind. */
  private static final long UNASKED_TIDINGS_MICROS_MAX = 1_000_000;

  /** What a link reports. */
  interface Owner {
    /** Returns the peer that a hello proves, or throws {@link MalformedException}. */
    int authenticate(Link link, byte[] hello, byte[] certificate);

    /** The {@link Tidings} for a peer whose hello was refused, if there are any. */
    Optional<byte[]> tidingsFor(byte[] hello, byte[] certificate);

    void onTidings(byte[] frame);

    /** Says that a peer has left our epoch. */
    void onFarewell(int peer);

    void onLinked(Link link, byte[] certificate);

    void onFrame(int peer, byte[] frame);

    /** What pays for reading from a peer, or from {@link #NOBODY}. */
    Allowance allowanceOf(int peer);

    /** Called once, whether or not the link ever reached a peer. */
    void onClosed(Link link, String reason);
  }

  /** What the links of one validator have in common. */
  record Shared(Owner owner, Tls tls, Bytes hello, Inbox.Total inboxes, Outbox.Total outboxes) {}

  private final Channel channel;
  private final SslHandler tls;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Throttle throttle;
  private final ReadPace pace;
  private Owner owner;
  private int dialedPeer;
  private long openedMicros;

  /** How many epochs the peer has left that we have not. Below zero, its frames are of the past. */
  private int farewellsAhead;

  /** What has come from a peer that has moved on before us. The rest waits in the kernel. */
  private final Queue<ByteBuf> early = new ArrayDeque<>(0);

  private @Nullable DelayLine line;
  private int peer = NOBODY;
  private @Nullable Future<?> deadline;
  private boolean closed;
  private boolean flushing;

  /** Why the hello was refused, while the connection stays open for tidings. */
  private @Nullable String refusal;

  private Features features = Features.UNSTATED;
  private long pingedMicros = NEVER;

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
    pace = new ReadPace(channel);
    throttle = new Throttle(() -> owner.allowanceOf(peer == NOBODY ? this.dialedPeer : peer));
  }

  void start() {
    channel.closeFuture().addListener(_ -> close("the connection closed"));
    // Netty would keep every byte that follows.
    tls.sslCloseFuture().addListener(_ -> close("the connection closed"));
    tls.handshakeFuture().addListener(_ -> flush());
    channel.pipeline().addLast(throttle, tls, this);
  }

  /** Says farewell, and shakes hands again in a later epoch. Frames may follow at once. */
  void moveOn(Shared shared, int expectedPeer, long nowMicros) {
    owner = shared.owner();
    peer = NOBODY;
    dialedPeer = expectedPeer;
    openedMicros = nowMicros;
    pingedMicros = NEVER;
    if (closed) {
      owner.onClosed(this, "it broke between epochs");
      return;
    }
    closeAfter(RESUME_MICROS_MAX, "it did not move on to our epoch");
    afterDelay(
        () -> {
          if (outbox.offer(FAREWELL) && outbox.offer(shared.hello().array())) {
            flush();
          } else {
            close("it was too slow to keep");
          }
        });
    farewellsAhead--;
  }

  /** After {@link #moveOn}. */
  void readEarlyFrames() {
    if (!early.isEmpty()) {
      throttle.setHeld(channel, false);
      for (int left = early.size(); left > 0 && !closed; left--) {
        read(early.remove());
      }
    }
  }

  /** For development. A link keeps its first line, so that no frame overtakes another. */
  void delayBy(DelayLine first) {
    line = line == null ? first : line;
  }

  void afterDelay(Runnable send) {
    if (line == null) {
      send.run();
    } else {
      line.execute(
          () -> {
            if (!closed) {
              send.run();
            }
          });
    }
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

  Features features() {
    return features;
  }

  Outbox outbox() {
    return outbox;
  }

  ReadPace pace() {
    return pace;
  }

  /** Asks for a sign of life, unless the last request is unanswered. */
  void ping(long nowMicros) {
    if (pingedMicros == NEVER && farewellsAhead == 0 && outbox.offer(PING)) {
      pingedMicros = nowMicros;
      flush();
    }
  }

  /** Whether nothing has come since a ping that was sent before a moment. */
  boolean isSilentSince(long micros) {
    return pingedMicros < micros;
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
      early.forEach(ByteBuf::release);
      early.clear();
      outbox.clear();
      // Closing below TLS skips its farewell, which a dead peer would make us wait for.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      (first == null ? channel : first).close();
      owner.onClosed(this, Objects.requireNonNullElse(refusal, reason));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pingedMicros = NEVER;
    pace.onRead(((ByteBuf) message).readableBytes());
    read((ByteBuf) message);
  }

  private void read(ByteBuf in) {
    try {
      while (!closed) {
        if (farewellsAhead > 0) {
          early.add(in.retain());
          throttle.setHeld(channel, true);
          return;
        }
        boolean awaitsHello = farewellsAhead == 0 && peer == NOBODY;
        int firstBytesMax =
            refusal == null
                ? Hello.BYTES_MAX
                : isDialed() ? Tidings.BYTES_MAX : Tidings.UNASKED_BYTES_MAX;
        byte[] frame = inbox.next(in, awaitsHello ? firstBytesMax : Network.FRAME_BYTES_MAX);
        if (frame == null) {
          return;
        } else if (refusal != null) {
          owner.onTidings(frame);
          close(refusal);
        } else if (awaitsHello) {
          onHello(frame);
        } else if (Arrays.equals(frame, FAREWELL)) {
          if (++farewellsAhead > 0) {
            owner.onFarewell(peer);
          }
        } else if (farewellsAhead == 0) {
          onFrame(frame);
        }
      }
    } catch (MalformedException e) {
      refuse(e);
    } finally {
      in.release();
    }
  }

  private void onFrame(byte[] frame) {
    if (Arrays.equals(frame, PING)) {
      outbox.offer(PONG);
      flush();
    } else if (Features.isFrame(frame)) {
      features = Features.fromFrame(frame);
    } else if (!Arrays.equals(frame, PONG)) {
      owner.onFrame(peer, frame);
    }
  }

  private void onHello(byte[] hello) {
    try {
      judge(hello, peerCertificate());
    } catch (MalformedException | SSLPeerUnverifiedException | CertificateEncodingException e) {
      refuse(e);
    }
  }

  private void judge(byte[] hello, byte[] certificate) {
    try {
      peer = owner.authenticate(this, hello, certificate);
    } catch (MalformedException e) {
      boolean tells = owner.tidingsFor(hello, certificate).filter(outbox::offer).isPresent();
      refusal = "refused: " + e.getMessage();
      liftDeadline();
      closeAfter(tells || isDialed() ? TIDINGS_MICROS_MAX : UNASKED_TIDINGS_MICROS_MAX, refusal);
      flush();
      return;
    }
    liftDeadline();
    owner.onLinked(this, certificate);
  }

  private void refuse(Exception why) {
    flush();
    close("refused: " + why.getMessage());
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
