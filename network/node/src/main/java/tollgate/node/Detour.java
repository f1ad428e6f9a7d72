package tollgate.node;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.peers.Message;

/**
 * A member's links, with its requests for snapshots and history put to a follower first. That
 * spares those who carry the network. A follower's answer is taken as the peer's would be, and is
 * checked as that would be. Where it has none, or a false one, the peer is asked after all.
 */
final class Detour implements Network {
  private static final System.Logger LOG = System.getLogger(Detour.class.getName());
  private static final int REQUEST_BYTES_MAX = 64;
  private static final long WISH_MICROS = 500_000;

  /** Far more than are ever being checked at once. */
  private static final int REMEMBERED_MAX = 1024;

  /** The followers. */
  interface Helpers {
    /** Answers once, on the loop, and well before a peer would be taken for silent. */
    void ask(byte[] frame, Consumer<Optional<Help>> reply);

    /** Asks one no more for a good while. */
    void shun(int helper);

    /** Sends a frame to each, and takes no answer. */
    void tellAll(byte[] frame);
  }

  /** One follower's answer. */
  record Help(int helper, Bytes frame) {}

  private record Answer(int peer, int contentHash) {}

  private final Network links;
  private final Loop loop;
  private final Helpers helpers;
  private final SequencedMap<Answer, Integer> helperOf = new LinkedHashMap<>();
  private Receiver receiver = (_, _) -> {};
  private long nextWishMicros = Long.MIN_VALUE;
  private boolean hasHelped;

  Detour(Network links, Loop loop, Helpers helpers) {
    this.links = links;
    this.loop = loop;
    this.helpers = helpers;
  }

  void start(Receiver frames) {
    receiver = frames;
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
    if (request != null && isBulky(request)) {
      helpers.ask(frame, reply -> onReply(peer, request, reply));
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

  @Override
  public boolean disowns(int peer, byte[] content) {
    Integer helper = helperOf.remove(new Answer(peer, Arrays.hashCode(content)));
    if (helper != null) {
      helpers.shun(helper);
    }
    return helper != null;
  }

  private void onReply(int peer, Message request, Optional<Help> reply) {
    Bytes content = reply.map(it -> contentOf(request, it.frame().array())).orElse(Bytes.EMPTY);
    if (content.length() == 0) {
      links.send(peer, request.toFrame());
      return;
    }
    Help help = reply.orElseThrow();
    helperOf.putLast(new Answer(peer, Arrays.hashCode(content.array())), help.helper());
    if (helperOf.size() > REMEMBERED_MAX) {
      helperOf.pollFirstEntry();
    }
    if (!hasHelped) {
      hasHelped = true;
      LOG.log(Level.INFO, "a follower serves what this validator lacks");
    }
    receiver.onFrame(peer, help.frame().array());
  }

  /** The rest of a batch must come from whoever sent its start. */
  private static boolean isBulky(Message request) {
    return (request instanceof Message.PieceRequest piece && piece.piece() > 0)
        || (request instanceof Message.HistoryRequest history && history.offset() == 0);
  }

  /**
   * Only the very thing that was asked for passes: a follower may deny nothing in a peer's name.
   */
  private static Bytes contentOf(Message request, byte[] reply) {
    return switch (decode(reply)) {
      case Message.Piece it
          when request instanceof Message.PieceRequest asked
              && it.height() == asked.height()
              && it.piece() == asked.piece() ->
          it.bytes();
      case Message.HistorySlice it
          when request instanceof Message.HistoryRequest asked
              && it.top() == asked.top()
              && it.offset() == 0
              && it.length() == it.bytes().length() ->
          it.bytes();
      case null, default -> Bytes.EMPTY;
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
