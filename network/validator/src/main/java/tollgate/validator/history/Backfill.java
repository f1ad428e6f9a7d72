package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Fills history's gaps from peers, newest first and each from its top, one checked batch at a time.
 * A gap is given up once no peer has its top. An archive then goes on asking, slowly, for the top
 * and for heights inside, since a peer may return or have only a part.
 */
public final class Backfill {
  private static final System.Logger LOG = System.getLogger(Backfill.class.getName());

  /** Checking a certificate takes over a millisecond, so only some are checked and kept. */
  public static final int HEIGHTS_PER_CERTIFICATE = 32;

  static final int BATCH_BYTES_MAX = 64 << 20;

  /** A batch is decoded before it can be checked, and a liar's must not fill the heap. */
  private static final int BATCH_ITEMS_MAX = 2 << 20;

  private static final long TIMEOUT_MICROS = 2_000_000;
  private static final long LIAR_REST_MICROS = 600_000_000;

  private static final long LACKER_REST_MICROS = 10_000_000;
  private static final long PROBE_GAP_MICROS = 500_000;

  /** A gap is not given up until each linked peer has denied its top, or failed this often. */
  private static final int FAILURES_MAX = 2;

  /**
   * A batch from a height down. Its top record has the hash {@code wanted}, if we know the one
   * above.
   *
   * @param isProbe whether it is asked of anyone, and only once
   */
  private record Batch(long top, @Nullable Hash wanted, boolean isProbe) {}

  private final Loop loop;
  private final History history;
  private final Peers peers;
  private final Metrics metrics;
  private final RandomGenerator random;

  /** The tops of the gaps that were given up. */
  private final Set<Long> givenUp = new HashSet<>();

  /** Who has denied the height that is being sought, and how often each has failed to answer. */
  private final BitSet lacking = new BitSet();

  private final int[] failures;

  private final Fetcher<Batch> fetcher;
  private Encoder received = new Encoder();
  private long soughtHeight = -1;
  private long nextProbeMicros = Long.MIN_VALUE;
  private boolean mayAsk;
  private boolean isStoring;

  public Backfill(Host host, History history, Peers peers, Metrics metrics) {
    this.loop = host.loop();
    this.random = host.random();
    this.failures = new int[peers.committee().size()];
    this.history = history;
    this.peers = peers;
    this.metrics = metrics;
    this.fetcher = new Fetcher<>(loop, peers.committee().size(), new Requests());
  }

  /** Whether history is as long as the retention asks for, or as peers can make it. */
  public boolean isDone() {
    return !history.span().isEmpty() && sought().isEmpty();
  }

  /** Unless {@code mayAsk}, the batch on its way is the last until a later tick allows more. */
  public void tick(boolean mayAsk) {
    this.mayAsk = mayAsk;
    fetcher.advance(0, 0);
    askIfIdle();
  }

  public void onSlice(int peer, Message.HistorySlice slice) {
    Batch batch = fetcher.oldestOwedBy(peer).orElse(null);
    if (batch == null || batch.top() != slice.top() || received.size() != slice.offset()) {
      return;
    }
    int size = received.raw(slice.bytes().array()).size();
    if (slice.length() == 0) {
      lacking.set(peer);
      fetcher.onAnswer(batch, 0);
      fetcher.rest(peer, LACKER_REST_MICROS);
      askIfIdle();
    } else if (size >= slice.length()) {
      fetcher.onAnswer(batch, size);
      store(peer, batch, received.toArray());
    } else if (slice.length() <= BATCH_BYTES_MAX
        && slice.bytes().length() == HistoryServer.SLICE_BYTES_MAX) {
      fetcher.onProgress(batch);
      peers.send(peer, new Message.HistoryRequest(batch.top(), size));
    } else {
      fetcher.onAnswer(batch, 0);
      onLie(peer);
    }
  }

  /** The newest span under which more is wanted, and may yet be had. */
  private Optional<Span> sought() {
    return unfinished().stream().filter(span -> !givenUp.contains(span.low() - 1)).findFirst();
  }

  private List<Span> unfinished() {
    return history.retention().unfinished(history.coverage());
  }

  private void askIfIdle() {
    if (fetcher.owedCount() > 0 || isStoring) {
      return;
    }
    givenUp.removeIf(top -> history.coverage().gapAt(top).isEmpty());
    sought().ifPresentOrElse(this::askUnder, this::probe);
  }

  private void askUnder(Span span) {
    if (soughtHeight != span.low() - 1) {
      soughtHeight = span.low() - 1;
      lacking.clear();
      Arrays.fill(failures, 0);
    }
    if (!undenying().isEmpty()) {
      ask(new Batch(soughtHeight, span.below(), false));
    } else if (isDenied()) {
      givenUp.add(soughtHeight);
      soughtHeight = -1;
    }
  }

  private boolean isDenied() {
    return lacking.cardinality() >= peers.committee().quorum() - 1;
  }

  private List<Integer> undenying() {
    return peers.linked().stream()
        .filter(peer -> !lacking.get(peer) && !(isDenied() && failures[peer] >= FAILURES_MAX))
        .toList();
  }

  /** Heights near a gap's bottom are tried most, since a peer that has a part mostly has those. */
  private void probe() {
    List<Span> spans = history.retention().isArchive() ? unfinished() : List.of();
    if (spans.isEmpty() || loop.nowMicros() < nextProbeMicros || peers.linked().isEmpty()) {
      return;
    }
    nextProbeMicros = loop.nowMicros() + PROBE_GAP_MICROS;
    Span above = anyOf(spans);
    Gap gap = history.coverage().gapUnder(above);
    if (random.nextBoolean()) {
      ask(new Batch(gap.toHeight(), above.below(), true));
    } else {
      double length = gap.toHeight() - gap.fromHeight() + 1.0;
      long offset = (long) StrictMath.pow(length, random.nextDouble()) - 1;
      ask(new Batch(gap.fromHeight() + offset, null, true));
    }
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void ask(Batch batch) {
    if (mayAsk) {
      fetcher.wantOnly(Set.of(batch));
      fetcher.advance(1, 1);
    }
  }

  private void store(int server, Batch batch, byte[] bytes) {
    isStoring = true;
    loop.work(
        Loop.Worker.BULK,
        () -> check(bytes, batch.wanted(), peers.committee()),
        checked -> {
          if (checked.isEmpty()) {
            isStoring = false;
            onLie(server);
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

  private void onLie(int server) {
    LOG.log(WARNING, "validator {0} served history that does not match its checkpoints", server);
    metrics.count(Count.BAD_SERVERS);
    failures[server]++;
    fetcher.rest(server, LIAR_REST_MICROS);
  }

  /**
   * The batch's records with only checked votes left on them, or empty if any part is false. With
   * no hash for its top, it is believed from its first certificate down.
   */
  static Optional<List<CutRecord>> check(
      byte[] batch, @Nullable Hash topHash, Committee committee) {
    List<CutRecord> records = new ArrayList<>();
    Hash wanted = topHash;
    long lastCertified = Long.MAX_VALUE;
    try {
      for (Decoder in = new Decoder(batch).withItemsMax(BATCH_ITEMS_MAX); in.remaining() > 0; ) {
        CutRecord record = CutRecord.decode(in);
        Votes votes =
            lastCertified - record.height() >= HEIGHTS_PER_CERTIFICATE ? record.votes() : null;
        if (wanted == null && votes == null) {
          continue;
        }
        wanted = wanted == null ? record.checkpoint().hash() : wanted;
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

  private final class Requests implements Fetcher.Kind<Batch> {
    @Override
    public List<Integer> servers(Batch batch, int attempt) {
      return batch.isProbe() ? List.of(anyOf(peers.linked())) : undenying();
    }

    @Override
    public long timeoutMicros(Batch batch, int attempt) {
      return TIMEOUT_MICROS;
    }

    @Override
    public void ask(int server, List<Batch> one) {
      received = new Encoder();
      peers.send(server, new Message.HistoryRequest(one.getFirst().top(), 0));
    }

    @Override
    public void onSilence(int server, Batch batch) {
      failures[server]++;
    }
  }
}
