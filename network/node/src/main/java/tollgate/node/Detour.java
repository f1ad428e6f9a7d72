package tollgate.node;

import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.peers.Message;

/**
 * A member's links, with its requests for snapshots and history put to a follower first. That
 * spares those who carry the network. A follower's answer is taken as the peer's would be, and is
 * checked as that would be. Where it has none, the peer is asked after all.
 */
final class Detour implements Network {
  private static final System.Logger LOG = System.getLogger(Detour.class.getName());
  private static final int REQUEST_BYTES_MAX = 64;
  private static final long WISH_MICROS = 500_000;

  /** Nothing tells whose a false answer was, so after one all go to peers for this long. */
  static final long DISTRUST_MICROS = 600_000_000;

  /** The followers. */
  interface Helpers {
    /** Answers once, on the loop, and well before a peer would be taken for silent. */
    void ask(byte[] frame, Consumer<Optional<byte[]>> reply);

    /** Sends a frame to each, and takes no answer. */
    void tellAll(byte[] frame);
  }

  private final Network links;
  private final Loop loop;
  private final Helpers helpers;
  private Receiver receiver = (_, _) -> {};
  private LongSupplier falseAnswers = () -> 0;
  private long falseAnswersSeen;
  private long trustedFromMicros = Long.MIN_VALUE;
  private long nextWishMicros = Long.MIN_VALUE;
  private boolean hasHelped;

  Detour(Network links, Loop loop, Helpers helpers) {
    this.links = links;
    this.loop = loop;
    this.helpers = helpers;
  }

  /** {@code falseOnes} counts the answers that the receiver has found false. */
  void start(Receiver frames, LongSupplier falseOnes) {
    receiver = frames;
    falseAnswers = falseOnes;
  }

  @Override
  public void send(int peer, byte[] frame) {
    Message request =
        frame.length <= REQUEST_BYTES_MAX && frame[0] >= Message.FIRST_KIND ? decode(frame) : null;
    // So that they pin the same live snapshot as the peers do.
    if (request instanceof Message.Offers it && it.asks() && loop.nowMicros() >= nextWishMicros) {
      nextWishMicros = loop.nowMicros() + WISH_MICROS;
      helpers.tellAll(frame);
    }
    if (request != null && isBulky(request) && isTrusted()) {
      helpers.ask(frame, reply -> onReply(peer, frame, reply.filter(it -> serves(request, it))));
    } else {
      links.send(peer, frame);
    }
  }

  @Override
  public boolean isLinked(int peer) {
    return links.isLinked(peer);
  }

  @Override
  public boolean understands(int peer, int kind) {
    return links.understands(peer, kind);
  }

  @Override
  public boolean isSilent(int peer) {
    return links.isSilent(peer);
  }

  private void onReply(int peer, byte[] request, Optional<byte[]> reply) {
    if (reply.isEmpty() || !isTrusted()) {
      links.send(peer, request);
      return;
    }
    if (!hasHelped) {
      hasHelped = true;
      LOG.log(Level.INFO, "a follower serves what this validator lacks");
    }
    receiver.onFrame(peer, reply.get());
  }

  private boolean isTrusted() {
    if (falseAnswers.getAsLong() > falseAnswersSeen) {
      falseAnswersSeen = falseAnswers.getAsLong();
      trustedFromMicros = loop.nowMicros() + DISTRUST_MICROS;
    }
    return loop.nowMicros() >= trustedFromMicros;
  }

  /** The rest of a batch must come from whoever sent its start. */
  private static boolean isBulky(Message request) {
    return (request instanceof Message.PieceRequest piece && piece.piece() > 0)
        || (request instanceof Message.HistoryRequest history && history.offset() == 0);
  }

  /**
   * Only the very thing that was asked for passes: a follower may deny nothing in a peer's name.
   */
  private static boolean serves(Message request, byte[] reply) {
    return switch (decode(reply)) {
      case Message.Piece it when request instanceof Message.PieceRequest asked ->
          it.height() == asked.height() && it.piece() == asked.piece() && it.bytes().length() > 0;
      case Message.HistorySlice it when request instanceof Message.HistoryRequest asked ->
          it.top() == asked.top()
              && it.offset() == 0
              && it.length() > 0
              && it.length() == it.bytes().length();
      case null, default -> false;
    };
  }

  private static @Nullable Message decode(byte[] frame) {
    try {
      return Decoder.whole(frame, Message::decode);
    } catch (MalformedException _) {
      return null;
    }
  }
}
