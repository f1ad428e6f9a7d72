package tollgate.validator.leap;

import static tollgate.validator.leap.LeapServer.SLICE_BYTES;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.state.store.ClaimedChanges;
import tollgate.validator.execution.Leap;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Brings one leap from one peer: its route, and then its changes. It believes none of it. */
final class LeapFetch {
  /** The longest silence. Our own loop may be slow to read an answer. */
  static final long ANSWER_MICROS = 2_000_000;

  /** A route comes only once its changes are merged, which takes a busy server seconds. */
  private static final long MERGE_MICROS_PER_HEIGHT = 10_000;

  private static final long MERGED_HEIGHTS_MAX = 150;

  /** The longest that anyone waits for a route. */
  static final long ROUTE_MICROS_MAX = ANSWER_MICROS + MERGE_MICROS_PER_HEIGHT * MERGED_HEIGHTS_MAX;

  /** Half of what a link holds, so that the server's votes find room there. */
  private static final int SLICES_ASKED_MAX = 8;

  enum State {
    FETCHING,
    WHOLE,
    REFUSED
  }

  final int server;
  final long afterHeight;

  private final Peers peers;
  private final int bytesMax;
  private final long microsPerSlice;
  private final long askedMicros;
  private final Set<Message.ChangesRequest> owed = new HashSet<>();
  private State state = State.FETCHING;
  private long deadlineMicros;
  private @Nullable Route route;
  private byte[] changes = {};
  private int askedBytes;
  private long tookMicros;

  /** Each slice that comes earns the server {@code microsPerSlice}. What it claims earns none. */
  LeapFetch(
      Peers peers,
      int server,
      Message.RouteRequest request,
      long gapHeights,
      long microsPerSlice,
      long nowMicros) {
    this.bytesMax = request.bytesWanted();
    this.microsPerSlice = microsPerSlice;
    this.askedMicros = nowMicros;
    this.peers = peers;
    this.server = server;
    this.afterHeight = request.afterHeight();
    this.deadlineMicros =
        nowMicros
            + ANSWER_MICROS
            + MERGE_MICROS_PER_HEIGHT * Math.clamp(gapHeights, 0, MERGED_HEIGHTS_MAX);
    peers.send(server, request);
  }

  State state() {
    return state;
  }

  boolean isLate(long nowMicros) {
    return state == State.FETCHING && nowMicros > deadlineMicros;
  }

  boolean isLost() {
    return state == State.REFUSED
        || (state == State.FETCHING && !peers.answers(server, Message.RouteRequest.KIND));
  }

  boolean hasRoute() {
    return route != null;
  }

  /** Once it is whole: how long it took. */
  long tookMicros() {
    return tookMicros;
  }

  Route route() {
    return Objects.requireNonNull(route);
  }

  /** Throws {@link MalformedException} at a lie. */
  void onRoute(Message.RouteReply reply, long nowMicros) {
    if (state != State.FETCHING || route != null || reply.afterHeight() != afterHeight) {
      return;
    }
    if (reply.route().length() == 0) {
      state = State.REFUSED;
      return;
    }
    Route offered = Decoder.whole(reply.route().array(), Route::decode);
    // An honest server offers more than is wanted if its nearest landing is that far.
    if (offered.changesBytes() > bytesMax) {
      state = State.REFUSED;
      return;
    }
    route = offered;
    changes = new byte[offered.changesBytes()];
    deadlineMicros = nowMicros + ANSWER_MICROS;
    askForMore(nowMicros);
  }

  void onSlice(Message.ChangesSlice slice, long nowMicros) {
    if (state != State.FETCHING || !owed.remove(slice.request())) {
      return;
    }
    int offset = slice.request().offset();
    byte[] bytes = slice.bytes().array();
    if (bytes.length == Math.min(SLICE_BYTES, changes.length - offset)) {
      System.arraycopy(bytes, 0, changes, offset, bytes.length);
      deadlineMicros = Math.min(deadlineMicros + microsPerSlice, nowMicros + ANSWER_MICROS);
      askForMore(nowMicros);
    } else {
      state = State.REFUSED;
    }
  }

  /** For any thread, once it is whole. Throws {@link MalformedException} at a lie. */
  Leap checked(Committee committee) {
    route().check(afterHeight, committee);
    return new Leap(route().anchor(), route().passed(), ClaimedChanges.decode(changes));
  }

  private void askForMore(long nowMicros) {
    tookMicros = nowMicros - askedMicros;
    for (;
        askedBytes < changes.length && owed.size() < SLICES_ASKED_MAX;
        askedBytes += SLICE_BYTES) {
      var request = new Message.ChangesRequest(afterHeight, route().toHeight(), askedBytes);
      owed.add(request);
      peers.send(server, request);
    }
    state = owed.isEmpty() ? State.WHOLE : state;
  }
}
