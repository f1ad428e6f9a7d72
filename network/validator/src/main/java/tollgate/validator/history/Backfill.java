package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Fills the gap under the newest history from peers, one checked batch at a time. */
public final class Backfill {
  private static final System.Logger LOG = System.getLogger(Backfill.class.getName());

  /** Checking a certificate takes over a millisecond, so only some are checked and kept. */
  public static final int HEIGHTS_PER_CERTIFICATE = 32;

  static final int BATCH_BYTES_MAX = 64 << 20;
  private static final long TIMEOUT_MICROS = 2_000_000;
  private static final int SERVERS_IN_TURN = 8;

  /** A server that sends this fast wastes no time: about a batch in the longest round trip. */
  private static final int PROMPT_BYTES_PER_MICRO = 2;

  private static final long LIAR_REST_MICROS = 600_000_000;

  /** A batch on its way, whose top record must have the hash {@code wanted}. */
  private record Fetch(int server, long top, Hash wanted, Encoder received, long startMicros) {}

  private final Loop loop;
  private final History history;
  private final Peers peers;
  private final Metrics metrics;
  private final BitSet lacking = new BitSet();

  /** When each peer is to be asked again. */
  private final long[] restedMicros;

  private long lackedHeight = -1;
  private @Nullable Fetch fetch;
  private long deadlineMicros;
  private boolean mayAsk;
  private boolean isStoring;
  private int turn;

  public Backfill(Loop loop, History history, Peers peers, Metrics metrics) {
    this.loop = loop;
    this.history = history;
    this.peers = peers;
    this.metrics = metrics;
    this.restedMicros = new long[peers.committee().size()];
    Arrays.fill(restedMicros, Long.MIN_VALUE);
  }

  /** Whether history is as long as the retention asks for, or as peers can make it. */
  public boolean isDone() {
    return history.isComplete()
        || (!history.span().isEmpty()
            && lackedHeight == history.span().low() - 1
            && lacking.cardinality() >= peers.committee().quorum() - 1);
  }

  /** Unless {@code mayAsk}, the batch on its way is the last until a later tick allows more. */
  public void tick(boolean mayAsk) {
    this.mayAsk = mayAsk;
    Fetch asked = fetch;
    if (asked != null && loop.nowMicros() >= deadlineMicros) {
      fetch = null;
      rest(asked, 0);
    }
    askIfIdle();
  }

  public void onSlice(int peer, Message.HistorySlice slice) {
    Fetch asked = fetch;
    if (asked == null
        || asked.server() != peer
        || asked.top() != slice.top()
        || asked.received().size() != slice.offset()) {
      return;
    }
    fetch = null;
    int size = asked.received().raw(slice.bytes().array()).size();
    if (slice.length() == 0) {
      lacking.set(peer);
      rest(asked, 0);
      askIfIdle();
    } else if (size >= slice.length()) {
      rest(asked, size);
      store(asked);
    } else if (slice.length() <= BATCH_BYTES_MAX
        && slice.bytes().length() == HistoryServer.SLICE_BYTES_MAX) {
      askForSlice(asked);
    } else {
      drop(asked);
    }
  }

  private void askIfIdle() {
    Span span = history.span();
    if (!mayAsk || fetch != null || isStoring || span.isEmpty() || isDone()) {
      return;
    }
    if (lackedHeight != span.low() - 1) {
      lackedHeight = span.low() - 1;
      lacking.clear();
    }
    nextServer()
        .map(peer -> new Fetch(peer, lackedHeight, span.below(), new Encoder(), loop.nowMicros()))
        .ifPresent(this::askForSlice);
  }

  /** The nearest that are rested take turns. If none is, it is the one that will be first. */
  private Optional<Integer> nextServer() {
    List<Integer> servers = peers.linked().stream().filter(peer -> !lacking.get(peer)).toList();
    List<Integer> rested =
        servers.stream()
            .filter(peer -> restedMicros[peer] <= loop.nowMicros())
            .limit(SERVERS_IN_TURN)
            .toList();
    return rested.isEmpty()
        ? servers.stream().min(Comparator.comparingLong(peer -> restedMicros[peer]))
        : Optional.of(rested.get(Math.floorMod(turn++, rested.size())));
  }

  private void askForSlice(Fetch batch) {
    fetch = batch;
    deadlineMicros = loop.nowMicros() + TIMEOUT_MICROS;
    peers.send(batch.server(), new Message.HistoryRequest(batch.top(), batch.received().size()));
  }

  /**
   * Passes over a server for the time that it wasted, once for each member. So however slow or
   * silent it is, it takes no more than one member's share of our time.
   */
  private void rest(Fetch ended, int usefulBytes) {
    long wastedMicros =
        loop.nowMicros() - ended.startMicros() - usefulBytes / PROMPT_BYTES_PER_MICRO;
    restedMicros[ended.server()] = loop.nowMicros() + wastedMicros * peers.committee().size();
  }

  private void store(Fetch whole) {
    isStoring = true;
    loop.work(
        Loop.Worker.BULK,
        () -> check(whole.received().toArray(), whole.wanted(), peers.committee()),
        checked -> {
          if (checked.isEmpty()) {
            isStoring = false;
            drop(whole);
            return;
          }
          metrics.count(Count.HEIGHTS_BACKFILLED, checked.get().size());
          history.add(checked.get(), this::resume);
        });
  }

  private void resume() {
    isStoring = false;
    askIfIdle();
  }

  private void drop(Fetch lie) {
    int server = lie.server();
    LOG.log(WARNING, "validator {0} served history that does not match its checkpoints", server);
    metrics.count(Count.BAD_SERVERS);
    rest(lie, 0);
    restedMicros[server] += LIAR_REST_MICROS;
  }

  /** The batch's records with only checked votes left on them, or empty if any part is false. */
  static Optional<List<CutRecord>> check(byte[] batch, Hash topHash, Committee committee) {
    List<CutRecord> records = new ArrayList<>();
    Hash wanted = topHash;
    long lastCertified = Long.MAX_VALUE;
    try {
      for (Decoder in = new Decoder(batch); in.remaining() > 0; ) {
        CutRecord record = CutRecord.decode(in);
        Votes votes =
            lastCertified - record.height() >= HEIGHTS_PER_CERTIFICATE ? record.votes() : null;
        if (!record.matches(wanted) || (votes != null && !certifies(votes, record, committee))) {
          return Optional.empty();
        }
        records.add(record.withVotes(votes));
        lastCertified = votes == null ? lastCertified : record.height();
        wanted = record.checkpoint().parent();
      }
    } catch (MalformedException e) {
      return Optional.empty();
    }
    return Optional.of(records);
  }

  private static boolean certifies(Votes votes, CutRecord record, Committee committee) {
    return votes.ballot().equals(record.checkpoint().ballot())
        && committee.certify(votes).isPresent();
  }
}
