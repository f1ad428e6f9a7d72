package tollgate.validator.history;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.crypto.Votes;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Serves history to peers that lack it. */
public final class HistoryServer {
  /** A batch ends with the record that passes this. One record alone may be far larger. */
  static final int BATCH_BYTES = 440 << 10;

  /** An array of half a megabyte is humongous to G1, and each one may set off a collection. */
  private static final int BUFFER_BYTES = 500 << 10;

  static final int BATCH_RECORDS_MAX = 512;
  static final int SLICE_BYTES_MAX = 1 << 20;
  private static final int CERTIFICATE_SEARCH_MAX = 64;

  private final Shelf shelf;
  private final Peers peers;
  private final LongFunction<Lack> lackAt;
  private final IntSupplier hops;

  /** {@code lackAt} says why we would lack a height. For {@code hops}, see {@link Denial}. */
  public HistoryServer(History history, Peers peers, LongFunction<Lack> lackAt, IntSupplier hops) {
    this.hops = hops;
    this.lackAt = lackAt;
    this.shelf = history.shelf();
    this.peers = peers;
  }

  public void onRequest(int peer, Message.HistoryRequest request) {
    peers.serve(peer, replyTo(request));
  }

  public void onRequest(int peer, Message.CertificateRequest request) {
    peers.serve(peer, replyTo(request));
  }

  /** What reads the reply, on the bulk worker. */
  public Supplier<Optional<Message>> replyTo(Message.HistoryRequest request) {
    long top = request.top();
    int offset = request.offset();
    Lack lack = lackAt.apply(top);
    int hopsNow = hops.getAsInt();
    return attempting(
        () -> Optional.of(shelf.holds(top) ? slice(request) : denial(top, offset, lack, hopsNow)));
  }

  /** The same. */
  public Supplier<Optional<Message>> replyTo(Message.CertificateRequest request) {
    return attempting(() -> certificateFrom(request.height()));
  }

  private static Supplier<Optional<Message>> attempting(Supplier<Optional<Message>> reply) {
    return () -> History.attempt(reply).flatMap(message -> message);
  }

  private Message denial(long top, int offset, Lack lack, int hopsNow) {
    long under =
        shelf.coverage().spans().reversed().stream()
            .filter(span -> span.high() < top)
            .flatMap(span -> shelf.provablePartOf(span).stream())
            .findFirst()
            .map(Span::high)
            .orElse(0L);
    return new Message.HistorySlice(top, offset, 0, new Denial(lack, hopsNow, under).toBytes());
  }

  private Message slice(Message.HistoryRequest request) {
    long top = request.top();
    int offset = request.offset();
    int recordsMax =
        request.heights() > 0 ? Math.min(request.heights(), BATCH_RECORDS_MAX) : BATCH_RECORDS_MAX;
    Encoder out = new Encoder(BUFFER_BYTES);
    for (long height = top;
        shelf.holds(height) && top - height < recordsMax && out.size() < BATCH_BYTES;
        height--) {
      shelf.copy(height, out);
    }
    byte[] batch = out.toArray();
    int from = Math.min(offset, batch.length);
    int to = from + Math.min(SLICE_BYTES_MAX, batch.length - from);
    return new Message.HistorySlice(
        top, offset, batch.length, Bytes.wrap(Arrays.copyOfRange(batch, from, to)));
  }

  private Optional<Message> certificateFrom(long height) {
    for (long at = height; shelf.holds(at) && at - height < CERTIFICATE_SEARCH_MAX; at++) {
      Votes votes = shelf.read(at, false).votes();
      if (votes != null) {
        return Optional.of(new Message.CertificateReply(votes));
      }
    }
    return Optional.empty();
  }
}
