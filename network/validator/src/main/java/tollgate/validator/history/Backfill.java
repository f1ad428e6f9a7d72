package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.BitSet;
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

  /** A batch on its way, whose top record must have the hash {@code wanted}. */
  private record Fetch(int server, long top, Hash wanted, Encoder received, long deadlineMicros) {}

  private final Loop loop;
  private final History history;
  private final Peers peers;
  private final Metrics metrics;
  private final BitSet lacking = new BitSet();
  private final BitSet failed = new BitSet();
  private long lackedHeight = -1;
  private @Nullable Fetch fetch;
  private boolean isStoring;
  private int turn;

  public Backfill(Loop loop, History history, Peers peers, Metrics metrics) {
    this.loop = loop;
    this.history = history;
    this.peers = peers;
    this.metrics = metrics;
  }

  /** Whether history is as long as the retention asks for, or as peers can make it. */
  public boolean isDone() {
    return history.isComplete()
        || (!history.span().isEmpty()
            && lackedHeight == history.span().low() - 1
            && lacking.cardinality() >= peers.committee().quorum() - 1);
  }

  public void tick() {
    if (fetch != null && loop.nowMicros() >= fetch.deadlineMicros()) {
      failed.set(fetch.server());
      fetch = null;
    }
    if (fetch == null && !isStoring && !history.span().isEmpty() && !isDone()) {
      askNextServer(history.span());
    }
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
      tick();
    } else if (size >= slice.length()) {
      store(asked);
    } else if (slice.length() <= BATCH_BYTES_MAX
        && slice.bytes().length() == HistoryServer.SLICE_BYTES_MAX) {
      ask(peer, asked.top(), asked.wanted(), asked.received());
    } else {
      drop(peer);
    }
  }

  private void askNextServer(Span span) {
    if (lackedHeight != span.low() - 1) {
      lackedHeight = span.low() - 1;
      lacking.clear();
    }
    List<Integer> servers =
        peers.linked().stream()
            .filter(peer -> !lacking.get(peer) && !failed.get(peer))
            .limit(SERVERS_IN_TURN)
            .toList();
    if (servers.isEmpty()) {
      failed.clear();
    } else {
      ask(
          servers.get(Math.floorMod(turn++, servers.size())),
          lackedHeight,
          span.below(),
          new Encoder());
    }
  }

  private void ask(int server, long top, Hash wanted, Encoder received) {
    fetch = new Fetch(server, top, wanted, received, loop.nowMicros() + TIMEOUT_MICROS);
    peers.send(server, new Message.HistoryRequest(top, received.size()));
  }

  private void store(Fetch whole) {
    isStoring = true;
    loop.work(
        Loop.Worker.BULK,
        () -> check(whole.received().toArray(), whole.wanted(), peers.committee()),
        checked -> {
          if (checked.isEmpty()) {
            isStoring = false;
            drop(whole.server());
            return;
          }
          metrics.count(Count.HEIGHTS_BACKFILLED, checked.get().size());
          history.add(checked.get(), this::resume);
        });
  }

  private void resume() {
    isStoring = false;
    tick();
  }

  private void drop(int server) {
    LOG.log(WARNING, "validator {0} served history that does not match its checkpoints", server);
    metrics.count(Count.BAD_SERVERS);
    failed.set(server);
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
